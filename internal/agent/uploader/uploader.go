// Package uploader lets the writer of a multipart upload go on while its parts are still being stored.
//
// A part whose writer has gone on is *released*. The package guarantees that:
//   - Settle returns nil only when every part that was released before it is durable, or its failure has been reported;
//   - the first failure of a released part goes to its upload's next Send or Settle, and no later part of that upload is released;
//   - a released part never lands after a later Send of the same number;
//   - released parts hold a bounded amount of memory, and none is released while another is overdue.
//
// It does no I/O: its caller says how a part is stored. See journal/early-parts.md.
package uploader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
)

const (
	// leastCharge is what the smallest part counts as, so that the memory also bounds the number of released parts.
	leastCharge = 1 << 20
	// overdueAfter is several times what a part takes. A released part that is older shows that the bucket is slow or away.
	overdueAfter = time.Second
	// patience is how long a caller waits for released parts. It leaves time to refuse a write within 10 s.
	patience = 9 * time.Second
	// insistFor is about as long as an SDK's tries last, when each is refused after 10 s.
	insistFor = time.Minute
	// mostFailed is more uploads than one machine has under way.
	mostFailed = 1024
)

var (
	// ErrPending means that released parts are still being stored. The call may be repeated.
	ErrPending = errors.New("earlier parts are still being stored")
	// ErrTryAgain marks a failure after which Insist tries again.
	ErrTryAgain = errors.New("the store is unavailable")
)

// LostPart is the failure of a released part.
type LostPart struct {
	Part
	Cause error
}

func (l *LostPart) Error() string {
	return fmt.Sprintf("part %d was not stored: %v", l.Number, l.Cause)
}
func (l *LostPart) Unwrap() error { return l.Cause }

// Part names one part of one upload.
type Part struct {
	Upload string
	Number int
}

// Uploader may be used concurrently.
type Uploader struct {
	room *semaphore.Weighted

	mu       sync.Mutex
	sendings map[string][]*Sending // by upload
	released []*Sending            // the oldest first
	// failed has the uploads that have lost a part. The value is nil once that has been reported.
	failed   *lru.Cache[string, *LostPart]
	draining bool
}

// New returns an Uploader whose released parts may have so many bytes together.
func New(memory int64) *Uploader {
	failed, _ := lru.New[string, *LostPart](mostFailed) // fails only for a size of 0
	return &Uploader{room: semaphore.NewWeighted(memory), sendings: map[string][]*Sending{}, failed: failed}
}

// Sending is one call of Send.
type Sending struct {
	Part
	uploader *Uploader
	cancel   context.CancelFunc
	// outliveCaller keeps the end of Send's context from ending the storing. It reports false if that is too late.
	outliveCaller func() bool
	goOn, ended   chan struct{}

	// The uploader's lock guards these.
	replaced   bool      // a later Send has the same part
	releasedAt time.Time // zero until it is released
	charge     int64
}

// Send calls store, and returns its error. But if store releases the part, Send returns nil at that moment, and store goes on
// with a context that no longer follows ctx. Send does not call store if it returns ErrPending or a *LostPart.
func (u *Uploader) Send(ctx context.Context, part Part, store func(context.Context, *Sending) error) error {
	storing, cancel := context.WithCancel(context.WithoutCancel(ctx))
	s := &Sending{
		Part: part, uploader: u, cancel: cancel, outliveCaller: context.AfterFunc(ctx, cancel),
		goOn: make(chan struct{}), ended: make(chan struct{}),
	}
	u.begin(s)
	if err := u.settle(ctx, part.Upload, func(earlier *Sending) bool { return earlier.Part == part }); err != nil {
		u.end(s, err)
		return err
	}
	outcome := make(chan error, 1)
	go func() {
		err := store(storing, s)
		if wasReleased := u.end(s, err); !wasReleased {
			outcome <- err
		}
	}()
	select {
	case err := <-outcome:
		return err
	case <-s.goOn:
		return nil
	}
}

func (u *Uploader) begin(s *Sending) {
	u.mu.Lock()
	defer u.mu.Unlock()
	// The writer of an earlier try may have given it up, and only a try that is not released can still find that out.
	for _, earlier := range u.sendings[s.Upload] {
		earlier.replaced = earlier.replaced || earlier.Part == s.Part
	}
	u.sendings[s.Upload] = append(u.sendings[s.Upload], s)
}

func (u *Uploader) end(s *Sending, err error) (wasReleased bool) {
	s.outliveCaller()
	s.cancel()
	u.mu.Lock()
	defer u.mu.Unlock()
	isThis := func(other *Sending) bool { return other == s }
	u.sendings[s.Upload] = slices.DeleteFunc(u.sendings[s.Upload], isThis)
	if len(u.sendings[s.Upload]) == 0 {
		delete(u.sendings, s.Upload)
	}
	wasReleased = !s.releasedAt.IsZero()
	if wasReleased {
		u.released = slices.DeleteFunc(u.released, isThis)
		u.room.Release(s.charge)
	}
	if wasReleased && err != nil {
		u.failed.ContainsOrAdd(s.Upload, &LostPart{s.Part, err})
	}
	close(s.ended)
	return wasReleased
}

// Release lets Send return, as soon as there is room for a part of that size. It calls answer just before.
// It reports false if ctx ends first, or if the part must not be released. Once it has reported true, it must not be called again.
func (s *Sending) Release(ctx context.Context, size int64, answer func()) bool {
	u := s.uploader
	charge := max(size, leastCharge)
	if !u.room.TryAcquire(charge) && u.room.Acquire(ctx, charge) != nil {
		return false
	}
	if !u.admit(s, charge) {
		u.room.Release(charge)
		return false
	}
	answer()
	close(s.goOn)
	return true
}

func (u *Uploader) admit(s *Sending, charge int64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	overdue := len(u.released) > 0 && time.Since(u.released[0].releasedAt) > overdueAfter
	if overdue || u.draining || s.replaced || u.failed.Contains(s.Upload) {
		return false
	}
	if inTime := s.outliveCaller(); !inTime {
		return false
	}
	s.releasedAt = time.Now()
	s.charge = charge
	u.released = append(u.released, s)
	return true
}

// Settle waits for the parts of an upload that have been released so far. Call it before a Complete, or a listing of the parts.
// It returns a *LostPart once for each upload that has one, and ErrPending if the wait is too long.
func (u *Uploader) Settle(ctx context.Context, upload string) error {
	return u.settle(ctx, upload, func(s *Sending) bool { return s.Upload == upload })
}

func (u *Uploader) settle(ctx context.Context, upload string, awaited func(*Sending) bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, ErrPending)
	defer cancel()
	err := awaitEnds(ctx, u.releasedNow(awaited))
	u.mu.Lock()
	defer u.mu.Unlock()
	if lost, _ := u.failed.Get(upload); lost != nil {
		u.failed.Add(upload, nil)
		return lost
	}
	return err
}

func (u *Uploader) releasedNow(wanted func(*Sending) bool) []*Sending {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(u.released), func(s *Sending) bool { return !wanted(s) })
}

func awaitEnds(ctx context.Context, sendings []*Sending) error {
	for _, s := range sendings {
		select {
		case <-s.ended:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// Drain releases no more parts from now on, and waits for those that are released, for so long at most.
func (u *Uploader) Drain(limit time.Duration) (unfinished []*Sending) {
	u.mu.Lock()
	u.draining = true
	u.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	all := func(*Sending) bool { return true }
	_ = awaitEnds(ctx, u.releasedNow(all)) // what is left is returned
	return u.releasedNow(all)
}

// Abandon ends the storing of a part that Drain has returned.
func (s *Sending) Abandon() {
	s.cancel()
	<-s.ended
}

// Insist calls try until its error is not ErrTryAgain, for about a minute at most. It stands in for the retries
// that a released part's writer no longer makes.
func Insist(ctx context.Context, try func() error) error {
	pauses := backoff.NewExponentialBackOff()
	pauses.InitialInterval = 100 * time.Millisecond
	pauses.MaxInterval = 2 * time.Second
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		err := try()
		if err != nil && !errors.Is(err, ErrTryAgain) {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithBackOff(pauses), backoff.WithMaxElapsedTime(insistFor))
	return err
}

// Package uploader lets the writer of a multipart upload go on while its parts are still being stored.
//
// A part whose writer has gone on is *released*. The package guarantees that:
//   - Settle returns nil only when every part that was released before it is durable, also by the agent before this one;
//   - once a released part is lost, every call for its upload fails until that part has been stored again, and no later part
//     of that upload is released;
//   - KnowsAllOf is true only while no loss of the upload can have been forgotten;
//   - a released part never lands after a later Send of the same number;
//   - released parts hold a bounded amount of memory, and none is released while another is overdue.
//
// It does no I/O: its caller says how a part is stored. See journal/early-parts.md.
package uploader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/cespare/xxhash/v2"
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
	// mostUploads is more than one machine begins while a long one lasts.
	mostUploads = 1 << 15
)

var (
	// ErrPending means that released parts are still being stored. The call may be repeated.
	ErrPending = errors.New("earlier parts are still being stored")
	// ErrTryAgain marks a failure after which Insist tries again.
	ErrTryAgain = errors.New("the store is unavailable")
)

// LostParts is the failure of an upload's released parts.
type LostParts struct {
	Numbers []int // in order
	Cause   error // of the first loss
}

func (l *LostParts) Error() string {
	if len(l.Numbers) == 1 {
		return fmt.Sprintf("part %d was not stored: %v", l.Numbers[0], l.Cause)
	}
	return fmt.Sprintf("the parts %v were not stored: %v", l.Numbers, l.Cause)
}
func (l *LostParts) Unwrap() error { return l.Cause }

// history is what an Uploader knows of an upload that was begun through it, or has lost a part.
type history struct {
	begunHere bool
	lost      []int // the parts that have not been stored again, in order
	cause     error // of the first loss. It stays when none is left
}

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
	// histories is keyed by the hash of an upload's id.
	histories *lru.Cache[uint64, history]
	draining  bool
	// predecessor is closed once an earlier agent on this port has no released parts left. It is nil if there was none.
	predecessor <-chan struct{}
}

// New returns an Uploader whose released parts may have so many bytes together.
func New(memory int64) *Uploader {
	histories, _ := lru.New[uint64, history](mostUploads) // fails only for a size of 0
	return &Uploader{room: semaphore.NewWeighted(memory), sendings: map[string][]*Sending{}, histories: histories}
}

// Succeed makes the uploads that were begun elsewhere wait until the channel is closed. Call it before any other method.
func (u *Uploader) Succeed(predecessor <-chan struct{}) { u.predecessor = predecessor }

// NoteBegun records an upload that has just been created through this agent.
func (u *Uploader) NoteBegun(upload string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	h := u.historyOf(upload)
	h.begunHere = true
	u.histories.Add(xxhash.Sum64String(upload), h)
}

// KnowsAllOf reports whether Settle knows of every part of the upload that was released.
func (u *Uploader) KnowsAllOf(upload string) bool { return u.historyOf(upload).begunHere }

func (u *Uploader) historyOf(upload string) history {
	h, _ := u.histories.Get(xxhash.Sum64String(upload))
	return h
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
// with a context that no longer follows ctx. Send does not call store if it returns ErrPending or a *LostParts.
// store may return nil only if the part is durable.
func (u *Uploader) Send(ctx context.Context, part Part, store func(context.Context, *Sending) error) error {
	storing, cancel := context.WithCancel(context.WithoutCancel(ctx))
	s := &Sending{
		Part: part, uploader: u, cancel: cancel, outliveCaller: context.AfterFunc(ctx, cancel),
		goOn: make(chan struct{}), ended: make(chan struct{}),
	}
	u.begin(s)
	err := u.await(ctx, part.Upload, func(earlier *Sending) bool { return earlier.Part == part })
	if lost := u.lossesOf(part.Upload); lost != nil && !slices.Contains(lost.Numbers, part.Number) {
		err = lost
	}
	if err != nil {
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
	u.noteOutcome(s.Part, wasReleased, err)
	close(s.ended)
	return wasReleased
}

// noteOutcome is called with the lock held.
func (u *Uploader) noteOutcome(part Part, wasReleased bool, err error) {
	h := u.historyOf(part.Upload)
	place, wasLost := slices.BinarySearch(h.lost, part.Number)
	switch {
	case err == nil && wasLost:
		h.lost = slices.Delete(h.lost, place, place+1)
	case err != nil && wasReleased && !wasLost:
		h.lost = slices.Insert(h.lost, place, part.Number)
		h.cause = cmp.Or(h.cause, err)
	default:
		return
	}
	u.histories.Add(xxhash.Sum64String(part.Upload), h)
}

func (u *Uploader) lossesOf(upload string) *LostParts {
	u.mu.Lock()
	defer u.mu.Unlock()
	h := u.historyOf(upload)
	if len(h.lost) == 0 {
		return nil
	}
	return &LostParts{slices.Clone(h.lost), h.cause}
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
	if overdue || u.draining || s.replaced || u.historyOf(s.Upload).cause != nil {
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
// It returns a *LostParts while any is lost, and ErrPending if the wait is too long.
func (u *Uploader) Settle(ctx context.Context, upload string) error {
	err := u.await(ctx, upload, func(s *Sending) bool { return s.Upload == upload })
	if lost := u.lossesOf(upload); lost != nil {
		return lost
	}
	return err
}

func (u *Uploader) await(ctx context.Context, upload string, awaited func(*Sending) bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, ErrPending)
	defer cancel()
	if !u.KnowsAllOf(upload) {
		if err := u.awaitPredecessor(ctx); err != nil {
			return err
		}
	}
	return awaitEnds(ctx, u.releasedNow(awaited))
}

func (u *Uploader) awaitPredecessor(ctx context.Context) error {
	if u.predecessor == nil {
		return nil
	}
	select {
	case <-u.predecessor:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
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
	_ = u.awaitPredecessor(ctx) // a successor waits only for this agent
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

package commitlog

// A commit that names the bytes of an earlier one looks for them first, with backing.Lacking. This file keeps a
// gateway's looks within bounds: however many copies and Completes arrive, the bucket gets only so many requests at once.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"mayfly/internal/backing"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Widths are counted in HEADs.
const (
	// Looks run in three lanes by their size (tiny, short and long), so that small ones do not wait for large ones.
	// laneWidth is how many HEADs each lane may have under way, not counting hedges.
	laneWidth = 128 * backing.ListingWeight
	// tinyLook is the most segments of a look in the tiny lane.
	tinyLook = 12
	// shortLook is the most segments of a look in the short lane, which sends all its HEADs at once. Four such looks
	// fill the lane.
	shortLook = laneWidth / 4
	// widestLook covers a content's 256 folders in three rounds, and leaves room for another look.
	widestLook = laneWidth - shortLook
	// longestLaneWait, together with the time that a look waits for a silent bucket, keeps a refusal within 10 s.
	longestLaneWait = 4 * time.Second
	// longestLookWait leaves time for the commit within the 30 s that a client may go without an answer.
	longestLookWait = 15 * time.Second
	// lateResultKept covers the pause before an SDK repeats a request.
	lateResultKept = 20 * time.Second
)

// looks are the calls of backing.Lacking that a gateway has under way.
type looks struct {
	tiny, short, long *semaphore.Weighted

	mu     sync.Mutex
	byName map[string]*look
}

type look struct {
	done chan struct{}
	// These are valid once done is closed.
	gone []stripe.Blob
	err  error
}

func newLooks() *looks {
	return &looks{
		tiny: semaphore.NewWeighted(laneWidth), short: semaphore.NewWeighted(laneWidth), long: semaphore.NewWeighted(laneWidth),
		byName: map[string]*look{},
	}
}

// Lacking returns those blobs of one content that the bucket does not hold whole. A client's commit that
// names the bytes of an earlier one asks first: a bucket that is put back may lose them before its log shows a gap.
//
// Callers with the same blobs share one look. If that takes too long, as for terabytes at a slow bucket,
// they get object.ErrBusy. The look goes on, and the client's next try joins it or takes its result.
func (l *Log) Lacking(ctx context.Context, blobs []stripe.Blob) ([]stripe.Blob, error) {
	if len(blobs) == 0 {
		return nil, nil
	}
	name := fmt.Append(slices.Clone(blobs[0].Content[:]), l.cfg.Catalog.LastOpening()) // a rebuild may follow a restore
	for _, b := range blobs {
		name = binary.BigEndian.AppendUint64(name, b.Attempt)
	}
	shared := l.looks.join(string(name), func() ([]stripe.Blob, error) {
		return l.looks.inTurn(context.WithoutCancel(ctx), l.cfg.Bucket, blobs)
	})
	select {
	case <-shared.done:
		l.looks.forget(string(name), shared)
		return shared.gone, shared.err
	case <-time.After(longestLookWait):
		return nil, fmt.Errorf("%w: the segments are still being looked for", object.ErrBusy)
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", object.ErrUnavailable, ctx.Err())
	}
}

// join returns the look of that name, and begins it if there is none.
func (s *looks) join(name string, perform func() ([]stripe.Blob, error)) *look {
	s.mu.Lock()
	defer s.mu.Unlock()
	if running := s.byName[name]; running != nil {
		return running
	}
	k := &look{done: make(chan struct{})}
	s.byName[name] = k
	go func() {
		defer close(k.done)
		began := time.Now()
		k.gone, k.err = perform()
		if k.err != nil || time.Since(began) < longestLookWait {
			s.forget(name, k)
			return
		}
		time.AfterFunc(lateResultKept, func() { s.forget(name, k) })
	}()
	return k
}

func (s *looks) forget(name string, k *look) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName[name] == k {
		delete(s.byName, name)
	}
}

func (s *looks) inTurn(ctx context.Context, bucket backing.Bucket, blobs []stripe.Blob) ([]stripe.Blob, error) {
	segments := int64(stripe.CountSegments(blobs))
	lane := s.long
	if segments <= tinyLook {
		lane = s.tiny
	} else if segments <= shortLook { // it takes one round, and must not wait for those that take many
		lane = s.short
	}
	width := min(segments, shortLook)
	waiting, cancel := context.WithTimeout(ctx, longestLaneWait)
	defer cancel()
	if lane.Acquire(waiting, width) != nil {
		return nil, fmt.Errorf("%w: too many requests are looking for their segments", object.ErrBusy)
	}
	// Take more of the lane if nobody is waiting for it, so as to finish in time at a slow bucket.
	for width < min(segments, widestLook) && lane.TryAcquire(1) {
		width++
	}
	defer lane.Release(width)
	gone, err := backing.Lacking(ctx, bucket, blobs, int(width))
	if errors.Is(err, backing.ErrThrottled) {
		return nil, fmt.Errorf("%w: the segments were not found: %w", object.ErrBusy, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the segments were not found: %w", object.ErrUnavailable, err)
	}
	return gone, nil
}

package backing

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Widths are counted in HEADs.
const (
	// Searches run in three lanes by their size (tiny, short and long), so that small ones do not wait for large ones.
	// laneWidth is how many HEADs each lane may have under way, not counting hedges.
	laneWidth = 128 * ListingWeight
	// tinySearch is the most segments of a search in the tiny lane.
	tinySearch = 12
	// shortSearch is the most segments of a search in the short lane, which sends all its HEADs at once. Four such searches
	// fill the lane.
	shortSearch = laneWidth / 4
	// widestSearch covers a content's 256 folders in three rounds, and leaves room for another search.
	widestSearch = laneWidth - shortSearch
	// longestLaneWait, together with the time that a search waits for a silent bucket, keeps a refusal within 10 s.
	longestLaneWait = 4 * time.Second
	// longestSearchWait leaves time for the commit within the 30 s that a client may go without an answer.
	longestSearchWait = 15 * time.Second
	// lateResultKept covers the pause before an SDK repeats a request.
	lateResultKept = 20 * time.Second
)

// Searches bounds and shares the calls of Lacking that clients cause. However many copies and Completes arrive, the
// bucket gets only so many requests at once.
type Searches struct {
	bucket            Bucket
	tiny, short, long *semaphore.Weighted

	mu     sync.Mutex
	byName map[string]*sharedSearch
}

type sharedSearch struct {
	done chan struct{}
	// These are valid once done is closed.
	gone []stripe.Blob
	err  error
}

// NewSearches returns Searches in a bucket.
func NewSearches(bucket Bucket) *Searches {
	return &Searches{
		bucket: bucket,
		tiny:   semaphore.NewWeighted(laneWidth), short: semaphore.NewWeighted(laneWidth), long: semaphore.NewWeighted(laneWidth),
		byName: map[string]*sharedSearch{},
	}
}

// Lacking returns those blobs of one content that the bucket does not hold whole.
//
// Callers with the same scope and blobs share one search. If that takes too long, as for terabytes at a slow bucket,
// they get object.ErrBusy. The search goes on, and the client's next try joins it or takes its result.
func (s *Searches) Lacking(ctx context.Context, scope string, blobs []stripe.Blob) ([]stripe.Blob, error) {
	if len(blobs) == 0 {
		return nil, nil
	}
	name := stripe.NameOf(blobs).String() + scope
	shared := s.join(name, func() ([]stripe.Blob, error) {
		return s.inTurn(context.WithoutCancel(ctx), blobs)
	})
	select {
	case <-shared.done:
		s.forget(name, shared)
		return shared.gone, shared.err
	case <-time.After(longestSearchWait):
		return nil, fmt.Errorf("%w: the segments are still being looked for", object.ErrBusy)
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", object.ErrUnavailable, ctx.Err())
	}
}

// join returns the search of that name, and begins it if there is none.
func (s *Searches) join(name string, perform func() ([]stripe.Blob, error)) *sharedSearch {
	s.mu.Lock()
	defer s.mu.Unlock()
	if running := s.byName[name]; running != nil {
		return running
	}
	shared := &sharedSearch{done: make(chan struct{})}
	s.byName[name] = shared
	go func() {
		defer close(shared.done)
		began := time.Now()
		shared.gone, shared.err = perform()
		if shared.err != nil || time.Since(began) < longestSearchWait {
			s.forget(name, shared)
			return
		}
		time.AfterFunc(lateResultKept, func() { s.forget(name, shared) })
	}()
	return shared
}

func (s *Searches) forget(name string, shared *sharedSearch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName[name] == shared {
		delete(s.byName, name)
	}
}

func (s *Searches) inTurn(ctx context.Context, blobs []stripe.Blob) ([]stripe.Blob, error) {
	segments := int64(stripe.CountSegments(blobs))
	lane := s.long
	if segments <= tinySearch {
		lane = s.tiny
	} else if segments <= shortSearch { // it takes one round, and must not wait for those that take many
		lane = s.short
	}
	width := min(segments, shortSearch)
	waiting, cancel := context.WithTimeout(ctx, longestLaneWait)
	defer cancel()
	if lane.Acquire(waiting, width) != nil {
		return nil, fmt.Errorf("%w: too many requests are looking for their segments", object.ErrBusy)
	}
	// Take more of the lane if nobody is waiting for it, so as to finish in time at a slow bucket.
	for width < min(segments, widestSearch) && lane.TryAcquire(1) {
		width++
	}
	defer lane.Release(width)
	gone, err := Lacking(ctx, s.bucket, blobs, int(width))
	if errors.Is(err, ErrThrottled) {
		return nil, fmt.Errorf("%w: the segments were not found: %w", object.ErrBusy, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the segments were not found: %w", object.ErrUnavailable, err)
	}
	return gone, nil
}

package remotekv

import (
	"context"
	"fmt"
	"sync"
	"time"

	"mayfly/internal/object"
)

// See journal/full-cores.md for sharedInFlight and extraEvery.
const (
	// sharedInFlight is how many reads go to the member at once before later ones start to share.
	sharedInFlight = 2
	// When those are slow, waiting for one would double a read's time. So a further
	// call may leave every extraEvery, up to mostInFlight.
	extraEvery   = 10 * time.Millisecond
	mostInFlight = 32
	// A call takes so many keys, and so many bytes of them, at most.
	tripKeys  = 128
	tripBytes = 256 << 10
)

// sharedCall is one call that answers several reads. Most of their keys, the
// head and the bucket, are the same.
type sharedCall struct {
	keys  []string
	index map[string]int
	size  int // of the keys
	began time.Time

	done     chan struct{}
	values   [][]byte
	revision int64
	err      error
}

// sharer packs reads into calls. A read only ever joins a call that has not been
// sent, so it stays linearizable; and when the member keeps up, none waits.
type sharer struct {
	get func(ctx context.Context, keys []string, values [][]byte) (revision int64, err error)

	mu       sync.Mutex
	waiting  []*sharedCall
	inFlight int
	lastSent time.Time
}

func (s *sharer) read(ctx context.Context, keys []string) ([][]byte, int64, error) {
	t := s.join(keys)
	select {
	case <-t.done:
	case <-ctx.Done():
		return nil, 0, fmt.Errorf("%w: the catalog: %w", object.ErrUnavailable, ctx.Err())
	}
	if t.err != nil {
		return nil, 0, t.err
	}
	values := make([][]byte, len(keys))
	for i, key := range keys {
		values[i] = t.values[t.index[key]]
	}
	return values, t.revision, nil
}

func (s *sharer) join(keys []string) *sharedCall {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.waiting); n == 0 || !s.waiting[n-1].admits(keys) {
		s.waiting = append(s.waiting, &sharedCall{index: map[string]int{}, began: time.Now(), done: make(chan struct{})})
	}
	t := s.waiting[len(s.waiting)-1]
	for _, key := range keys {
		if _, known := t.index[key]; !known {
			t.index[key] = len(t.keys)
			t.keys = append(t.keys, key)
			t.size += len(key)
		}
	}
	if s.inFlight < sharedInFlight || s.inFlight < mostInFlight && time.Since(s.lastSent) >= extraEvery {
		s.inFlight++
		go s.work(s.takeNext())
	}
	return t
}

// admits turns reads away from an old call, because its time is running out.
func (t *sharedCall) admits(keys []string) bool {
	fits := len(t.keys)+len(keys) <= tripKeys && t.size+length(keys) <= tripBytes
	return fits && time.Since(t.began) < callTimeout/10
}

func (s *sharer) work(t *sharedCall) {
	for ; t != nil; t = s.next() {
		ctx, cancel := context.WithDeadline(context.Background(), t.began.Add(callTimeout))
		t.values = make([][]byte, len(t.keys))
		t.revision, t.err = s.get(ctx, t.keys, t.values)
		cancel()
		close(t.done)
	}
}

func (s *sharer) next() *sharedCall {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting) == 0 || s.inFlight > sharedInFlight && time.Since(s.lastSent) < extraEvery {
		s.inFlight--
		return nil
	}
	return s.takeNext()
}

func (s *sharer) takeNext() *sharedCall {
	t := s.waiting[0]
	s.waiting = s.waiting[1:]
	s.lastSent = time.Now()
	return t
}

package store

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"mayfly/internal/stripe"
)

// inUse counts the running reads and writes of each content.
type inUse struct {
	mu      sync.Mutex
	counts  map[stripe.ContentID]int
	lookups map[chan struct{}]bool // reads that do not know their content yet
	lessees lessees                // reads that may be resumed here or elsewhere
}

func newInUse() *inUse {
	return &inUse{counts: map[stripe.ContentID]int{}, lookups: map[chan struct{}]bool{}, lessees: lessees{named: map[string]*lessee{}}}
}

// hold marks a content as in use until release is first called.
func (p *inUse) hold(content stripe.ContentID) (release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.counts[content]++
	return sync.OnceFunc(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.counts[content]--
		if p.counts[content] == 0 {
			delete(p.counts, content)
		}
	})
}

// lookingUp marks a read from before its lookup until it holds what it found.
func (p *inUse) lookingUp() (done func()) {
	lookup := make(chan struct{})
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lookups[lookup] = true
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.lookups, lookup)
		close(lookup)
	}
}

// InUse lists the contents that this gateway is reading, writing or has leased.
//
// If a content was released before the call and is not listed, no Get here will ever read it. That is because InUse
// first waits for the lookups in flight, and later lookups no longer find it.
func (s *Store) InUse(ctx context.Context) ([]stripe.ContentID, error) {
	p := s.inUse
	p.mu.Lock()
	lookups := slices.Collect(maps.Keys(p.lookups))
	p.mu.Unlock()
	for _, lookup := range lookups {
		select {
		case <-lookup:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.AppendSeq(p.lessees.contents(time.Now()), maps.Keys(p.counts)), nil
}

package store

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"mayfly/internal/stripe"
)

// pins counts the running reads and writes of each content.
type pins struct {
	mu      sync.Mutex
	counts  map[stripe.ContentID]int
	lookups map[chan struct{}]bool // reads that do not know their content yet
	leases  leases                 // reads that may be resumed here or elsewhere
}

func newPins() *pins {
	return &pins{counts: map[stripe.ContentID]int{}, lookups: map[chan struct{}]bool{}}
}

// hold pins a content until release is first called.
func (p *pins) hold(content stripe.ContentID) (release func()) {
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

func (p *pins) lease(content stripe.ContentID, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leases.add(content, now)
}

// lookingUp marks a read from before its lookup until it holds what it found.
func (p *pins) lookingUp() (done func()) {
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

// InUse lists the contents that this gateway is reading, writing or has leased. A
// content that was released before the call, and is not listed, will never be found
// by a Get here: InUse waits for the lookups in flight, and later ones cannot find it.
func (s *Store) InUse(ctx context.Context) ([]stripe.ContentID, error) {
	p := s.pins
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
	p.leases.sweep(time.Now())
	return slices.AppendSeq(slices.Collect(maps.Keys(p.counts)), maps.Keys(p.leases.until)), nil
}

package catalog

import (
	"context"
	"maps"
	"slices"
	"sync"
)

// Lookahead applies consecutive entries, and reads what each needs while it is still
// on its way to the bucket. Applying it then takes one trip to the KV, not three.
//
// Such an early read may miss two kinds of writes. The Lookahead's own it adds itself.
// Anyone else's moves the head, after which all its batches are refused.
type Lookahead struct {
	kv   KV
	head Head

	mu       sync.Mutex
	previews map[uint64]*preview // by entry
}

// preview is an early read, and the batches that have been written since it began.
type preview struct {
	*state // valid once read is closed
	read   chan struct{}
	missed []delta
}

// Lookahead starts from a head that the catalog has, or has had.
func (c *Catalog) Lookahead(from Head) *Lookahead {
	return &Lookahead{kv: c.kv, head: from, previews: map[uint64]*preview{}}
}

// Expect starts the reading for an entry. It may be called while Apply runs.
func (l *Lookahead) Expect(ctx context.Context, e Entry) {
	p := &preview{state: newState(ctx, l.kv), read: make(chan struct{})}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.previews[e.Number] = p
	go func() {
		defer close(p.read)
		p.fetchFor([]Entry{e})
	}()
}

// Apply is Catalog.Apply, from where the last call ended. The entries need not have been expected.
func (l *Lookahead) Apply(ctx context.Context, entries []Entry) (Applied, error) {
	a := applier{
		state: newState(ctx, l.kv), written: l.written,
		done: Applied{Head: l.head, Results: map[CommandID]Result{}}, pending: map[CommandID]Result{},
	}
	a.head = l.head
	for _, e := range entries {
		if p := l.take(e.Number); p != nil {
			maps.Copy(a.stored, p.stored)
			maps.Copy(a.ranges, p.ranges)
		}
	}
	err := a.entries(entries)
	l.head = a.done.Head
	return a.done, err
}

// take returns what was read for an entry, brought up to date, or nil.
func (l *Lookahead) take(number uint64) *state {
	l.mu.Lock()
	p := l.previews[number]
	delete(l.previews, number)
	l.mu.Unlock()
	if p == nil {
		return nil
	}
	if <-p.read; p.err != nil {
		return nil
	}
	for _, c := range p.missed {
		p.absorb(c)
	}
	return p.state
}

func (l *Lookahead) written(c delta) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.previews {
		p.missed = append(p.missed, c)
	}
}

// delta is what a batch left in the KV.
type delta struct {
	clears []Range
	values map[string][]byte
}

// absorb makes what was read before a batch true of the KV after it.
func (s *state) absorb(c delta) {
	maps.DeleteFunc(s.stored, func(key string, _ []byte) bool { return within(c.clears, key) })
	maps.Copy(s.stored, c.values)
	maps.DeleteFunc(s.ranges, func(r Range, _ []Pair) bool { return c.alters(r) })
}

func (c delta) alters(r Range) bool {
	for key := range c.values {
		if r.Contains(key) {
			return true
		}
	}
	return slices.ContainsFunc(c.clears, func(cleared Range) bool { return cleared.From < r.To && r.From < cleared.To })
}

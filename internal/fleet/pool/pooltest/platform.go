// Package pooltest models function instances for tests of the pool and of shard
// ownership. It keeps chunk names, not bytes, and obeys the function's rules on
// generations and fencing.
package pooltest

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// Platform is every copy of every function. It is not safe for concurrent use.
type Platform struct {
	Capacity int64
	// Down makes every call fail without reaching an instance.
	Down bool
	// OverLimit does the same to the calls that wake an instance, as the account's rate limit would.
	OverLimit bool
	// Bucket is how fills end: pool.OK, pool.Throttled or pool.Failed.
	Bucket pool.Outcome
	// Now is the platform's clock, which only Reclaim reads.
	Now time.Duration

	// Overflows counts the chunks that a copy had to discard by itself, to make room.
	Overflows int

	rng *rand.Rand
	// HostOf, if set, puts the copies on hosts.
	HostOf func(wire.Slot) wire.HostID
	// Room, if set, is the most copies that the hosts can run.
	Room int

	boots wire.Boot
	slots map[wire.Slot][]*Copy
}

// Copy is one process.
type Copy struct {
	Instance wire.Instance
	Paused   bool
	// Refused makes the platform fail the calls to this copy alone.
	Refused bool
	Chunks  map[stripe.ChunkID]stripe.Chunk

	used     int64
	lastCall time.Duration
}

// NewPlatform returns a platform with no instances.
func NewPlatform(capacity int64, seed uint64) *Platform {
	return &Platform{Capacity: capacity, rng: rand.New(rand.NewPCG(seed, 1)), slots: map[wire.Slot][]*Copy{}}
}

// Copies lists the live copies, by slot.
func (p *Platform) Copies() (all []*Copy) {
	for _, slot := range slices.Sorted(maps.Keys(p.slots)) {
		all = append(all, p.slots[slot]...)
	}
	return all
}

// Start starts one more copy of a function.
func (p *Platform) Start(slot wire.Slot) *Copy {
	p.boots++
	c := &Copy{Instance: wire.Instance{Slot: slot, Boot: p.boots}, Chunks: map[stripe.ChunkID]stripe.Chunk{}, lastCall: p.Now}
	if p.HostOf != nil {
		c.Instance.Boot = p.HostOf(slot).Boot(uint32(p.boots))
	}
	p.slots[slot] = append(p.slots[slot], c)
	return c
}

// Kill ends a copy.
func (p *Platform) Kill(c *Copy) {
	slot := c.Instance.Slot
	p.slots[slot] = slices.DeleteFunc(p.slots[slot], func(other *Copy) bool { return other == c })
}

// Reclaim ends the copies that have not been called for idle.
func (p *Platform) Reclaim(idle time.Duration) {
	for _, c := range p.Copies() {
		if p.Now-c.lastCall >= idle {
			p.Kill(c)
		}
	}
}

// Find returns the copy with an instance's boot id, or nil.
func (p *Platform) Find(in wire.Instance) *Copy {
	for _, c := range p.slots[in.Slot] {
		if c.Instance.Boot == in.Boot {
			return c
		}
	}
	return nil
}

// land is where an invocation goes: to any warm copy, or to a new one.
func (p *Platform) land(slot wire.Slot) *Copy {
	if len(p.slots[slot]) == 0 {
		p.Start(slot)
	}
	c := p.slots[slot][p.rng.IntN(len(p.slots[slot]))]
	c.lastCall = p.Now
	return c
}

// wake invokes a function until the copy that is meant answers. It gives up when the hub would.
func (p *Platform) wake(in wire.Instance) (*Copy, pool.Outcome) {
	if p.Down {
		return nil, pool.PlatformDown
	}
	if p.OverLimit {
		return nil, pool.RateLimited
	}
	others := map[*Copy]bool{}
	for misses := 0; misses < 12*max(1, len(others)); misses++ {
		switch c := p.land(in.Slot); {
		case c.Refused:
			return nil, pool.PlatformDown
		case c.Paused:
			return nil, pool.Silent
		case c.Instance.Generation.Compare(in.Generation) > 0:
			return c, pool.Superseded
		case c.Instance.Boot == in.Boot:
			c.Instance.Generation = in.Generation
			return c, pool.OK
		default:
			others[c] = true
		}
	}
	return nil, pool.Gone
}

// Serving returns the copy if a gateway can move bytes to and from it, or nil.
func (p *Platform) Serving(in wire.Instance) *Copy {
	if c, _ := p.wake(in); c != nil && c.Instance.Boot == in.Boot {
		return c
	}
	return nil
}

// Put stores a chunk after dropping others.
func (p *Platform) Put(c *Copy, chunk stripe.Chunk, drop []stripe.ChunkID) {
	c.drop(append(slices.Clip(drop), chunk.ID()))
	for c.used += wire.Footprint(chunk.Stripe.ChunkSize()); c.used > p.Capacity; p.Overflows++ {
		c.drop([]stripe.ChunkID{c.Inventory()[0].ID()})
	}
	c.Chunks[chunk.ID()] = chunk
}

func (c *Copy) drop(ids []stripe.ChunkID) {
	for _, id := range ids {
		if chunk, ok := c.Chunks[id]; ok {
			c.used -= wire.Footprint(chunk.Stripe.ChunkSize())
			delete(c.Chunks, id)
		}
	}
}

// Used is the memory that the copy's chunks take.
func (c *Copy) Used() int64 { return c.used }

// Inventory lists the copy's chunks in a fixed order.
func (c *Copy) Inventory() []stripe.Chunk {
	return slices.SortedFunc(maps.Values(c.Chunks), func(a, b stripe.Chunk) int {
		return cmp.Or(cmp.Compare(a.Stripe.ID.Hash(), b.Stripe.ID.Hash()), cmp.Compare(a.Column, b.Column))
	})
}

// Perform does any action but a restore, which is a gateway's work.
func (p *Platform) Perform(a pool.Action) pool.Result {
	if a.Kind == pool.Adopt || a.Kind == pool.Dismiss {
		return p.claim(a)
	}
	c, outcome := p.wake(a.Instance)
	r := pool.Result{Outcome: outcome, Duplicated: len(p.slots[a.Instance.Slot]) > 1}
	switch {
	case outcome != pool.OK:
	case a.Kind == pool.Audit:
		r.Inventory = c.Inventory()
	case a.Kind == pool.Fill && p.Bucket == pool.OK:
		p.Put(c, a.Chunk, a.Drop)
	case a.Kind == pool.Fill:
		c.drop(a.Drop)
		r.Outcome = p.Bucket
	case a.Kind == pool.Probe:
		c.drop(a.Drop)
	}
	return r
}

func (p *Platform) claim(a pool.Action) pool.Result {
	if p.Down {
		return pool.Result{Outcome: pool.PlatformDown}
	}
	if p.Room > 0 && len(p.slots[a.Instance.Slot]) == 0 && len(p.Copies()) >= p.Room {
		return pool.Result{Outcome: pool.Failed}
	}
	switch c := p.land(a.Instance.Slot); {
	case c.Refused:
		return pool.Result{Outcome: pool.PlatformDown}
	case c.Paused:
		return pool.Result{Outcome: pool.Silent}
	case c.Instance.Generation.Compare(a.Instance.Generation) > 0:
		return pool.Result{Outcome: pool.Superseded, Later: c.Instance.Generation}
	case a.Kind == pool.Dismiss:
		p.Kill(c)
		p.Start(a.Instance.Slot) // a copy that exits is reset
		return pool.Result{}
	default:
		c.Instance.Generation = a.Instance.Generation
		return pool.Result{Boot: c.Instance.Boot, Capacity: p.Capacity, Inventory: c.Inventory()}
	}
}

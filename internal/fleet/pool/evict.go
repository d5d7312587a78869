package pool

// The pool usually forgets a stripe at once, and tells its holders when it next calls them. A new owner
// that comes first finds the chunks in their inventories, and serves them again. That is harmless, unless an
// operator has evicted them so that they can no longer be read. Such an eviction is complete only when:
//
//  1. every instance that was due to drop a chunk of the stripe has confirmed that it has;
//  2. no inventory is awaited, since one may show more chunks;
//  3. the strays have been adopted again, or are too few to make up the stripe. A stray is a copy that was released or
//     fell silent with chunks in it, until the platform has had time to reclaim it. An owner that was not told of
//     every such copy takes each slot that it has not seen to hold one; and
//  4. the shard's record says Handoff.Evicted, and names no stray (IsOnRecord).
//
// One stray is enough to serve a short range, and a slot that has been adopted on another host may still have one. So the
// third step alone is not enough. Because of the fourth, no owner takes stripes from a copy that has not confirmed the drops.

import (
	"slices"
	"time"

	"mayfly/internal/stripe"
)

// evictionPause is longer than the wait between two calls of one eviction.
const evictionPause = time.Second

// Evict takes a stripe out of memory, pinned or not. Evicted says when it has gone.
func (p *Pool) Evict(now time.Duration, id stripe.ID) {
	p.now = now
	p.evictingUntil = now + evictionPause
	p.distrustUntil = now + p.cfg.Quarantine
	if e := p.stripes[id]; e != nil {
		p.remove(e)
	}
	for in := range p.instances {
		p.purge(in, id)
	}
}

// Evicted goes on with an eviction, and reports whether it is complete. A reader may bring the stripe back meanwhile.
func (p *Pool) Evicted(now time.Duration, s stripe.Stripe) bool {
	p.now = now
	p.evictingUntil = now + evictionPause
	p.distrustUntil = now + p.cfg.Quarantine
	if e := p.stripes[s.ID]; e != nil && e.fromInventory {
		p.remove(e)
	}
	confirmed := !p.deposed
	for in := range p.instances {
		p.purge(in, s.ID)
		owes := slices.ContainsFunc(in.purges, func(c stripe.ChunkID) bool { return c.Stripe == s.ID })
		confirmed = confirmed && !owes && !in.inherited && !in.distrusted
	}
	strays := p.recallStrays()
	return confirmed && strays < int(s.Data) && p.starting() == 0
}

// IsOnRecord reports whether an owner that began from a saved handoff would take no evicted stripe from a stray.
func (p *Pool) IsOnRecord(saved Handoff) bool {
	current := p.Handoff().Instances
	return saved.Evicted && !slices.ContainsFunc(saved.Instances, func(k Known) bool { return !slices.Contains(current, k) })
}

// DistrustsStrays is what Handoff.Evicted would say.
func (p *Pool) DistrustsStrays() bool { return p.now < p.distrustUntil }

// purge has an instance called at the next tick, if it is due to drop a chunk of the stripe.
func (p *Pool) purge(in *instance, id stripe.ID) {
	ofStripe := func(c stripe.ChunkID) bool { return c.Stripe == id }
	if !slices.ContainsFunc(in.drops, ofStripe) {
		return
	}
	for _, c := range in.drops {
		if ofStripe(c) {
			in.purges = append(in.purges, c)
		}
	}
	in.drops = slices.DeleteFunc(in.drops, ofStripe)
	if in.nextCheck.failures == 0 {
		in.nextCheck.until = p.now
	}
}

// awaitsDrops reports whether an eviction may be waiting for the instance to drop chunks. If it
// were released first, it would be a stray, and be adopted again with the same chunks.
func (p *Pool) awaitsDrops(in *instance) bool {
	return p.now < p.evictingUntil && len(in.drops)+len(in.purges) > 0
}

// purged takes note of drops that the instance has confirmed.
func (in *instance) purged(dropped []stripe.ChunkID) {
	in.purges = slices.DeleteFunc(in.purges, func(c stripe.ChunkID) bool { return slices.Contains(dropped, c) })
}

// noteStray is told of an instance that is being given up, though it may be alive.
func (p *Pool) noteStray(in *instance) {
	mayHoldChunks := in.used > 0 || len(in.drops) > 0 || len(in.purges) > 0 || in.needsAudit
	if mayHoldChunks {
		p.slotOf(in).strayUntil = p.now + p.cfg.Quarantine
	}
}

// suspectStrays is for a new owner that cannot know what its predecessors left behind.
func (p *Pool) suspectStrays() {
	for i := range p.slots {
		p.slots[i].strayUntil = p.cfg.Quarantine
	}
}

func (p *Pool) mayHaveStrays() bool {
	return slices.ContainsFunc(p.slots, func(s slot) bool { return p.now < s.strayUntil })
}

// recallStrays adopts the strays that it can, and counts all but those whose slots must rest.
func (p *Pool) recallStrays() (strays int) {
	for i := range p.slots {
		s := &p.slots[i]
		if p.now >= s.strayUntil || p.now < s.restUntil {
			continue
		}
		strays++
		if s.free(p.now) && !p.deposed {
			p.adopt(i)
		}
	}
	return strays
}

package pool

import (
	"cmp"
	"slices"
	"time"

	"mayfly/internal/stripe"
)

// The window has two halves. A stripe stays for Config.Window after its last use.
// An instance is young, and takes new data, for as long as the load needs it and
// it has room; then it grows old. One window later it holds only survivors: it
// stays whole if they fill half of it, and otherwise they move and it is released.

// See journal/window-policy.md for oneRead.
const (
	// oneRead is how far apart the uses of a stripe can be and still be one read,
	// made in several ranges.
	oneRead = 2 * time.Second
	// forgottenFor is how long a deleted stripe stays after its last read.
	forgottenFor = 8 * time.Second
	// minGhosts is how many misses even an empty pool remembers.
	minGhosts = 1024
)

// touch records a read of a stripe, whose entry may be nil.
func (p *Pool) touch(e *entry, s stripe.Stripe) *entry {
	switch {
	case e == nil:
		e = p.newEntry(s)
		p.addGhost(e)
	case (e.queue == ghosts || e.queue == probation) && (e.loaded || p.now-e.firstMiss >= oneRead && !p.isScanned(e)):
		p.use(e, e.protectedQueue())
	default:
		p.use(e, e.queue)
	}
	e.fromInventory = false
	e.read = true
	e.lastRead = p.now
	p.noteRead(e)
	return e
}

// isScanned reports whether a stripe that is being read again has come round too late to be worth protecting. That is
// so if the pool is full, and has used every protected stripe since. It could only take the place of a better one.
func (p *Pool) isScanned(e *entry) bool {
	if p.evictedAt <= e.lastRead {
		return false
	}
	anyProtected := false
	for _, kind := range []queueID{bodies, heads} {
		for q := range p.queuesOf(kind) {
			if q.oldest != nil && q.oldest.lastUse < e.lastRead {
				return false
			}
			anyProtected = anyProtected || q.oldest != nil
		}
	}
	return anyProtected
}

// addGhost remembers a stripe that is not in memory. A scan longer than the pool is
// out of mind before it comes round again.
func (p *Pool) addGhost(e *entry) {
	p.use(e, ghosts)
	objectRoom := int64(p.cfg.Slots) * p.cfg.Capacity * int64(p.cfg.Data) / int64(p.cfg.Data+p.cfg.Parity)
	for q := &p.queues[ghosts]; q.len > max(minGhosts, len(p.stripes)-q.len) || q.len > 1 && q.bytes > objectRoom; {
		p.remove(q.oldest)
	}
}

// expire lets go of stripes that have fallen out of the window.
func (p *Pool) expire() {
	for kind := ghosts; kind < pins; kind++ {
		keep := p.cfg.Window
		if kind == forgotten {
			keep = min(keep, forgottenFor)
		}
		for q := range p.queuesOf(kind) {
			for q.oldest != nil && q.oldest.lastUse+keep <= p.now {
				if kind >= probation {
					p.counters.Expired++
				}
				p.remove(q.oldest)
			}
		}
	}
}

// aboutToExpire reports whether e is in the last twelfth of the window.
func (p *Pool) aboutToExpire(e *entry) bool {
	return e.queue != pins && p.now-e.lastUse > p.cfg.Window-p.cfg.Window/12
}

// age moves instances through the window.
func (p *Pool) age() {
	// A pool that has emptied does not wait for the span to end. The window, the span and the platform's
	// own delay would add up to nearly all of the 90 minutes within which an idle store has no instance.
	emptied := p.width() == 0 && p.count() > p.cfg.Floor
	if p.now >= p.nextSlide || emptied {
		p.nextSlide = p.now + p.cfg.Span
		p.slide()
	}
	spare := p.count() - p.cfg.Floor
	for in := range p.instances {
		switch {
		case in.inherited:
		case in.young:
			if in.room() < in.capacity/64 {
				p.seal(in)
			}
		case p.awaitsDrops(in):
		case in.used == 0 || in.retiring && p.now >= in.reviewAt:
			if in.duplicated {
				spare--
				p.rest(in)
			} else if spare > 0 {
				spare--
				p.release(in)
			} else {
				in.young = true
				in.retiring = false
			}
		case p.now >= in.reviewAt:
			p.review(in, spare > 0)
		}
	}
}

// slide starts a new age group, only as wide as the load of the last span needed.
func (p *Pool) slide() {
	p.demand.lastPeak = p.demand.peak
	p.demand.peak = 0
	var young []*instance
	for in := range p.instances {
		if in.young {
			young = append(young, in)
		}
	}
	// Those with room stay young, and of them the fullest: the others are the
	// cheapest to let go.
	rank := func(in *instance) int64 {
		if in.hasSpareRoom() {
			return in.used
		}
		return -1
	}
	slices.SortStableFunc(young, func(a, b *instance) int { return cmp.Compare(rank(b), rank(a)) })
	for _, in := range young[min(len(young), max(p.width(), p.cfg.Floor)):] {
		p.seal(in)
	}
}

func (p *Pool) seal(in *instance) {
	in.young = false
	in.reviewAt = p.now + p.cfg.Window
}

// review decides about an instance that has been old for a whole window.
func (p *Pool) review(in *instance, canGo bool) {
	if !canGo || in.used >= in.capacity/2 {
		p.counters.Promoted++
		p.seal(in)
		return
	}
	p.retire(in)
}

// retire has an instance's chunks rebuilt elsewhere. It goes once that is done, or after one span.
func (p *Pool) retire(in *instance) {
	in.retiring = true
	in.reviewAt = p.now + p.cfg.Span
	for e := range p.resident {
		if e.find(in) >= 0 {
			p.repairAfter(e, 0)
		}
	}
}

// release stops calling an instance. The platform reclaims it in its own time.
func (p *Pool) release(in *instance) {
	p.counters.Released++
	p.noteStray(in)
	p.vacate(in)
}

// trim drops second copies of a column, and those on retiring
// instances once they have been replaced, or will not be.
func (p *Pool) trim(e *entry) {
	var kept [stripe.MaxData + stripe.MaxParity]uint8
	p.dropCopies(e, func(c chunkCopy) bool {
		if !c.stored || c.on.retiring {
			return false
		}
		kept[c.column]++
		return kept[c.column] > 1
	})
	p.dropCopies(e, func(c chunkCopy) bool {
		return c.on.retiring && (kept[c.column] > 0 || int(c.column) >= p.cfg.columns(e.stripe))
	})
}

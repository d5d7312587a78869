package pool

import (
	"slices"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

const (
	// maxStripes bounds the directory, which small objects would otherwise swell.
	maxStripes = 100_000
	// maxEvictions bounds the work of one placement.
	maxEvictions = 256
	// maxDrops bounds the chunk names that travel with one call.
	maxDrops = 1024
	// reserve is the part of a full pool that may be kept free, so that new data and
	// recovery still have many instances to spread over.
	reserve = 0.04
)

// Place chooses distinct instances for the columns that a stripe lacks. If the
// caller is patient and it is worth waiting for more instances, it decides nothing and
// returns wait. It never gives targets that leave the stripe unreadable; what it
// leaves out, recovery adds later.
func (p *Pool) Place(now time.Duration, s stripe.Stripe, why fleet.Reason, patient bool) (targets []fleet.Target, wait bool) {
	p.now = now
	if p.deposed || p.cfg.Slots < int(s.Data) {
		return nil, false
	}
	if why == fleet.Restored && p.stripes[s.ID] == nil { // it was evicted while it was being read
		return nil, false
	}
	e := p.admit(s, why)
	columns := e.lacking(p.cfg.columns(s))
	if e.queue == forgotten || len(columns) == 0 {
		return nil, false
	}
	p.resize()
	open := p.candidates(e)
	if patient && p.worthWaiting(len(open), len(columns)) {
		return nil, true
	}
	open, _ = p.makeRoom(e, open, len(columns))
	if e.held()+len(open) < int(s.Data) {
		p.counters.Unplaced++
		p.repairAfter(e, topUpDelay)
		return nil, false
	}
	never := func(*instance) bool { return false }
	chosen := p.acrossHosts(e, open, len(columns), never, func(open []*instance, n int) []*instance {
		if why == fleet.Restored {
			return p.deal(s.ID.Content, open, n)
		}
		return p.dealInBatch(e, open, n)
	})
	p.noteCalls(len(chosen))
	e.copies = slices.Grow(e.copies, len(chosen))
	targets = make([]fleet.Target, len(chosen))
	for i, in := range chosen {
		p.addCopy(e, columns[i], in, false)
		targets[i] = fleet.Target{Holder: fleet.Holder{Column: columns[i], Instance: in.id}, Drop: in.takeDrops()}
	}
	p.puts = append(p.puts, awaited{e, now + putTimeout})
	return targets, false
}

// worthWaiting reports whether a placement that needs some of the open instances should
// wait for those that are starting. It should if it cannot do without them. It also should
// while a shard is starting from nothing: otherwise the first files would all land on the
// first few instances to start, and every read of them would queue at those.
func (p *Pool) worthWaiting(open, need int) bool {
	if open < need {
		return p.growing()
	}
	return open < p.cfg.BaseWidth && p.starting() > open/3
}

// Expect takes note of a new stripe that its gateway will place in a moment. Instances start for it
// meanwhile, no reader is asked to refill it, and if it is deleted first, it is never placed.
func (p *Pool) Expect(now time.Duration, s stripe.Stripe) {
	p.now = now
	if p.deposed || !s.Valid() || p.stripes[s.ID] != nil {
		return
	}
	e := p.newEntry(s)
	e.refillUntil = now + refillTurn
	p.addGhost(e)
	p.want(int64(s.Size))
	p.resize()
}

// Arriving reports whether chunks of a stripe are on their way to instances, or about to be.
func (p *Pool) Arriving(id stripe.ID) bool {
	e := p.stripes[id]
	return e != nil && e.queue != forgotten && (e.stored() < e.held() || e.held() == 0 && p.now < e.refillUntil)
}

// Unplaced has recovery load a stripe that its gateway could not place.
func (p *Pool) Unplaced(now time.Duration, s stripe.Stripe) {
	p.now = now
	if p.deposed || !s.Valid() || p.cfg.Slots < int(s.Data) {
		return
	}
	p.repairAfter(p.admit(s, fleet.Written), topUpDelay)
	p.resize()
}

// admit returns the entry of a stripe that is about to be placed.
func (p *Pool) admit(s stripe.Stripe, why fleet.Reason) *entry {
	e := p.stripes[s.ID]
	if e != nil && e.queue != ghosts {
		return e
	}
	if e == nil {
		e = p.newEntry(s)
	}
	if expected := why != fleet.Restored && e.refillUntil > 0; expected {
		e.refillUntil = 0 // and its bytes have been counted
	} else {
		p.want(int64(s.Size))
	}
	if why == fleet.Written || why == fleet.Loaded && e.read || p.cfg.TrialShare == 0 {
		p.use(e, e.protectedQueue())
	} else {
		p.use(e, probation)
	}
	e.loaded = why == fleet.Loaded
	// If its gateway is told to wait, and never gets targets, recovery must hear of it.
	p.puts = append(p.puts, awaited{e, p.now + putTimeout})
	for len(p.stripes)-p.queues[ghosts].len > maxStripes {
		evicted := p.evictFor(e)
		if !evicted {
			break
		}
	}
	return e
}

// candidates lists the young instances that can take a chunk of e. The slice is
// good until the next call.
func (p *Pool) candidates(e *entry) []*instance { return p.widenToHosts(e, p.withRoom(e, true)) }

func (p *Pool) withRoom(e *entry, onlyYoung bool) []*instance {
	var taken slotSet
	for _, c := range e.copies {
		taken.add(c.on)
	}
	open := p.scratch[:0]
	for i := range p.slots {
		in := p.slots[i].instance
		if in != nil && in.usable() && (in.young || !onlyYoung) && in.room() >= e.size && !taken.has(in) {
			open = append(open, in)
		}
	}
	p.scratch = open
	return open
}

// makeRoom widens the choice when the young instances are too few and no more can
// be had: first to old instances with room, then by evicting colder stripes. It
// reports whether it ran out of those.
func (p *Pool) makeRoom(e *entry, open []*instance, need int) (_ []*instance, noneColder bool) {
	comfortable := max(need, min(p.width(), p.cfg.Slots/2))
	if len(open) >= comfortable || len(open) >= need && p.canGrow() {
		return open, false
	}
	usable := 0
	capacity := int64(0)
	for in := range p.instances {
		if in.usable() {
			usable++
			capacity += in.capacity
		}
	}
	possible := usable - len(e.copies)
	if e.held()+possible < int(e.stripe.Data) || e.size > p.cfg.Capacity/2 {
		return open, false
	}
	for range maxEvictions {
		open = p.withRoom(e, false)
		var free int64
		for _, in := range open {
			free += in.room()
		}
		enough := len(open) >= min(need, possible) &&
			(len(open) >= min(comfortable, possible) || float64(free) >= reserve*float64(capacity))
		if enough {
			break
		}
		evicted := p.evictFor(e)
		if !evicted {
			return open, true
		}
	}
	return open, false
}

// evictFor evicts the stripe that is worth least, unless that is e itself.
func (p *Pool) evictFor(e *entry) bool {
	victim := p.victim(e)
	if victim == nil || victim == e {
		return false
	}
	if victim.queue != forgotten {
		p.counters.Evicted++
		p.evictedAt = p.now
	}
	if victim.queue == forgotten || victim.queue != probation && !victim.read {
		p.remove(victim)
		return true
	}
	// If it is read again soon, it will be known for more than part of a scan, and be brought back though the pool is full.
	p.dropCopies(victim, func(chunkCopy) bool { return true })
	p.addGhost(victim)
	return true
}

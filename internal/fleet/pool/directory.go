package pool

import (
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

const (
	// refillTurn is how long one reader has to bring a stripe back before another
	// is asked.
	refillTurn = 4 * time.Second
	// A miss counts for at least one part in smallMisses of its stripe, since it takes requests and time however small it is.
	smallMisses = 16
	// putTimeout is when a put that was never reported counts as failed.
	putTimeout = 12 * time.Second
	// topUpDelay lets a write reach the bucket before its gaps are filled from there.
	topUpDelay = 500 * time.Millisecond
)

// Locate returns one holder of each column that is in memory. Unless it is a peek
// it counts as a use, and on a miss may ask one caller at a time to refill.
func (p *Pool) Locate(now time.Duration, s stripe.Stripe, use fleet.Use) fleet.Location {
	p.now = now
	e := p.stripes[s.ID]
	var loc fleet.Location
	if e != nil {
		loc.Holders = p.holders(e)
		p.noteCalls(len(loc.Holders))
	}
	if use == (fleet.Use{}) || p.cfg.Slots < int(s.Data) {
		return loc
	}
	p.want(int64(s.Size))
	e = p.touch(e, s)
	if len(e.copies) < p.cfg.columns(s) {
		// Recovery may have passed it over as cold, and a refill may never come.
		p.repairAfter(e, topUpDelay)
	}
	if len(loc.Holders) >= int(s.Data) {
		p.counters.Hits++
		return loc
	}
	p.counters.Misses++
	p.budget.yield(now, int(s.Data))
	e.missed += max(use.Bytes, int(s.Size)/smallMisses)
	loc.Refill = p.shouldRefill(e) && (use.Loaded || p.worthRefilling(e))
	if loc.Refill {
		e.refillUntil = now + refillTurn
		p.resize()
	}
	return loc
}

func (p *Pool) holders(e *entry) []fleet.Holder {
	var best [stripe.MaxData + stripe.MaxParity]struct {
		on    *instance
		score uint64
	}
	for _, c := range e.copies {
		if c.on.health == unreachable {
			continue
		}
		// Stored copies on trusted instances come first; among equals, chance decides.
		score := uint64(p.rng.Uint32()) + 1
		if c.stored {
			score += 1 << 34
		}
		if c.on.health == healthy {
			score += 1 << 33
		}
		if b := &best[c.column]; score > b.score {
			b.on = c.on
			b.score = score
		}
	}
	holders := make([]fleet.Holder, 0, len(e.copies))
	for column, b := range best {
		if b.on != nil {
			holders = append(holders, fleet.Holder{Column: uint8(column), Instance: b.on.id})
		}
	}
	return holders
}

func (p *Pool) shouldRefill(e *entry) bool {
	return e.queue != forgotten && e.held() < int(e.stripe.Data) && p.now >= e.refillUntil &&
		!e.repair.restoring && !p.Inheriting()
}

// worthRefilling reports whether a stripe that has been missed will probably be read from memory.
//
// One that was written or read before will. At its first read, it is worth the copy only if that read takes most of it
// anyway, and nothing has to make room. See journal/cold-reads.md.
func (p *Pool) worthRefilling(e *entry) bool {
	return e.queue != ghosts || p.cfg.TrialShare == 0 || 2*e.missed > int(e.stripe.Size) && !p.isFull(e)
}

// isFull reports whether placing e would evict a stripe that has not been deleted.
func (p *Pool) isFull(e *entry) bool {
	if p.evictedAt == 0 || p.canGrow() || p.growing() {
		return false
	}
	free, capacity := p.queues[forgotten].bytes, int64(0)
	for in := range p.instances {
		free += in.room()
		capacity += in.capacity
	}
	return float64(free-p.weight(e.stripe)) < 2*reserve*float64(capacity)
}

// Placed records how the puts that Place asked for ended.
func (p *Pool) Placed(now time.Duration, s stripe.Stripe, stored, failed []fleet.Holder) {
	p.now = now
	for _, h := range stored {
		p.putStored(s, h)
	}
	e := p.stripes[s.ID]
	for _, h := range failed {
		if in := p.lookup(h.Instance); in != nil {
			p.putFailed(e, in)
		}
	}
	if e != nil {
		p.repairAfter(e, topUpDelay)
	}
}

func (p *Pool) putStored(s stripe.Stripe, h fleet.Holder) {
	in := p.lookup(h.Instance)
	if in == nil {
		return
	}
	if e := p.stripes[s.ID]; e != nil {
		if i := e.find(in); i >= 0 && e.copies[i].column == h.Column {
			e.copies[i].stored = true
			e.copies[i].since = p.now
			return
		}
	}
	// Either the last owner asked for it, or it was evicted on its way.
	g := h.Instance.Generation
	p.merge(in, stripe.Chunk{Stripe: s, Column: h.Column}, g.Term != p.term.Term || g.Epoch != p.term.Epoch)
}

// putFailed also has the instance audited: it may hold the chunk after all, and
// may have missed the drops that came with it.
func (p *Pool) putFailed(e *entry, in *instance) {
	if e != nil {
		p.dropCopies(e, func(c chunkCopy) bool { return c.on == in && !c.stored })
	}
	in.needsAudit = true
	p.suspect(in)
}

// awaited is a stripe whose puts should have been reported by a deadline.
type awaited struct {
	entry    *entry
	deadline time.Duration
}

// abandonPuts gives up on the puts of gateways that died before they could report.
func (p *Pool) abandonPuts() {
	for len(p.puts) > 0 && p.puts[0].deadline <= p.now {
		e := p.puts[0].entry
		p.puts[0] = awaited{}
		p.puts = p.puts[1:]
		dropped := p.dropCopies(e, func(c chunkCopy) bool { return !c.stored && c.since+putTimeout <= p.now })
		if dropped || len(e.copies) == 0 {
			p.repairAfter(e, 0)
		}
	}
}

// Report acts on what a gateway saw of a holder.
func (p *Pool) Report(now time.Duration, id stripe.ID, h fleet.Holder, t fleet.Trouble) {
	p.now = now
	in := p.lookup(h.Instance)
	if in == nil || p.deposed {
		return
	}
	switch t {
	case fleet.Unreachable:
		p.suspect(in)
	case fleet.Corrupt:
		p.counters.Corrupt++
		p.slotOf(in).banned = in.id.Boot
		p.dismiss(in.id.Slot, p.nextGeneration()) // first, so that the slot is not adopted meanwhile
		p.lose(in)
	case fleet.Missing:
		// A reader can overtake a put, and its report can arrive after the put's.
		const overtaking = time.Second
		e := p.stripes[id]
		if e == nil {
			return
		}
		dropped := p.dropCopies(e, func(c chunkCopy) bool { return c.on == in && c.stored && c.since+overtaking <= now })
		if dropped {
			p.repairAfter(e, 0)
		}
	}
	p.recover()
}

// Forget marks a stripe as deleted. It is the first to be evicted, is never
// rebuilt, and goes a few seconds after its last read.
func (p *Pool) Forget(now time.Duration, id stripe.ID) {
	p.now = now
	if e := p.stripes[id]; e != nil {
		p.use(e, forgotten)
	}
}

// merge records a chunk that an instance turned out to hold, or has it dropped if
// it is of no use. Only what an earlier owner placed can add a stripe.
func (p *Pool) merge(in *instance, c stripe.Chunk, inherited bool) {
	if !c.Stripe.Valid() || int(c.Column) >= int(c.Stripe.Data)+stripe.MaxParity {
		in.drops = append(in.drops, c.ID())
		return
	}
	e := p.stripes[c.Stripe.ID]
	if e == nil && inherited {
		e = p.newEntry(c.Stripe)
	}
	if e != nil && inherited && (e.queue == removed || e.queue == ghosts) {
		p.adoptStripe(e)
	}
	if e == nil || e.queue == ghosts || e.stripe != c.Stripe {
		in.drops = append(in.drops, c.ID())
		return
	}
	if i := e.find(in); i >= 0 && e.copies[i].column == c.Column {
		return
	}
	if e.find(in) >= 0 || e.copiesOf(c.Column) > 0 || in.used+e.size > in.capacity {
		in.drops = append(in.drops, c.ID())
		return
	}
	p.addCopy(e, c.Column, in, true)
	p.repairAfter(e, topUpDelay) // other inventories may still be on their way
}

func (p *Pool) adoptStripe(e *entry) {
	if e.queue == ghosts {
		p.use(e, e.protectedQueue())
		return
	}
	e.fromInventory = true
	e.queue = e.protectedQueue()
	e.lastUse = p.inheritedUse
	q := p.queueOf(e)
	q.insert(e, q.oldest, nil)
}

func (e *entry) copiesOf(column uint8) (n int) {
	for _, c := range e.copies {
		if c.column == column {
			n++
		}
	}
	return n
}

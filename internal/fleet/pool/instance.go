package pool

import (
	"slices"
	"time"

	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

const (
	// silences is how many probes in a row an instance may miss before its chunks
	// are rebuilt elsewhere.
	silences = 2
	// refusals is the same for probes that the platform does not deliver.
	refusals = 5
	// probeGap is the least time between the probes that reports can cause.
	probeGap = 250 * time.Millisecond
	// sweepGap is the least time between two sweeps.
	sweepGap = 5 * time.Second
	// inheritFor is how long a new owner holds back for inventories.
	inheritFor = 2 * time.Second
)

// slot is one function name.
type slot struct {
	instance *instance
	busy     bool          // an adoption or a dismissal is under way
	since    time.Duration // when that began
	retry    backoff
	banned   wire.Boot // a copy that sent bad bytes
	// restUntil is set while the slot is left alone, so that its copies are reclaimed.
	restUntil time.Duration
	visited   bool // this owner has seen what the slot holds
	// strayUntil is set while a copy that was given up may still live, with chunks. See evict.go.
	strayUntil time.Duration
	// foreign is the later generation that an adoption met, at the time foreignAt.
	foreign   wire.Generation
	foreignAt time.Duration
	// spareForeignUntil keeps two live stores from fighting over the slot.
	spareForeignUntil time.Duration
}

func (s *slot) free(now time.Duration) bool {
	return s.instance == nil && !s.busy && now >= s.retry.until
}

type health uint8

const (
	healthy     health = iota
	suspected          // a gateway had trouble: it gets no new data until it answers a probe
	unreachable        // and a probe failed: readers are not sent to it
)

// instance is the one copy that is recognised in a slot.
type instance struct {
	id             wire.Instance
	capacity, used int64
	drops          []stripe.ChunkID // held, but already counted as free
	purges         []stripe.ChunkID // the same, but to be dropped at once and for certain
	fills          int              // under way
	filling        int              // bytes that those fills read
	batch          batchShare

	young      bool
	retiring   bool          // its survivors are moving out
	duplicated bool          // and then its slot will rest
	reviewAt   time.Duration // if it is old

	health     health
	inherited  bool // its inventory is awaited
	distrusted bool // it may hold evicted chunks, until it has confirmed its drops
	needsAudit bool
	checking   bool
	checkedAt  time.Duration
	nextCheck  backoff

	silent, refusals int // in a row
	answersAtRefusal uint64
}

// room leaves a margin, because a put can overtake the one that carries the drops
// which make room for it.
func (in *instance) room() int64 { return in.capacity - min(in.capacity/16, 8<<20) - in.used }

func (in *instance) hasSpareRoom() bool { return in.room() >= in.capacity/5 }

func (in *instance) usable() bool { return in.health == healthy && !in.inherited && !in.retiring }

func (in *instance) takeDrops() []stripe.ChunkID {
	n := min(len(in.drops), maxDrops)
	drops := in.drops[:n:n]
	in.drops = in.drops[n:]
	if len(in.drops) == 0 {
		in.drops = nil
	}
	return drops
}

func (p *Pool) instances(yield func(*instance) bool) {
	for i := range p.slots {
		if in := p.slots[i].instance; in != nil && !yield(in) {
			return
		}
	}
}

func (p *Pool) slotOf(in *instance) *slot { return &p.slots[in.id.Slot.Index()] }

// lookup returns the instance if it is still the recognised copy of its slot.
func (p *Pool) lookup(id wire.Instance) *instance {
	if id.Slot.Shard() != p.cfg.Shard || id.Slot.Index() >= len(p.slots) {
		return nil
	}
	if in := p.slots[id.Slot.Index()].instance; in != nil && in.id.Boot == id.Boot {
		return in
	}
	return nil
}

func (p *Pool) inherit(k Known) {
	id := wire.Instance{Slot: wire.NewSlot(p.cfg.Shard, k.Index), Boot: k.Boot, Generation: p.nextGeneration()}
	in := &instance{id: id, capacity: clampCapacity(k.Capacity), young: true, inherited: true, needsAudit: true}
	p.slots[k.Index].instance = in
	p.check(in)
}

// Inheriting reports whether the directory is still being rebuilt from the last
// owner's instances, so that a miss may not be one.
func (p *Pool) Inheriting() bool {
	if p.now >= inheritFor {
		return false
	}
	for in := range p.instances {
		if in.inherited && in.nextCheck.failures == 0 {
			return true
		}
	}
	return false
}

// adopted takes in the result of an adoption. The slot gets its instance, or else a time for the next try.
func (p *Pool) adopted(a Action, r Result) {
	s := &p.slots[a.Instance.Slot.Index()]
	s.busy = false
	switch {
	case r.Outcome == PlatformDown, r.Outcome == RateLimited:
		p.platform.fail(p.now, 50*time.Millisecond, time.Second)
		// Try other slots first: the refusal may be about this function alone.
		s.retry.until = p.now + 2*time.Second
	case r.Outcome == Superseded:
		p.superseded(s)
		s.foreign = r.Later
		s.foreignAt = p.now
	case r.Outcome != OK:
		s.retry.fail(p.now, 500*time.Millisecond, 8*time.Second)
	case r.Boot == s.banned:
		s.retry.fail(p.now, 100*time.Millisecond, 8*time.Second)
		p.dismiss(a.Instance.Slot, p.nextGeneration())
	default:
		p.counters.Adopted++
		in := &instance{id: a.Instance, capacity: clampCapacity(r.Capacity), young: true, checkedAt: p.now}
		in.id.Boot = r.Boot
		in.distrusted = p.now < p.distrustUntil && len(r.Inventory) > 0
		in.nextCheck.until = p.now + p.jitter(p.cfg.ProbeEvery)
		s.instance = in
		s.retry = backoff{}
		p.platform = backoff{}
		p.mergeInventory(in, r.Inventory)
		if len(in.drops) > 0 || in.distrusted { // it had been given up, and may be full of what is now elsewhere
			in.nextCheck.until = p.now
		}
		p.resize()
	}
}

// clampCapacity bounds the capacity that an instance claims by that of the platform's largest function.
func clampCapacity(capacity int64) int64 { return min(max(0, capacity), wire.Capacity(10<<30)) }

// superseded halts the pool. If its claim turns out to stand, the copy belongs to another store that
// has used the same function names, or to a later state of this one, before a restore. See Confirm.
func (p *Pool) superseded(s *slot) {
	p.deposed = true
	s.retry.fail(p.now, p.cfg.Quarantine, p.cfg.Quarantine)
}

// mergeInventory merges an inventory into the directory.
func (p *Pool) mergeInventory(in *instance, inventory []stripe.Chunk) {
	s := p.slotOf(in)
	// An instance may lie, and cannot hold more than a chunk to a block.
	most := int(in.capacity / wire.BlockSize)
	for _, c := range inventory[:min(len(inventory), most)] {
		p.merge(in, c, !s.visited && !in.distrusted && len(p.stripes) < maxStripes)
	}
	in.drops = in.drops[:min(len(in.drops), most)]
	s.visited = true
	s.strayUntil = 0
	in.inherited = false
}

func (p *Pool) dismiss(id wire.Slot, g wire.Generation) {
	s := &p.slots[id.Index()]
	s.busy = true
	s.since = p.now
	p.do(Action{Kind: Dismiss, Instance: wire.Instance{Slot: id, Generation: g}})
}

// suspect keeps new data off an instance, and has it probed at once.
func (p *Pool) suspect(in *instance) {
	if in.health != healthy {
		return
	}
	in.health = suspected
	in.nextCheck.until = min(in.nextCheck.until, in.checkedAt+probeGap)
	if p.now >= in.nextCheck.until && !p.deposed {
		p.check(in)
	}
}

func (p *Pool) probeDue() {
	for in := range p.instances {
		if p.now >= in.nextCheck.until {
			p.check(in)
		}
	}
}

// check probes or audits an instance. Either keeps it warm.
func (p *Pool) check(in *instance) {
	if in.checking {
		return
	}
	in.checking = true
	a := Action{Kind: Probe, Instance: in.id, started: p.now}
	if in.needsAudit {
		a.Kind = Audit
		in.needsAudit = false
	} else {
		a.Drop = slices.Concat(in.takeDrops(), in.purges)
	}
	p.do(a)
}

// checked takes in the result of a call to an instance. One that is gone, or has been silent too often, is given up.
func (p *Pool) checked(a Action, r Result) {
	in := p.lookup(a.Instance)
	if in == nil || in.id != a.Instance {
		return
	}
	in.checking = false
	in.checkedAt = p.now
	switch r.Outcome {
	case OK:
		p.answered(in, a, r)
		return
	case Gone:
		p.platform = backoff{}
		p.lose(in)
		return
	case Superseded:
		p.superseded(p.slotOf(in))
		p.vacate(in)
		return
	case PlatformDown:
		p.refused(in)
	case RateLimited:
		// This says nothing about the instance, however often it happens.
	default:
		in.health = unreachable
		in.silent++
	}
	if in.silent >= silences || in.refusals >= refusals {
		// If it comes back it is adopted again, with whatever is still of use.
		p.slotOf(in).retry.fail(p.now, time.Second, time.Second)
		p.noteStray(in)
		p.lose(in)
		return
	}
	in.needsAudit = in.needsAudit || a.Kind == Audit || len(a.Drop) > 0
	in.nextCheck.fail(p.now, probeGap, p.jitter(min(8*time.Second, p.cfg.ProbeEvery)))
}

// refused notes a call that the platform did not deliver. It counts against the
// instance only while calls to others get through.
func (p *Pool) refused(in *instance) {
	if p.answers != in.answersAtRefusal {
		in.refusals++
	}
	in.answersAtRefusal = p.answers
	if in.health == suspected {
		in.health = unreachable
	}
	p.platform.fail(p.now, 50*time.Millisecond, time.Second)
}

func (p *Pool) answered(in *instance, a Action, r Result) {
	p.answers++
	in.health = healthy
	in.silent = 0
	in.refusals = 0
	p.platform = backoff{}
	in.nextCheck = backoff{until: p.now + p.jitter(p.cfg.ProbeEvery)}
	if a.Kind == Audit {
		if !in.inherited {
			p.dropMissingCopies(in, r.Inventory, a.started)
		}
		p.mergeInventory(in, r.Inventory)
	}
	in.purged(a.Drop)
	in.distrusted = in.distrusted && (in.needsAudit || len(in.drops)+len(in.purges) > 0)
	if len(in.purges) > 0 || in.distrusted {
		in.nextCheck.until = p.now
	}
	if r.Duplicated {
		p.evacuate(in)
	}
}

// dropMissingCopies removes the copies that an inventory should have shown, and did not.
func (p *Pool) dropMissingCopies(in *instance, inventory []stripe.Chunk, asked time.Duration) {
	held := make(map[stripe.ChunkID]bool, len(inventory))
	for _, c := range inventory {
		held[c.ID()] = true
	}
	for e := range p.resident {
		dropped := p.dropCopies(e, func(c chunkCopy) bool {
			return c.on == in && c.stored && c.since < asked && !held[e.chunk(c.column).ID()]
		})
		if dropped {
			p.repairAfter(e, 0)
		}
	}
}

// lose gives an instance up for dead.
func (p *Pool) lose(in *instance) {
	p.counters.Lost++
	// Its chunks are rebuilt in parallel, which needs width as any traffic does: about
	// 60 instances for a full one.
	p.demand.peak = max(p.demand.peak, float64(in.used)/4)
	p.vacate(in)
	p.resize()
	if p.now < p.nextSweep {
		return
	}
	// Instances tend to die together, so look at all the others within a second.
	p.nextSweep = p.now + sweepGap
	for other := range p.instances {
		other.nextCheck.until = min(other.nextCheck.until, p.now+time.Duration(p.rng.Int64N(int64(time.Second))))
	}
}

// vacate empties an instance's slot, and queues the stripes that it leaves short.
func (p *Pool) vacate(in *instance) {
	p.slotOf(in).instance = nil
	for e := range p.resident {
		if in.used == 0 {
			break
		}
		dropped := p.dropCopies(e, func(c chunkCopy) bool { return c.on == in })
		if dropped {
			e.repair.retry = backoff{}
			p.repairAfter(e, 0)
		}
	}
}

// Package pool decides what one shard of function instances holds: where chunks
// go, what is evicted, how many instances there are, and what is rebuilt after a
// loss.
//
// It guarantees that the chunks of a stripe are on distinct instances, that no
// instance is given more than it can hold, that a generation is never issued
// twice, and that a shard which nobody uses stops asking for anything.
//
// A Pool does no I/O and reads no clock. Every method takes now, the time since
// the pool was made; what must be done comes out of Actions, and how it went goes
// back in through Done. Given one seed and one series of calls it always decides
// the same. It is not safe for concurrent use.
//
//	directory.go  stripes, their holders, and what readers report
//	placement.go  choosing instances, and making room at the cap
//	deal.go       spreading an object's chunks over them
//	hosts.go      keeping a stripe's chunks on distinct hosts
//	window.go     ageing of stripes and of instances
//	position.go   which parts of an object are evicted first
//	shares.go     whose stripes are evicted first
//	sizing.go     how many instances are wanted
//	instance.go   one instance's life: adoption, probes, loss
//	evict.go      making sure that an operator's eviction has happened
//	duplicates.go resting a slot that has two copies
//	recovery.go   rebuilding chunks, within budget.go's allowance
package pool

import (
	"math/rand/v2"
	"slices"
	"time"

	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// Pool is the state of one shard under one owner.
type Pool struct {
	cfg     Config
	term    wire.Generation // the last generation issued
	rng     *rand.Rand
	now     time.Duration
	actions []Action
	deposed bool

	slots   []slot
	dealer  dealer
	scratch []*instance // reused by candidates

	stripes  map[stripe.ID]*entry
	queues   [queueCount]queue // but for those that each tenant has
	tenants  []*tenant
	puts     []awaited // oldest first
	pinned   int64     // bytes
	pinCalls int
	// inheritedUse stands in for the last use of stripes learned from inventories.
	inheritedUse time.Duration

	demand    demand
	platform  backoff // of adoptions, while the platform fails
	answers   uint64  // to probes
	nextSweep time.Duration
	nextSlide time.Duration
	// evictingUntil is in the future while an eviction waits.
	evictingUntil time.Duration
	// distrustUntil is in the future while a stray may hold what an operator has evicted.
	distrustUntil time.Duration
	// evictedAt is when a stripe last had to make room for another.
	evictedAt time.Duration
	nextUnpin time.Duration

	repairsHeld bool
	backlog     backlog
	budget      budget
	calls       lastSecond
	counters    Counters
}

// Handoff is what an owner leaves for the next one. The rest is rebuilt from the
// instances' inventories.
type Handoff struct {
	Instances []Known
	// Idle is roughly how long the shard has gone unused, so that a change of
	// owner does not restart the window.
	Idle time.Duration
	// Evicted says that a copy which is not among Instances may hold stripes that an operator has evicted.
	Evicted bool `json:",omitempty" cbor:",omitempty"`
	// Complete says that no other copy can hold chunks. A saved handoff may be behind, and so never says it.
	Complete bool `json:"-"`
	// Pins are saved apart, since they are many and change seldom. Pool.Handoff leaves them out.
	Pins []Pin `json:"-" cbor:"-"`
}

// Merge adds the instances of other that are in slots which l knows nothing of.
func (l Handoff) Merge(other Handoff) Handoff {
	l.Instances = slices.Clone(l.Instances)
	l.Complete = false
	l.Evicted = l.Evicted || other.Evicted
	for _, known := range other.Instances {
		if !slices.ContainsFunc(l.Instances, func(k Known) bool { return k.Index == known.Index }) {
			l.Instances = append(l.Instances, known)
		}
	}
	return l
}

// Known is an instance that an owner recognised.
type Known struct {
	Index    int
	Boot     wire.Boot
	Capacity int64
}

// New starts the pool of a shard claimed at term, whose Seq is ignored.
func New(cfg Config, term wire.Generation, handoff Handoff, seed uint64) *Pool {
	p := &Pool{
		cfg:          cfg,
		term:         wire.Generation{Epoch: term.Epoch, Term: term.Term},
		rng:          rand.New(rand.NewPCG(seed, uint64(cfg.Shard))),
		slots:        make([]slot, cfg.Slots),
		stripes:      map[stripe.ID]*entry{},
		inheritedUse: -handoff.Idle,
		demand:       demand{lastUse: -handoff.Idle},
		nextSlide:    cfg.Span,
		budget:       newBudget(cfg),
	}
	if !handoff.Complete {
		p.suspectStrays()
	}
	if handoff.Evicted {
		p.distrustUntil = cfg.Quarantine
	}
	for _, k := range handoff.Instances {
		if k.Index >= 0 && k.Index < cfg.Slots {
			p.inherit(k)
		}
	}
	for _, pin := range handoff.Pins {
		p.inheritPin(pin)
	}
	return p
}

// Handoff returns what a successor would need now.
func (p *Pool) Handoff() Handoff {
	l := Handoff{Complete: !p.mayHaveStrays(), Evicted: p.DistrustsStrays()}
	for in := range p.instances {
		if in.distrusted {
			l.Complete = false
			continue
		}
		l.Instances = append(l.Instances, Known{Index: in.id.Slot.Index(), Boot: in.id.Boot, Capacity: in.capacity})
	}
	if len(l.Instances) > 0 {
		l.Idle = min(p.now-p.demand.lastUse, p.cfg.Window).Truncate(p.cfg.Span)
	}
	return l
}

// Tick lets time pass. Call it several times a second.
func (p *Pool) Tick(now time.Duration) {
	p.now = now
	if p.deposed {
		return
	}
	p.abandonPuts()
	p.unpin()
	p.expire()
	p.age()
	p.resize()
	p.probeDue()
	p.backlog.wake(p)
	p.recover()
}

// Actions returns the work decided on since it was last called. The actions are
// independent of each other, and each must be answered by one call of Done.
func (p *Pool) Actions() []Action {
	actions := p.actions
	p.actions = nil
	return actions
}

// Done reports how an action ended.
func (p *Pool) Done(now time.Duration, a Action, r Result) {
	p.now = now
	switch a.Kind {
	case Adopt:
		p.adopted(a, r)
	case Dismiss:
		p.slots[a.Instance.Slot.Index()].busy = false
	case Probe, Audit:
		p.checked(a, r)
	case Fill:
		p.filled(a, r)
	case Restore:
		p.restored(a, r)
	}
	p.recover()
}

// Deposed reports that an instance has seen a later generation than this pool's.
// The pool then starts nothing until Confirm.
func (p *Pool) Deposed() bool { return p.deposed }

// Confirm says that the claim on the shard still stood, in a check that began at the time asked. A later
// generation that an adoption had met by then is no successor's. Its copy is dismissed, and comes back with none.
func (p *Pool) Confirm(asked time.Duration) {
	p.deposed = false
	for i := range p.slots {
		s := &p.slots[i]
		switch {
		case s.foreign == wire.Generation{}:
		case s.foreignAt > asked:
			p.deposed = true
		case p.now < s.spareForeignUntil:
			s.foreign = wire.Generation{}
		default:
			p.dismiss(wire.NewSlot(p.cfg.Shard, i), s.foreign)
			s.foreign = wire.Generation{}
			s.spareForeignUntil = p.now + p.cfg.Quarantine
			s.retry = backoff{}
		}
	}
}

func (p *Pool) do(a Action) {
	p.noteCalls(1)
	p.actions = append(p.actions, a)
}

func (p *Pool) nextGeneration() wire.Generation {
	p.term.Seq++
	return p.term
}

// jitter returns between half of d and d, so that instances do not fall in step.
func (p *Pool) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(p.rng.Int64N(int64(d/2)+1))
}

// backoff spaces out attempts at something that keeps failing.
type backoff struct {
	failures uint8
	until    time.Duration
}

func (b *backoff) fail(now, first, longest time.Duration) {
	b.until = now + min(first<<b.failures, longest)
	b.failures = min(b.failures+1, 16)
}

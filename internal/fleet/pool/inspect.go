package pool

import (
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// pinQuota is the part of a shard's memory, at its cap, that can be pinned.
const pinQuota = 0.5

// Counters count events since the pool was made.
type Counters struct {
	Hits, Misses               int64 // lookups
	Unplaced, Evicted, Expired int64 // stripes
	Adopted, Lost, Corrupt     int64 // instances
	Promoted, Released         int64 // instances, at the end of the window
	Filled                     int64 // chunks rebuilt by instances
	Restored                   int64 // stripes rebuilt by a gateway
	Throttled                  int64 // rebuilds that met SlowDown
}

// Snapshot describes a shard at one moment.
type Snapshot struct {
	Shard     int
	Slots     int
	Starting  int // adoptions under way
	Instances []InstanceState

	Stripes     int   // readable from memory
	ObjectBytes int64 // of those stripes
	Bytes       int64 // of all chunks, parity included
	Capacity    int64
	PinnedBytes int64

	Degraded int // stripes worth repairing that are below full redundancy
	Backlog  int // stripes waiting for recovery, and rebuilds under way

	PlatformDown bool
	Counters     Counters
}

// InstanceState describes one instance.
type InstanceState struct {
	Instance wire.Instance
	// State is ready, suspect, unreachable, inherited or retiring.
	State string
	// Group is its age in spans: 0 takes new data.
	Group           int
	Bytes, Capacity int64
}

// Snapshot takes time in proportion to the number of stripes.
func (p *Pool) Snapshot(now time.Duration) Snapshot {
	p.now = now
	b := &p.backlog
	s := Snapshot{
		Shard: p.cfg.Shard, Slots: p.cfg.Slots, PinnedBytes: p.pinned,
		Backlog:      b.queued + len(b.deferred) + b.fills + b.restores,
		PlatformDown: p.platform.failures > 0, Counters: p.counters,
	}
	for i := range p.slots {
		if p.slots[i].busy {
			s.Starting++
		}
	}
	for in := range p.instances {
		s.Instances = append(s.Instances, InstanceState{in.id, in.state(), p.group(in), in.used, in.capacity})
		s.Bytes += in.used
		s.Capacity += in.capacity
	}
	for e := range p.resident {
		stored := e.stored()
		if e.queue != forgotten && stored >= int(e.stripe.Data) {
			s.Stripes++
			s.ObjectBytes += int64(e.stripe.Size)
		}
		// A first put that is under way is no loss of redundancy.
		writing := stored == 0 && len(e.copies) > 0
		if stored < p.cfg.columns(e.stripe) && !writing && p.worthRepair(e) {
			s.Degraded++
		}
	}
	return s
}

func (in *instance) state() string {
	switch {
	case in.health == suspected:
		return "suspect"
	case in.health == unreachable:
		return "unreachable"
	case in.inherited:
		return "inherited"
	case in.retiring:
		return "retiring"
	}
	return "ready"
}

func (p *Pool) group(in *instance) int {
	oldest := int(p.cfg.Window / p.cfg.Span)
	switch {
	case in.young:
		return 0
	case in.retiring:
		return oldest
	}
	return min(oldest, 1+int((p.now-(in.reviewAt-p.cfg.Window))/p.cfg.Span))
}

// StripeState describes one stripe.
type StripeState struct {
	Holders []fleet.Holder // every stored copy
	// Columns counts the distinct columns stored, and Full those at full redundancy.
	Columns, Full int
	PinnedFor     time.Duration
	// PinUnsaved is for the pool's owner to set, while its successor would not know of the pin yet.
	PinUnsaved bool
}

// Stat describes a stripe without counting as a use of it.
func (p *Pool) Stat(now time.Duration, s stripe.Stripe) StripeState {
	state := StripeState{Full: p.cfg.columns(s)}
	e := p.stripes[s.ID]
	if e == nil || e.queue == ghosts {
		return state
	}
	state.Columns = min(e.stored(), state.Full)
	if e.queue == pins {
		state.PinnedFor = max(0, e.pinnedUntil-now)
	}
	for _, c := range e.copies {
		if c.stored {
			state.Holders = append(state.Holders, fleet.Holder{Column: c.column, Instance: c.on.id})
		}
	}
	return state
}

// Pin has a stripe brought into memory and, for d, kept there whatever the
// pressure. With d zero it is only brought in, or unpinned. Pin reports false, and
// changes nothing, if the quota does not allow it.
func (p *Pool) Pin(now time.Duration, s stripe.Stripe, d time.Duration) bool {
	p.now = now
	e := p.stripes[s.ID]
	if d > 0 && (e == nil || e.queue != pins) && !p.mayPin(s) || p.cfg.Slots < int(s.Data) {
		return false
	}
	if e == nil {
		e = p.newEntry(s)
	}
	p.pinCalls++
	e.fromInventory = false
	e.pinnedUntil = now + d
	e.repair.retry = backoff{}
	if d > 0 {
		p.use(e, pins)
		p.nextUnpin = min(p.nextUnpin, e.pinnedUntil)
	} else {
		p.use(e, e.protectedQueue())
	}
	p.want(int64(s.Size))
	p.resize()
	p.repairAfter(e, 0)
	p.recover()
	return true
}

func (p *Pool) mayPin(s stripe.Stripe) bool {
	return float64(p.pinned+p.weight(s)) <= pinQuota*float64(p.cfg.Slots)*float64(p.cfg.Capacity)
}

// Pin is a stripe that is to stay in memory for a while yet.
type Pin struct {
	Stripe stripe.Stripe
	For    time.Duration
}

// PinsVersion changes whenever a pin is made, altered or ended.
func (p *Pool) PinsVersion() [2]int { return [2]int{p.pinCalls, p.queues[pins].len} }

// Pins lists up to most pins, those used last first.
func (p *Pool) Pins(now time.Duration, most int) (all []Pin) {
	for e := p.queues[pins].newest; e != nil && len(all) < most; e = e.older {
		all = append(all, Pin{e.stripe, e.pinnedUntil - now})
	}
	return all
}

func (p *Pool) inheritPin(pin Pin) {
	s := pin.Stripe
	if pin.For <= 0 || !s.Valid() || p.stripes[s.ID] != nil || !p.mayPin(s) || p.cfg.Slots < int(s.Data) {
		return
	}
	e := p.newEntry(s)
	e.pinnedUntil = pin.For
	p.use(e, pins)
	p.repairAfter(e, inheritFor)
}

// unpin returns to the window the stripes whose pins have run out.
func (p *Pool) unpin() {
	if p.now < p.nextUnpin {
		return
	}
	p.nextUnpin = p.now + time.Hour
	for e := p.queues[pins].newest; e != nil; {
		older := e.older
		switch {
		case p.now < e.pinnedUntil:
			p.nextUnpin = min(p.nextUnpin, e.pinnedUntil)
		case p.now-e.lastUse >= p.cfg.Window:
			p.remove(e)
		default:
			p.use(e, e.protectedQueue())
		}
		e = older
	}
}

package pool

// A duplicate takes half of its slot's invocations, so each wake of the real instance
// needs two on average. It cannot be removed: a copy that exits is reset, and every call
// that lands on it keeps it warm. Left alone, duplicates would pile up in any slot that
// stays in use.
//
// The one cure is to stop calling the function until the platform has reclaimed both
// copies. So the instance retires as an old one does, its chunks are rebuilt elsewhere,
// and the slot rests for Config.Quarantine. A duplicated instance still works, so only a
// few slots are given up at a time, and the others serve on until it is their turn.

// One slot in restingShare may be out of use in this way. At the platform's rate of 2 %
// an hour, one in 200 is. See journal/platform-as-documented.md.
const restingShare = 16

// evacuate starts to empty an instance that has a duplicate, if the shard can spare its slot.
func (p *Pool) evacuate(in *instance) {
	if in.duplicated {
		return
	}
	resting := 1
	for i := range p.slots {
		s := &p.slots[i]
		if p.now < s.restUntil || s.instance != nil && s.instance.duplicated {
			resting++
		}
	}
	needed := max(p.cfg.Floor, p.cfg.Data+p.cfg.Parity)
	if resting > p.cfg.Slots/restingShare || p.cfg.Slots-resting < needed {
		return
	}
	in.duplicated = true
	in.young = false
	p.retire(in)
}

// rest releases an instance that has a duplicate, and keeps all calls from its slot.
func (p *Pool) rest(in *instance) {
	s := p.slotOf(in)
	s.retry.fail(p.now, p.cfg.Quarantine, p.cfg.Quarantine)
	s.restUntil = s.retry.until
	p.release(in)
}

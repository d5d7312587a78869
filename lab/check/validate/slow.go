package validate

import (
	"fmt"
	"slices"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

const (
	// passByLimit is the time after which nobody behind an agent may wait for a slow node.
	passByLimit = 10 * time.Second
	// calmBefore is the stretch before the fault with which those waits are compared.
	calmBefore = 8 * time.Second
	// calmSlack is for a calm so quick that twice its p99 is noise. A slow node stops for 450 ms at a time.
	calmSlack = 100 * time.Millisecond
	// fewestForP99 is the fewest requests of which a p99 is taken.
	fewestForP99 = 100
)

// checkPassedBy holds that nobody behind an agent waits for a slow node. A client cannot see whom it
// waited for, so the p99 of the stalls must be within twice the calm one, for reads and for writes.
func (v *Verdict) checkPassedBy(h *history.History) {
	for i, f := range h.Faults {
		calm, late := span{f.Asked - calmBefore, f.Asked}, span{f.Began + passByLimit, f.Undoing}
		overlaps := func(other history.Fault) bool { return other.Asked <= late.to && other.Undone >= calm.from }
		if f.Action != labapi.Slow || slices.ContainsFunc(h.Faults[:i], overlaps) || slices.ContainsFunc(h.Faults[i+1:], overlaps) {
			continue
		}
		for _, kind := range []string{"reads", "writes"} {
			judged := func(op *history.Op) bool {
				return op.Agent && op.Kind.Reads() == (kind == "reads") && !slices.Contains(f.Victims, op.Endpoint())
			}
			// A request that began in the calm but met the fault belongs to neither.
			usual, enough := p99OfStalls(h.Ops, func(op *history.Op) bool { return judged(op) && op.Call >= calm.from && op.Return <= calm.to })
			if !enough {
				continue
			}
			// However few they are: clients that wait send few.
			now, _ := p99OfStalls(h.Ops, func(op *history.Op) bool { return judged(op) && op.Call >= late.from && op.Call <= late.to })
			if now > max(2*usual, usual+calmSlack) {
				v.add(RulePassedBy, late.from, fmt.Sprintf("under %s the p99 of %s' stalls is %d ms, against %d in the calm",
					f.Episode, kind, now.Milliseconds(), usual.Milliseconds()))
			}
		}
	}
}

func p99OfStalls(ops []history.Op, counts func(*history.Op) bool) (p99 time.Duration, enough bool) {
	var stalls []time.Duration
	for i := range ops {
		if counts(&ops[i]) {
			stalls = append(stalls, ops[i].Stall)
		}
	}
	if len(stalls) == 0 {
		return 0, false
	}
	slices.Sort(stalls)
	return stalls[(len(stalls)-1)*99/100], len(stalls) >= fewestForP99
}

package validate

import (
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

const (
	// agentMemory is the default limit, in bytes.
	agentMemory = 256e6
	// agentRefusalLimit is the time of docs/guide/agent.md in which a write gets its 503 if its gateway is silent.
	agentRefusalLimit = 4 * time.Second
	// largestRepeated is the longest body that an agent must be able to send again.
	largestRepeated = 64e6
)

// addForAgents notes what a gateway's fault may do to requests through agents.
//
// They may give the victim a write until they have had their time to notice the fault, and again
// until it serves. In between, and for a gateway that drains, a write through an agent has no excuse.
func (w *activeFaults) addForAgents(f history.Fault, served history.Time) {
	if len(f.Victims) > 1 {
		w.gatewayOutage = w.gatewayOutage.with(f.Asked, served)
	}
	if f.Action == labapi.Drain {
		return
	}
	for _, name := range f.Victims {
		notice := stallLimit
		if f.Action == labapi.CutBucket || f.Action == labapi.Refused {
			notice = divertLimit
			w.withoutBucket[name] = w.withoutBucket[name].with(f.Asked, f.Undone)
		}
		w.writeAtRisk[name] = w.writeAtRisk[name].with(f.Asked, f.Began+notice).with(f.Undoing, served)
	}
}

// excusesWrite reports whether an agent answered 503 to a write that it need not repeat, and named a faulty gateway as the one that had it.
func (w *activeFaults) excusesWrite(op *history.Op) bool {
	return op.Agent && refused(op) && w.writeAtRisk[op.Via].touch(op) && !w.mustRepeat(op)
}

// mustRepeat reports whether an agent owes its client a second try on another gateway.
func (w *activeFaults) mustRepeat(op *history.Op) bool {
	if op.Kind.Reads() {
		return op.Kind != history.AssumeRole
	}
	// A slow bucket fills the agent's buffer. A gateway that has lost only the bucket has its own row of the table.
	return !op.Linked() && op.Bytes <= largestRepeated && !w.throttled.touch(op) && !w.withoutBucket[op.Via].touch(op)
}

// refusedLate reports whether an excused write waited too long for its 503. The limit counts from the fault, if the
// write is older: an agent cannot give up on a gateway that is still sound. The wait before that may add one stall.
func (w *activeFaults) refusedLate(op *history.Op) bool {
	fault, _ := w.struck[op.Via].first(op.Call, op.Return)
	sinceFault := min(op.Stall, op.Return-fault.from)
	limit := w.limitOfExcuse(op)
	return sinceFault > limit || op.Stall > stallLimit+limit
}

// limitOfExcuse is how long such a write may wait for its 503.
func (w *activeFaults) limitOfExcuse(op *history.Op) time.Duration {
	if w.withoutBucket[op.Via].touch(op) {
		return refusalLimit
	}
	return agentRefusalLimit
}

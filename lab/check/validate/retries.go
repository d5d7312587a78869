package validate

import (
	"fmt"
	"slices"

	"mayfly/lab/check/history"
	"mayfly/lab/check/model"
)

// Retries counts the calls that succeeded only after a failed request, and those that were sent instead of one.
type Retries struct{ ThroughAgents, Direct, Instead, Late int }

func (r Retries) String() string {
	return fmt.Sprintf("%d calls were repeated through agents, and %d directly; %d followed a different write that had failed; %d had an attempt held by a proxy",
		r.ThroughAgents, r.Direct, r.Instead, r.Late)
}

// checkCalls judges the keys of the clients that retry by what their callers saw. As requests, a
// failed write may land at any time. But once the caller has seen a later write succeed, whether
// the same or a different one, the failed write may no longer take effect.
func (v *Verdict) checkCalls(h *history.History) {
	calls := asCalled(h.Ops)
	for _, call := range calls {
		if call.Instead && call.Outcome == history.Done {
			v.Retries.Instead++
		}
		if call.Late && call.Outcome == history.Done {
			v.Retries.Late++
		}
		switch {
		case call.Try < 2 || call.Outcome != history.Done:
		case call.Agent:
			v.Retries.ThroughAgents++
		default:
			v.Retries.Direct++
		}
	}
	anomalies, _ := model.Check(calls)
	for _, anomaly := range anomalies {
		v.breach(RuleNotUndone, anomaly.Stuck, "is not what the calls on "+anomaly.Key+" left")
	}
	v.Anomalies = append(v.Anomalies, anomalies...)
}

// asCalled returns all that happened to those keys, without the failed writes that a successful one
// followed. A key has one writer, so its writes are in order, and it is read only after the last.
func asCalled(ops []history.Op) (calls []history.Op) {
	retried, settled := map[string]bool{}, map[string]bool{}
	for _, op := range ops {
		retried[op.Key] = retried[op.Key] || op.Try > 0
	}
	for _, op := range slices.Backward(ops) {
		if op.Try > 0 && op.Outcome == history.Done {
			settled[op.Key] = true
		}
		if retried[op.Key] && (op.Outcome.Succeeded() || !settled[op.Key]) {
			calls = append(calls, op)
		}
	}
	slices.Reverse(calls)
	return calls
}

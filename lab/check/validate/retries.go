package validate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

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

// Quits counts, by their kinds, the writes that a quitter sent in vain before another of their key succeeded.
type Quits map[string]int

func countQuits(ops []history.Op) Quits {
	quits, failed := Quits{}, map[string]bool{}
	for _, op := range ops {
		_, name, quitting := strings.Cut(op.Key, history.Quitting)
		if !quitting || op.Try == 0 {
			continue
		}
		kind, _, _ := strings.Cut(name, "-")
		if op.Linked() {
			kind = history.LinkedPrefix + kind
		}
		if op.Outcome == history.Failed {
			failed[op.Key] = true
		} else if op.Outcome.Succeeded() && failed[op.Key] {
			quits[kind]++
			delete(failed, op.Key)
		}
	}
	return quits
}

// asCalled returns all that happened to those keys, without the failed writes that a successful one
// followed. A key has one writer, so its writes are in order, and it is read only after the last.
func asCalled(ops []history.Op) (calls []history.Op) {
	retried, settled := map[string]bool{}, map[string]bool{}
	for _, op := range ops {
		if op.Try > 0 {
			retried[op.Key] = true
			retried[cmp.Or(op.Upload, op.Key)] = true
		}
	}
	for _, op := range slices.Backward(ops) {
		if op.Try > 0 && op.Outcome == history.Done {
			settled[op.Key] = true
		}
		// A refusal may rest on a failed write, and so is left out with it.
		if retried[op.Key] && (op.Outcome == history.Done || op.Kind.Reads() || !settled[op.Key]) {
			calls = append(calls, op)
		}
	}
	slices.Reverse(calls)
	return calls
}

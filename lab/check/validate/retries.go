package validate

import (
	"fmt"

	"mayfly/lab/check/history"
	"mayfly/lab/check/model"
)

// Retries counts the calls that succeeded only after a failed request.
type Retries struct{ ThroughAgents, Direct int }

func (r Retries) String() string {
	return fmt.Sprintf("%d calls were repeated through agents, and %d directly", r.ThroughAgents, r.Direct)
}

// checkCalls judges the keys of the clients that retry by what their callers saw. As requests, a
// failed write may land at any time. But a caller saw one call that succeeded, and nothing
// of that call may take effect after it has returned.
func (v *Verdict) checkCalls(h *history.History) {
	calls := asCalled(h.Ops)
	for _, call := range calls {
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

// asCalled returns all that happened to those keys, with the tries of each call joined into one
// operation. A key has one writer, so its tries are in order.
func asCalled(ops []history.Op) (calls []history.Op) {
	latest := map[string]int{} // each key's last write, in calls
	for _, op := range ops {
		at, retried := latest[op.Key]
		switch {
		case op.Try > 1:
			op.Call = calls[at].Call
			if op.Outcome == history.Unsent {
				op.Outcome = calls[at].Outcome // an earlier try may have been sent
			}
			calls[at] = op
		case op.Try == 1:
			latest[op.Key] = len(calls)
			calls = append(calls, op)
		case retried:
			calls = append(calls, op)
		}
	}
	return calls
}

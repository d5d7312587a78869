package validate

// This file says what agents that answer parts early may do. Every other rule holds for them as it stands.

import (
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

// earlyLimit is for how long into an outage of the bucket a part may still be answered early.
const earlyLimit = 5 * time.Second

// diedWithTheirAgent returns the requests that found a part missing, if the agent that had answered one of the upload's
// parts early was killed in between. No other fault may lose such a part. An agent that was killed since the upload began also refuses to list it.
func diedWithTheirAgent(h *history.History) map[*history.Op]bool {
	deaths := map[string]spans{}
	for _, f := range h.Faults {
		if f.Role == labapi.RoleAgent && f.Action == labapi.Kill {
			for _, name := range f.Victims {
				deaths[name] = deaths[name].with(f.Asked, f.Began)
			}
		}
	}
	excused := map[*history.Op]bool{}
	begun, firstEarly := map[int]*history.Op{}, map[int]*history.Op{} // a client has one upload at a time
	for i := range h.Ops {
		op := &h.Ops[i]
		since := firstEarly[op.Client]
		if op.Kind == history.Get {
			since = begun[op.Client]
		}
		switch {
		case op.Kind == history.Begin:
			begun[op.Client] = op
			delete(firstEarly, op.Client)
		case since == nil && op.Early:
			firstEarly[op.Client] = op
		case since != nil && op.Code == history.InvalidPart:
			_, excused[op] = deaths[since.Endpoint()].first(since.Call, op.Return)
		}
	}
	return excused
}

// earlyInTime reports whether a part was answered early before its agent had to know of an outage of the bucket.
func (w *activeFaults) earlyInTime(op *history.Op) bool {
	outage, _ := w.noBucket.first(op.Call, op.Return)
	return op.Early && op.Return-outage.from <= earlyLimit
}

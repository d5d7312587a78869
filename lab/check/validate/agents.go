package validate

import (
	"net/http"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

// agentMemory is the default limit, in bytes.
const agentMemory = 256e6

// addForAgents notes what a gateway's fault may do to requests through agents.
//
// Nobody outside can tell which gateway had a write. So it may have been the victim
// until the agents have had their time to notice the fault, and again while the
// victim recovers. In between, a write through an agent has no excuse.
func (w *activeFaults) addForAgents(f history.Fault) {
	recovered := f.Undone + recoveryLimit
	if len(f.Victims) > 1 {
		w.gatewayOutage = w.gatewayOutage.with(f.Asked, recovered)
	}
	notice := stallLimit
	if f.Action == labapi.CutBucket {
		notice = divertLimit
	}
	w.writeAtRisk = w.writeAtRisk.with(f.Asked, f.Began+notice).with(f.Undoing, recovered)
}

// excusesWrite reports whether an agent answered 503 to a write that a faulty gateway may have had.
func (w *activeFaults) excusesWrite(op *history.Op) bool {
	sentOnce := !op.Kind.Reads() || op.Kind == history.AssumeRole
	return op.Agent && sentOnce && op.Status == http.StatusServiceUnavailable && w.writeAtRisk.touch(op)
}

package validate

import (
	"fmt"
	"net/http"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

// unwritten is how old a line may be that a killed gateway has not written. The guide says a tenth of a
// second, but that is when a write begins. On full cores, nothing is held to less than a stall.
const unwritten = stallLimit

// checkAccessLog looks for every whole answer that a gateway gave before the finale.
func (v *Verdict) checkAccessLog(h *history.History) {
	if h.Logged == nil {
		return
	}
	lost := linesLost(h.Faults)
	for i := range h.Ops {
		op := &h.Ops[i]
		refusedInBody := keptAlive(op) && refused(op)
		if op.Early {
			continue // the log has how its try ended, which was after the answer
		}
		if op.Bypass || op.RequestID == "" || !op.Outcome.Succeeded() && !refusedInBody {
			continue
		}
		answered := op.Status
		switch { // the log has the status of an error that came in the body of a 200
		case refusedInBody:
			answered = http.StatusServiceUnavailable
		case keptAlive(op) && op.Outcome == history.Absent:
			answered = http.StatusNotFound
		case keptAlive(op) && op.Code == "PreconditionFailed":
			answered = http.StatusPreconditionFailed
		}
		status, found := h.Logged[op.RequestID]
		// Nothing says which gateway an agent's answer came from.
		excused := lost[op.Endpoint()].touch(op) || op.Agent && lost[""].touch(op)
		switch {
		case found && status != answered:
			v.breach(RuleLogged, op, fmt.Sprintf("answered %d, and logged as %d", answered, status))
		case found:
			v.Logged++
		case !excused:
			v.breach(RuleLogged, op, "no line has the id "+op.RequestID)
		}
	}
}

// linesLost returns when each gateway may have lost lines, and under "" when any may.
func linesLost(faults []history.Fault) map[string]spans {
	lost := map[string]spans{}
	paused := map[string]history.Fault{}
	for _, f := range faults {
		for _, name := range f.Victims {
			if f.Action == labapi.Pause {
				paused[name] = f
			}
			if f.Role != labapi.RoleGateway || keepsData(f) {
				continue
			}
			from, to := f.Asked, f.Began
			if pause := paused[name]; pause.Undone+time.Second > from {
				from = pause.Asked
			}
			if f.Episode == history.Finale {
				to = f.Undone + time.Hour // the logs of the restarted cluster are not read
			}
			lost[name] = lost[name].with(from-unwritten, to)
			lost[""] = lost[""].with(from-unwritten, to)
		}
	}
	return lost
}

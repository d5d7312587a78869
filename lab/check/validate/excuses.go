package validate

import (
	"net/http"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

// agentRefusalLimit is the time of docs/guide/agent.md in which a write gets its 503 if its gateway is silent.
const agentRefusalLimit = 4 * time.Second

// checkExcuses looks again at the failures that the table excuses for the fault of a gateway or an agent.
// The table allows the contract's whole time to recover. Here the excuse ends once every gateway has served.
func (v *Verdict) checkExcuses(h *history.History) {
	faults := newActiveFaults(h.Faults)
	ailing, silent := untilServed(h)
	for i := range h.Ops {
		op := &h.Ops[i]
		if !failed(op) || op.Outcome == history.Denied {
			continue
		}
		row := faults.row(op)
		viaAgent := row == BehindAgent && faults.excusesWrite(op)
		brokeOff := op.Status == 0 || op.Outcome == history.Broken
		switch {
		case row != Victim && !viaAgent:
		case op.Status != http.StatusServiceUnavailable && !brokeOff:
			v.breach(RuleExcuse, op, "neither 503 nor a broken connection")
		case faults.catalogOutage.touch(op), faults.bucketOutage.touch(op), faults.throttled.touch(op):
		case !ailing.touch(op):
			v.breach(RuleExcuse, op, "every gateway had served again")
		case viaAgent && op.Stall > agentRefusalLimit && silent.touch(op):
			v.breach(RuleExcuse, op, "the agent took too long to give up")
		}
	}
}

// untilServed returns the times from each fault of a gateway or an agent until all were seen to
// serve again, and the times in which a gateway was paused or cut off.
func untilServed(h *history.History) (ailing, silent spans) {
	for _, f := range h.Faults {
		if f.Role != labapi.RoleGateway && f.Role != labapi.RoleAgent {
			continue
		}
		served := f.Undone + recoveryLimit
		for _, phase := range h.Phases {
			if phase.Kind == history.Recovery && phase.From >= f.Undone {
				served = min(served, phase.To)
			}
		}
		ailing = ailing.with(f.Asked, served)
		if f.Action == labapi.Pause || f.Action == labapi.Cut {
			silent = silent.with(f.Asked, f.Undone)
		}
	}
	return ailing, silent
}

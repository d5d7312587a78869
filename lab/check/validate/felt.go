package validate

import (
	"maps"
	"slices"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

// unfelt names the kinds of fault that must stop requests, and of which none was seen to.
func unfelt(h *history.History, demanded []string) []string {
	felt := map[string]bool{}
	for _, f := range h.Faults {
		name := f.Name()
		if f.Episode == history.Finale || felt[name] || !mustBeFelt(f, slices.Contains(demanded, name)) {
			continue
		}
		felt[name] = slices.ContainsFunc(h.Ops, func(op history.Op) bool { return needsVictim(&op, f) && wasStopped(&op, f) })
	}
	maps.DeleteFunc(felt, func(_ string, wasFelt bool) bool { return wasFelt })
	return slices.Sorted(maps.Keys(felt))
}

// mustBeFelt is true of the longer and graver faults in any run, and of the others if the run must play them.
func mustBeFelt(f history.Fault, demanded bool) bool {
	switch f.Role {
	case labapi.RoleAgent:
		return f.Action != labapi.Slow
	case labapi.RoleGateway:
		return demanded || slices.Contains([]labapi.Action{labapi.Kill, labapi.Drain, labapi.CutClients, labapi.CutIn, labapi.CutOut}, f.Action)
	case labapi.RoleCatalog:
		return demanded && f.Action != labapi.WrongBucket // which is only ever played on one member
	case labapi.RoleBacking:
		return f.Action == labapi.Cut || demanded && (f.Action == labapi.Kill || f.Action == labapi.Pause)
	}
	return false
}

func needsVictim(op *history.Op, f history.Fault) bool {
	switch {
	case op.Bypass, op.Linked() != f.LinkedOnly: // a linked request may also fail for a lock, or an overwrite
		return false
	case f.Role == labapi.RoleCatalog:
		return len(f.Victims) > 1
	case f.Role == labapi.RoleBacking:
		return !op.Kind.Reads()
	}
	return slices.Contains(f.Victims, op.Endpoint())
}

// wasStopped does not count a stall that ended before the fault did, since a busy machine has those too.
func wasStopped(op *history.Op, f history.Fault) bool {
	if op.Call > f.Undone || op.Return < f.Asked || op.GaveUp {
		return false
	}
	mustFail := f.Name() == "gateway kill" || f.Name() == "backing cut"
	outwaited := op.Stall >= time.Second && op.Return >= f.Undoing
	return !op.Outcome.Succeeded() || outwaited && !mustFail
}

// struckDownloads counts the long reads whose bodies were under way when a gateway's fault began. Each
// has blocks on their way from every gateway, if it goes through an agent and the links are slow.
func struckDownloads(h *history.History) (count int) {
	for i := range h.Ops {
		op := &h.Ops[i]
		if op.Kind != history.Get || op.Key != history.StreamKey {
			continue
		}
		if slices.ContainsFunc(h.Faults, func(f history.Fault) bool {
			return f.Role == labapi.RoleGateway && f.Episode != history.Finale && op.Answer < f.Asked && f.Began < op.Return
		}) {
			count++
		}
	}
	return count
}

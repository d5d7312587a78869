package validate

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

// The times of the table "What holds, and how soon".
const (
	stallLimit    = 3 * time.Second
	refusalLimit  = 10 * time.Second
	divertLimit   = 10 * time.Second // for agents' writes to avoid a gateway that has lost only the bucket
	recoveryLimit = 20 * time.Second
	rewarmLimit   = 20 * time.Second
	lockLimit     = 60 * time.Second // for a linked key, after a write of unknown fate or a rebuild
	hangLimit     = 30 * time.Second
)

// These are from the guides.
const (
	keepAliveTime = 10 * time.Second // after which a long copy is answered 200
	changeTime    = 20 * time.Second // for which a linked bucket that answers others may leave a change unanswered
)

// activeFaults says which rows of the table apply at each moment. What excuses the
// store is drawn as wide as the fault may have been; what accuses it, as narrow.
type activeFaults struct {
	memoryFault spans            // of instances or the scheduler
	nodeFault   spans            // of a gateway or a member, with the time to recover
	victim      map[string]spans // until it serves again
	struck      map[string]spans // as victim, until the undoing
	paused      map[string]spans
	throttled   spans
	slowNode    spans // or slow invocations
	slowClients spans
	conflicts   spans // the bucket answers some conditional writes with 409
	skewed      spans // a gateway's clock is so wrong that it refuses every signature
	misleading  spans // and until all serve again, a client may still sign by that clock
	// mostAhead is by how much such a clock was fast. nextAfterSkew has each client's next request after one that met it.
	mostAhead     time.Duration
	nextAfterSkew map[*history.Op]bool
	bucketFault   spans // of any kind that may leave a request unanswered, without the time to recover
	gap           spans // an entry of the log is lost with its copy, and not yet repaired or put back
	// With the time to recover: the catalog may lack a majority, or the bucket may fail, or the linked one.
	catalogOutage, bucketOutage, linkedOutage spans
	// rebuild is when a majority was lost together with some member's data, without the time to recover.
	rebuild spans
	// For certain.
	noMajority, noBucket, noLinked spans
	// As agents see it: several gateways fail at once, or one may have been given a write in vain, or has lost only the bucket.
	gatewayOutage              spans
	gatewayFault               spans // of any one, until the undoing
	writeAtRisk, withoutBucket map[string]spans
	// disturbed is when memory may have been lost, or kept from being refilled.
	disturbed spans
}

func newActiveFaults(h *history.History) *activeFaults {
	w := &activeFaults{
		victim: map[string]spans{}, struck: map[string]spans{}, paused: map[string]spans{},
		writeAtRisk: map[string]spans{}, withoutBucket: map[string]spans{},
	}
	var faults []history.Fault
	for _, f := range h.Faults {
		if f.Action == labapi.Slow {
			w.addSlow(f)
		} else if !excusesNothing(f) {
			faults = append(faults, f)
		}
	}
	for i, f := range faults {
		recovered := f.Undone + recoveryLimit
		switch f.Role {
		case labapi.RoleInstance, labapi.RoleHost, labapi.RoleScheduler:
			w.memoryFault = w.memoryFault.with(f.Asked, f.Undone)
		case labapi.RoleGateway:
			w.nodeFault = w.nodeFault.with(f.Asked, recovered)
			w.addVictims(f, servedAfter(h, f))
			w.gatewayFault = w.gatewayFault.with(f.Asked, f.Undone)
			w.addForAgents(f, servedAfter(h, f))
		case labapi.RoleAgent:
			w.addVictims(f, servedAfter(h, f))
		case labapi.RoleCatalog:
			w.nodeFault = w.nodeFault.with(f.Asked, recovered)
			for _, other := range faults[:i+1] {
				w.addMajority(h, f, other)
			}
		case labapi.RoleBacking:
			w.addBacking(f)
		case history.RoleClient:
			w.slowClients = w.slowClients.with(f.Asked, f.Undone)
		}
		if f.Role != labapi.RoleBacking && f.Role != labapi.RoleAgent {
			w.disturbed = w.disturbed.with(f.Asked, f.Undone)
		}
	}
	w.nextAfterSkew = nextAfter(w.skewed, h.Ops)
	return w
}

// addSlow makes no victim: a slow node must still answer every request.
func (w *activeFaults) addSlow(f history.Fault) {
	w.slowNode = w.slowNode.with(f.Asked, f.Undone)
	if f.Role != labapi.RoleAgent {
		w.disturbed = w.disturbed.with(f.Asked, f.Undone)
	}
}

// nextAfter returns the requests whose client's previous one touched a span.
func nextAfter(s spans, ops []history.Op) map[*history.Op]bool {
	next, touched := map[*history.Op]bool{}, map[int]bool{}
	for i := range ops {
		op := &ops[i]
		if touched[op.Client] {
			next[op] = true
		}
		touched[op.Client] = s.touch(op)
	}
	return next
}

// excusesNothing holds that no answer may depend on a hang-up, or on a clock for as long as signatures are accepted.
func excusesNothing(f history.Fault) bool {
	const mostSkew = 15 * 60
	return f.Action == labapi.LoseHangUps || f.Action == labapi.Skew && max(f.ByS, -f.ByS) < mostSkew
}

// servedAfter is when a fault stops being an excuse: once every gateway has served again, and after a member's
// fault every member too. If that was not seen, it is the end of the time to recover.
func servedAfter(h *history.History, f history.Fault) history.Time {
	endOf := func(kind history.PhaseKind) history.Time {
		end := f.Undone + recoveryLimit
		for _, phase := range h.Phases {
			if phase.Kind == kind && phase.From >= f.Undone {
				end = min(end, phase.To)
			}
		}
		return end
	}
	if f.Role == labapi.RoleCatalog {
		return max(endOf(history.Recovery), endOf(history.Rejoin))
	}
	return endOf(history.Recovery)
}

func (w *activeFaults) addVictims(f history.Fault, served history.Time) {
	for _, name := range f.Victims {
		w.victim[name] = w.victim[name].with(f.Asked, served)
		w.struck[name] = w.struck[name].with(f.Asked, f.Undone)
		if f.Action == labapi.Skew {
			w.skewed = w.skewed.with(f.Asked, f.Undone)
			w.misleading = w.misleading.with(f.Asked, served)
			w.mostAhead = max(w.mostAhead, time.Duration(f.ByS)*time.Second)
		}
		if f.Action == labapi.Pause {
			w.paused[name] = w.paused[name].with(f.Asked, f.Undone)
		}
	}
}

// addMajority notes if two faults, or one given twice, take two of the three
// members. A member counts as lost until it serves again.
func (w *activeFaults) addMajority(h *history.History, f, other history.Fault) {
	victims := slices.Concat(f.Victims, other.Victims)
	slices.Sort(victims)
	from := max(f.Asked, other.Asked)
	if other.Role != labapi.RoleCatalog || len(slices.Compact(victims)) < 2 {
		return
	}
	served, otherServed := servedAfter(h, f), servedAfter(h, other)
	if from > min(served, otherServed) {
		return
	}
	w.catalogOutage = w.catalogOutage.with(from, max(served, otherServed))
	w.noMajority = w.noMajority.with(max(f.Began, other.Began), min(f.Undoing, other.Undoing))
	if !keepsData(f) || !keepsData(other) {
		w.rebuild = w.rebuild.with(from, max(f.Undone, other.Undone))
	}
}

// keepsData is false for a member that is killed, since it empties its directory when it starts.
func keepsData(f history.Fault) bool {
	return !slices.Contains([]labapi.Action{labapi.Kill, labapi.Wipe, labapi.Rollback, labapi.WrongBucket}, f.Action)
}

// addBacking takes a bucket that fails some requests for one that is now and then unreachable.
func (w *activeFaults) addBacking(f history.Fault) {
	switch f.Action {
	case history.Lose:
		if slices.ContainsFunc(f.Victims, func(key string) bool { return strings.HasPrefix(key, "log-copies/") }) {
			w.gap = w.gap.with(f.Asked, min(f.Undone, f.Asked+recoveryLimit))
		}
		return // it excuses nothing else while there is a catalog
	case labapi.Throttle:
		w.throttled = w.throttled.with(f.Asked, f.Undone)
		w.bucketFault = w.bucketFault.with(f.Asked, f.Undone)
		return
	case labapi.Conflicts:
		w.conflicts = w.conflicts.with(f.Asked, f.Undone)
	case labapi.Kill, labapi.Pause, labapi.Cut:
		w.noLinked = w.noLinked.with(f.Began, f.Undoing)
		if !f.LinkedOnly {
			w.noBucket = w.noBucket.with(f.Began, f.Undoing)
		}
	}
	w.bucketFault = w.bucketFault.with(f.Asked, f.Undone)
	w.linkedOutage = w.linkedOutage.with(f.Asked, f.Undone+recoveryLimit)
	if !f.LinkedOnly {
		w.bucketOutage = w.bucketOutage.with(f.Asked, f.Undone+recoveryLimit)
	}
}

// misled reports whether a request was refused for a date that its SDK had taken from a gateway's wrong clock.
// The requests that show that a gateway serves put that SDK right, but a client with an expiring key has one of its own.
func (w *activeFaults) misled(op *history.Op) bool {
	forItsDate := op.Code == "RequestTimeTooSkewed" || op.Kind == history.Head // whose answer has no code
	mayBeMisled := w.misleading.touch(op) || op.Grant != nil && w.nextAfterSkew[op]
	return op.Misdated && op.Status == http.StatusForbidden && forItsDate && mayBeMisled
}

// metGap reports whether a write was refused while no rebuild would have reached its entry.
func (w *activeFaults) metGap(op *history.Op) bool {
	return refused(op) && op.Code == "ServiceUnavailable" && !op.Kind.Reads() && !op.Linked() && w.gap.touch(op)
}

// noBucketFor is when the bucket that has the request's key was certainly away.
func (w *activeFaults) noBucketFor(op *history.Op) spans {
	if op.Linked() {
		return w.noLinked
	}
	return w.noBucket
}

// Row is a row of the table: the weakest that applied while a request ran.
type Row string

// The rows, weakest first.
const (
	Victim      Row = "on the faulty gateway or agent"
	NoGateway   Row = "no gateway, through an agent"
	NoMajority  Row = "no catalog majority"
	NoBucket    Row = "bucket unreachable or failing"
	SlowBucket  Row = "bucket slow"
	SlowNode    Row = "a slow node, or slow invocations"
	OneNode     Row = "another gateway, or one member"
	BehindAgent Row = "one node, through an agent"
	MemoryFault Row = "instances or scheduler"
	SlowClients Row = "slow clients"
	NoFault     Row = "no fault"
)

// Rows lists them, strongest first.
func Rows() []Row {
	return []Row{NoFault, SlowClients, MemoryFault, BehindAgent, OneNode, SlowNode, SlowBucket, NoBucket, NoMajority, NoGateway, Victim}
}

func (w *activeFaults) row(op *history.Op) Row {
	switch {
	case w.victim[op.Endpoint()].touch(op):
		return Victim
	case op.Agent && w.gatewayOutage.touch(op):
		return NoGateway
	case w.catalogOutage.touch(op):
		return NoMajority
	case w.bucketOutage.touch(op), op.Linked() && w.linkedOutage.touch(op):
		return NoBucket
	case w.throttled.touch(op):
		return SlowBucket
	case w.slowNode.touch(op):
		return SlowNode
	case op.Agent && w.nodeFault.touch(op):
		return BehindAgent
	case w.nodeFault.touch(op):
		return OneNode
	case w.memoryFault.touch(op):
		return MemoryFault
	case w.slowClients.touch(op):
		return SlowClients
	}
	return NoFault
}

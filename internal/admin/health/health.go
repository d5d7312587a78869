// Package health decides what is wrong with a deployment, and says what to do about it.
//
// It is the only place that does. Each gateway passes it what it has observed, once a second,
// and `mayfly status`, the dashboard, the log, the metric behind the alerts and `mayfly doctor`
// all show the same list. It does no I/O and reads no clock, and no answer to a client
// depends on it. journal/health.md has the reasons for its thresholds.
package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// memberSilence outlasts an election, during which no member answers.
	memberSilence = 4 * time.Second
	// notReadyGrace lets a gateway start without being called a problem.
	notReadyGrace = 3 * time.Second
	// nearlyFull is the catalog's fullness at which there is still time to act.
	nearlyFull = 0.8
	// noticeableCrossing is the bytes a second between zones that cost $50 a month.
	noticeableCrossing = 1e6

	// A streak of failures is the deployment's fault, and not that of one instance or one storm,
	// once it has reached streakFunctions and gone on for streakLength. It is forgotten after
	// streakMemory without a failure, because a gateway that calls nothing cannot see a repair.
	streakFunctions = 3
	streakLength    = time.Second
	streakMemory    = time.Minute
)

// Observations are what one gateway knows at one moment.
type Observations struct {
	// NotReady is why /readyz fails, unless the gateway is draining, and NotReadyFor is how long it has.
	NotReady    string
	NotReadyFor time.Duration
	// SlowGateway is its own name, if it is far slower than the other gateways.
	SlowGateway string
	// BucketError is why it cannot use the bucket, and OthersHaveBucket whether another gateway can.
	BucketError      string
	OthersHaveBucket bool
	BucketVersioned  bool
	LifecycleRule    string // what a rule of the bucket would do to the store
	Catalog          Catalog
	Functions        Functions
	Zones            Zones
	UsersError       string // why it cannot use its users file
	LinkedTrouble    string // which linked buckets it cannot use, and why

	FailedRequests  int // in the last few seconds
	DegradedStripes int
	HistoryAtRisk   bool
	SweepHeld       int64 // segments
	WithoutBytes    int64 // objects
	// GarbageTrouble is why the collector keeps failing, or empty.
	GarbageTrouble string
	// GarbageAwaits names the silent gateways that may still be reading garbage.
	GarbageAwaits       []string
	GarbageAwaitsBackup bool
	// LifecyclePaused is set from a restore until the operator resumes the rules, of which there are PausedRules.
	LifecyclePaused bool
	PausedRules     int
}

// Catalog is the catalog as one gateway sees it.
type Catalog struct {
	// Silence is how long ago each member last answered, by its address.
	Silence map[string]time.Duration
	// Fullness is 1 when new objects are refused.
	Fullness      float64
	WithoutBucket []string // names of members
	Slow          []string // the same
	// Loss names a part of the checkpoint that the catalog serves without, or is empty.
	Loss string
	// MissingKeys counts those whose first writes a rebuild has cancelled, and FirstMissing names some, with their buckets.
	MissingKeys  int
	FirstMissing []string
}

// Silent returns the addresses of the members that do not answer, in order.
func (c Catalog) Silent() (addresses []string) {
	for address, silence := range c.Silence {
		if silence >= memberSilence {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

// Zones is what one gateway does for other zones. All is empty in a store without zones.
type Zones struct {
	All []string
	Own string
	// CrossingRate is the bytes a second that it moves for agents in other zones, and Foreign is one of those.
	CrossingRate float64
	Foreign      string
}

// CrossingCost is what so many bytes a second between zones cost, in dollars an hour at the list price.
func CrossingCost(rate float64) float64 { return rate * time.Hour.Seconds() * 0.02 / 1e9 }

// Functions is how one gateway's invocations have fared.
type Functions struct {
	MaxInstances int
	LinkAddress  string // what instances are told to dial
	// These are the invocations that found no such function, that the platform refused, in which
	// the function died, and after which the instance had no socket to the gateway.
	Missing, Refused, Crashed, Unlinked Streak
	// Slow are those that the platform took longer to deliver than a read of the bucket takes.
	Slow     Streak
	AtBudget bool
	Hosts    *Hosts // nil on Lambda
}

// Hosts are those of the gateway's zone that are connected to it.
type Hosts struct {
	Count int
	// Room is how many instances they can hold, and Needed how many a stripe takes.
	Room, Needed int
}

// Streak is a run of failures that no success has interrupted.
type Streak struct {
	Functions int           // how many different ones failed
	Length    time.Duration // from the first failure to the latest
	Age       time.Duration // since the latest
	Cause     string        // of the latest
}

func (f Functions) failing(s Streak) bool {
	widespread := s.Functions > 0 && s.Functions >= min(streakFunctions, f.MaxInstances)
	return widespread && s.Length >= streakLength && s.Age < streakMemory
}

// Problem is one thing that is wrong.
type Problem struct {
	Kind     Kind     `json:"kind"`
	Severity Severity `json:"severity"`
	What     string   `json:"what"`
	Fix      string   `json:"fix"`
	// Gateways names those that report it.
	Gateways []string `json:"gateways,omitempty"`
}

// list collects problems.
type list []Problem

func (l *list) addIf(found bool, kind Kind, format string, arguments ...any) {
	if found {
		severity, fix := kind.advice()
		*l = append(*l, Problem{Kind: kind, Severity: severity, What: fmt.Sprintf(format, arguments...), Fix: fix})
	}
}

// Judge returns the problems that one gateway's observations show, each kind once at most.
// A cause comes before its symptoms.
func Judge(o Observations) []Problem {
	var l list
	silent := o.Catalog.Silent()
	members := len(o.Catalog.Silence)
	noCatalog := members > 0 && len(silent) == members
	noBucket := o.BucketError != "" && !o.OthersHaveBucket
	full := o.Catalog.Fullness >= 1

	l.addIf(noBucket, BucketUnreachable, "The bucket cannot be used, so writes are refused: %s", o.BucketError)
	l.addIf(o.LifecycleRule != "", BucketExpires, "Writes are refused, because %s", o.LifecycleRule)
	l.addIf(noCatalog, CatalogUnreachable, "No catalog member answers for a majority, so all requests are refused")
	l.addIf(full, CatalogFull, "The catalog is full, so new objects are refused")
	l.addIf(o.NotReadyFor >= notReadyGrace && !noCatalog, GatewayNotReady, "A gateway is not ready: %s", o.NotReady)
	l.addIf(o.Catalog.Loss != "", CatalogDamaged, "Some keys get no answer: %s", o.Catalog.Loss)
	l.addIf(o.HistoryAtRisk && o.Catalog.Loss == "", HistoryAtRisk, "The bucket has lost an object of the log or a checkpoint, and that is not repaired yet")
	l.addIf(o.WithoutBytes > 0, BytesMissing, "The bucket lacks the bytes of %d of the newest objects, as a copy does that was made while the store ran", o.WithoutBytes)
	l.addIf(o.SweepHeld > 0, SweepStopped, "%d segments look unreferenced, which is too many to believe, so the sweep deletes nothing", o.SweepHeld)
	l.addIf(o.LinkedTrouble != "", LinkedBucketUnusable, "A linked bucket cannot be used: %s", o.LinkedTrouble)
	l.addIf(o.FailedRequests > 0, RequestsFailing, "Some requests are failing")

	l.addIf(len(silent) > 0 && !noCatalog, MemberDown, "%d of %d catalog members answer; no word from %s", members-len(silent), members, strings.Join(silent, ", "))
	l.addIf(len(o.Catalog.WithoutBucket) > 0 && !noBucket, MemberWithoutBucket, "Catalog member %s cannot use the bucket", strings.Join(o.Catalog.WithoutBucket, " and "))
	l.addIf(len(o.Catalog.Slow) > 0, MemberSlow, "Catalog member %s is far slower than the others, and is passed by", strings.Join(o.Catalog.Slow, " and "))
	l.addIf(o.SlowGateway != "", GatewaySlow, "Gateway %s is far slower than the others, and is passed by", o.SlowGateway)
	l.addIf(o.Catalog.Fullness >= nearlyFull && !full, CatalogNearlyFull, "The catalog is %.0f %% full", 100*o.Catalog.Fullness)
	l.addIf(o.GarbageTrouble != "" && !noBucket && !noCatalog, GarbageStays, "Deleted bytes stay in the bucket and are billed, because the collector keeps failing: %s", o.GarbageTrouble)
	l.addIf(len(o.GarbageAwaits) > 0, GarbageAwaitsGateway, "Deleted bytes stay in the bucket and are billed, because a silent gateway may still be reading them: %s",
		strings.Join(o.GarbageAwaits, ", "))
	l.addIf(o.GarbageAwaitsBackup, GarbageAwaitsBackup, "Deleted bytes stay in the bucket until a backup has finished")
	l.addIf(o.LifecyclePaused, LifecyclePaused, "Lifecycle rules are paused since a restore, so nothing expires; rules that wait: %d", o.PausedRules)
	if o.LifecyclePaused && o.PausedRules == 0 { // nothing is held back so far
		l[len(l)-1].Severity = Notice
	}
	l.addIf(o.Catalog.MissingKeys > 0, KeysMissing, "%d keys are absent, because a rebuild found their first writes unfinished and without all their bytes: %q",
		o.Catalog.MissingKeys, o.Catalog.FirstMissing)
	l.addIf(o.BucketVersioned, BucketVersioned, "The bucket has versioning on, so deleted bytes stay in it and are billed")
	l.addIf(o.UsersError != "", UsersFileBroken, "The users file cannot be used, so it grants nothing new: %s", o.UsersError)

	l.addIf(o.Zones.CrossingRate >= noticeableCrossing, TrafficCrossesZones, "Agents in %s use gateways in other zones, at $0.02 a GB: $%.2f an hour on one gateway alone",
		o.Zones.Foreign, CrossingCost(o.Zones.CrossingRate))

	f := o.Functions
	l.addIf(f.failing(f.Missing), FunctionsMissing, "Functions are missing, so reads come from the bucket: %s", f.Missing.Cause)
	if h := f.Hosts; h != nil {
		l.addIf(h.Room < h.Needed, HostsShort, "A gateway's %d hosts have room for %d instances, and a stripe needs %d, so reads come from the bucket", h.Count, h.Room, h.Needed)
	}
	l.addIf(f.failing(f.Refused) && f.Hosts == nil, FunctionsUnreachable, "Functions cannot be invoked, so reads come from the bucket: %s", f.Refused.Cause)
	l.addIf(f.failing(f.Crashed), FunctionsBroken, "Functions fail when invoked, so reads come from the bucket: %s", f.Crashed.Cause)
	l.addIf(f.AtBudget, BudgetReached, "The budget for instances is used up, so some reads come from the bucket")
	l.addIf(f.failing(f.Slow) && f.Hosts != nil, FunctionsSlow, "Hosts are slow to answer, so lost instances come back late: %s", f.Slow.Cause)
	l.addIf(f.failing(f.Slow) && f.Hosts == nil, FunctionsSlow, "Invocations are slow, so reads come from the bucket: %s", f.Slow.Cause)
	l.addIf(f.failing(f.Unlinked), LinkBlocked, "Instances run but cannot connect to %s, so reads come from the bucket", f.LinkAddress)

	l.addIf(o.DegradedStripes > 0 && !Has(l, OfFunctions()...), Recovering, "Some stripes in memory are below full redundancy")
	if noBucket {
		l.putOff(CatalogUnreachable, CatalogFull, MemberDown, CatalogNearlyFull)
	}
	return l
}

// putOff is for problems whose fix is to start a node, which needs the bucket.
func (l list) putOff(kinds ...Kind) {
	for i, p := range l {
		if slices.Contains(kinds, p.Kind) {
			l[i].Fix = "Wait until the bucket is back. " + p.Fix
		}
	}
}

// Unanswered is the problem of a gateway that gave no report.
func Unanswered() []Problem {
	var l list
	l.addIf(true, GatewayUnreachable, "A gateway does not answer the others")
	return l
}

// Compare returns the problem of a gateway whose --max-instances or --zones is not that of the first.
func Compare(first, other Observations) []Problem {
	var l list
	a, b := first.Functions.MaxInstances, other.Functions.MaxInstances
	l.addIf(a != b, GatewaysDisagree, "A gateway has --max-instances %d, where another has %d", b, a)
	l.addIf(a == b && !slices.Equal(first.Zones.All, other.Zones.All), GatewaysDisagree, "A gateway has --zones %q, where another has %q",
		strings.Join(other.Zones.All, ","), strings.Join(first.Zones.All, ","))
	return l
}

// Merge adds one gateway's problems to the cluster's, and keeps the gravest first. Where
// several gateways have the same kind of problem, the words of the first stand for all.
func Merge(cluster []Problem, gateway string, problems []Problem) []Problem {
	for _, p := range problems {
		i := slices.IndexFunc(cluster, func(known Problem) bool { return known.Kind == p.Kind })
		if i < 0 {
			i = len(cluster)
			cluster = append(cluster, p)
		}
		cluster[i].Gateways = append(cluster[i].Gateways, gateway)
	}
	slices.SortStableFunc(cluster, func(a, b Problem) int { return cmp.Compare(a.Severity.rank(), b.Severity.rank()) })
	return cluster
}

// Has reports whether one of the problems is of one of the kinds.
func Has(problems []Problem, kinds ...Kind) bool {
	return slices.ContainsFunc(problems, func(p Problem) bool { return slices.Contains(kinds, p.Kind) })
}

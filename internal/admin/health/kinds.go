package health

import "slices"

// Severity is how urgent a problem is.
type Severity string

const (
	// Critical means that requests fail, or that data is at risk.
	Critical Severity = "critical"
	// Warning means that the store is slower, dearer or frailer than it should be.
	Warning Severity = "warning"
	// Notice means that the store is mending something by itself, or that nothing is amiss so far.
	Notice Severity = "notice"
)

func (s Severity) rank() int { return slices.Index([]Severity{Critical, Warning, Notice}, s) }

// Grave reports whether any of the problems needs an operator.
func Grave(problems []Problem) bool {
	return slices.ContainsFunc(problems, func(p Problem) bool { return p.Severity != Notice })
}

// Kind names a problem. Alerts and scripts rely on these names.
type Kind string

// The kinds that a gateway finds by itself.
const (
	BucketUnreachable    Kind = "bucket-unreachable"
	BucketExpires        Kind = "bucket-expires"
	BucketVersioned      Kind = "bucket-versioned"
	LinkedBucketUnusable Kind = "linked-bucket-unusable"
	CatalogUnreachable   Kind = "catalog-unreachable"
	CatalogFull          Kind = "catalog-full"
	CatalogNearlyFull    Kind = "catalog-nearly-full"
	CatalogDamaged       Kind = "catalog-damaged"
	MemberDown           Kind = "member-down"
	MemberWithoutBucket  Kind = "member-without-bucket"
	MemberSlow           Kind = "member-slow"
	FunctionsMissing     Kind = "functions-missing"
	FunctionsUnreachable Kind = "functions-unreachable"
	FunctionsBroken      Kind = "functions-broken"
	FunctionsSlow        Kind = "functions-slow"
	HostsShort           Kind = "hosts-short"
	BudgetReached        Kind = "budget-reached"
	LinkBlocked          Kind = "link-blocked"
	GatewayNotReady      Kind = "gateway-not-ready"
	GatewaySlow          Kind = "gateway-slow"
	UsersFileBroken      Kind = "users-file-broken"
	HistoryAtRisk        Kind = "history-at-risk"
	BytesMissing         Kind = "bytes-missing"
	KeysMissing          Kind = "keys-missing"
	SweepStopped         Kind = "sweep-stopped"
	GarbageStays         Kind = "garbage-stays"
	GarbageAwaitsGateway Kind = "garbage-awaits-gateway"
	GarbageAwaitsBackup  Kind = "garbage-awaits-backup"
	LifecyclePaused      Kind = "lifecycle-paused"
	TrafficCrossesZones  Kind = "traffic-crosses-zones"
	RequestsFailing      Kind = "requests-failing"
	Recovering           Kind = "recovering"
)

// Watched lists those kinds.
func Watched() []Kind {
	return []Kind{
		BucketUnreachable, BucketExpires, BucketVersioned, LinkedBucketUnusable, CatalogUnreachable, CatalogFull, CatalogNearlyFull, CatalogDamaged, MemberDown, MemberWithoutBucket, MemberSlow,
		FunctionsMissing, FunctionsUnreachable, FunctionsBroken, FunctionsSlow, HostsShort, BudgetReached, LinkBlocked, TrafficCrossesZones,
		GatewayUnreachable, GatewaysDisagree,
		GatewayNotReady, GatewaySlow, UsersFileBroken, HistoryAtRisk, BytesMissing, KeysMissing, SweepStopped, GarbageStays, GarbageAwaitsGateway, GarbageAwaitsBackup, LifecyclePaused, RequestsFailing, Recovering,
	}
}

// OfFunctions lists the kinds that keep objects out of memory.
func OfFunctions() []Kind {
	return []Kind{FunctionsMissing, FunctionsUnreachable, FunctionsBroken, HostsShort, LinkBlocked}
}

// The kinds that only a gateway finds which collects the others' reports.
const (
	GatewayUnreachable Kind = "gateway-unreachable"
	GatewaysDisagree   Kind = "gateways-disagree"
)

// The kinds that only a trial finds.
const (
	TrialFailed  Kind = "trial-failed"
	NotInMemory  Kind = "not-in-memory"
	SlowWakeUp   Kind = "slow-wake-up"
	LowBandwidth Kind = "low-bandwidth"
	LowCallLimit Kind = "low-call-limit"
	SocketsLost  Kind = "sockets-lost"
)

// advice returns how urgent a kind of problem is, and what to do about it.
func (k Kind) advice() (Severity, string) {
	switch k {
	case BucketUnreachable:
		return Critical, "Mend the route to the bucket or the credentials. Do not restart nodes meanwhile: they need the bucket to come back."
	case BucketExpires:
		return Critical, "Remove that rule now, before it acts, and then run `mayfly fsck`. Writes resume by themselves. To expire objects, set a rule on a bucket of Mayfly's instead."
	case BucketVersioned:
		return Warning, "Suspend versioning, and add a lifecycle rule that expires noncurrent versions only. `mayfly fsck` counts the bytes."
	case LinkedBucketUnusable:
		return Critical, "If the file of links is broken, mend the line that is named. Otherwise check the link's name, endpoint, region and credentials, and the route to it. The credentials need s3:ListBucket, and s3:GetObject on epochs/*, to show that it is not Mayfly's own bucket."
	case CatalogUnreachable:
		return Critical, "Bring the members back, and check that gateways reach the addresses in --etcd. The catalog rebuilds itself from the bucket. If members run and wait, as they do for a bucket that has lost its store, their logs say why."
	case CatalogFull:
		return Critical, "Delete objects, or give the members more disk (and a higher --disk-limit, if they have one), one at a time. Deletes make room within minutes."
	case CatalogNearlyFull:
		return Warning, "Delete objects, or give the members more disk (and a higher --disk-limit, if they have one), one at a time, before new objects are refused."
	case MemberDown:
		return Warning, "Start that member, or mend the route to it, before another fails. It catches up by itself."
	case MemberWithoutBucket:
		return Warning, "Mend that member's route to the bucket or its credentials. Its log has the cause."
	case MemberSlow, GatewaySlow:
		return Warning, "Check its machine for stolen or throttled processor time, swapping and packet loss, or replace it. It takes its work back by itself once it is quick."
	case FunctionsMissing:
		return Warning, "Run `mayfly provision` with the gateways' --max-instances, --zones, --function-prefix and --region."
	case FunctionsUnreachable:
		return Warning, "Check the gateways' route to Lambda, their right lambda:InvokeFunction, and the account's concurrency quota."
	case FunctionsBroken:
		return Warning, "Run `mayfly provision` with the zip of the gateways' own version, built for the functions' architecture. Hosts must run that version too."
	case HostsShort:
		return Warning, "Start more hosts, raise their --memory, or lower --instance-memory. A host's log says which gateways it cannot reach, and why. With --zones, each host needs its --zone."
	case FunctionsSlow:
		return Warning, "Check Lambda's health in the region, or the hosts' load, and the gateways' route there. Reads return to memory by themselves."
	case BudgetReached:
		return Warning, "Raise --function-budget, or accept slower reads. They return to memory by themselves when the load falls."
	case LinkBlocked:
		return Warning, "Let the functions' subnet and security group reach that port, and check --link-advertise. All gateways need the same cluster secret."
	case TrafficCrossesZones:
		return Warning, "Start or mend a gateway in that zone, and check that it is among the gateways' --zones. If it is unknown, give the agents --zone. `mayfly status` shows the whole cost."
	case GatewayNotReady:
		return Critical, "Keep clients away from it while that lasts. Its log has the details."
	case GatewayUnreachable:
		return Warning, "Check that it runs, and that the other gateways reach its --peer-advertise."
	case GatewaysDisagree:
		return Warning, "Restart the gateways with the same --max-instances and --zones. Until then they look for stripes in different shards, and reads come from the bucket."
	case UsersFileBroken:
		return Warning, "Mend the file that --users-file names. Until then the gateway accepts only keys that the file still has, and would not start again. If the file cannot be read at all, it accepts none after five minutes."
	case CatalogDamaged:
		return Critical, "Put that object back. If you cannot, stop the gateways and run `mayfly salvage`."
	case HistoryAtRisk:
		return Critical, "Do not restart catalog members. Run `mayfly fsck --repair`."
	case BytesMissing:
		return Critical, "Run `mayfly fsck`, which lists them all. If the bucket is a copy, copy the missing segments too. Otherwise write those keys again, or delete them."
	case KeysMissing:
		return Notice, "Nothing, if two members kept their disks: no client was told that those writes had succeeded. Otherwise check with their owners. A key leaves this list when it is written or deleted, or after a week."
	case SweepStopped:
		return Critical, "Find out why with `mayfly fsck`. Raise --sweep-limit only if it is all garbage."
	case GarbageStays:
		return Warning, "Mend any other problem first. Check that the gateways have the right s3:DeleteObject, and reach each other."
	case GarbageAwaitsGateway:
		return Warning, "Bring that gateway back. If its machine is gone for good, delete the named object from the bucket, or wait six hours."
	case GarbageAwaitsBackup:
		return Notice, "Nothing. If the backup was killed, this ends ten minutes later."
	case LifecyclePaused:
		return Warning, "Read the rules with `mayfly lifecycle`, and change any that would delete too much. Then run `mayfly lifecycle resume`."
	case RequestsFailing:
		return Critical, "Mend any other problem first. If there is none, the gateway's log has each failure, and SlowDown means that it or the bucket is overloaded."
	case Recovering:
		return Notice, "Nothing, unless it lasts for minutes. Then raise --max-instances or --recovery-reads."
	case TrialFailed:
		return Critical, "Mend any other problem first. Check --endpoint, and that AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY hold a key from the users file that may create a bucket."
	case NotInMemory:
		return Warning, "Mend any other problem first. Check that the functions reach every gateway's link port, and that `mayfly status` shows instances."
	case SlowWakeUp:
		return Warning, "Use an interface endpoint for Lambda, keep the gateways and the functions in one zone, and check the gateways' utilisation."
	case LowBandwidth:
		return Warning, "Take any NAT or proxy out of the way from the functions to the gateways, and try a larger --instance-memory."
	case LowCallLimit:
		return Warning, "Ask for a higher concurrency quota, and check that no other cluster uses the same --function-prefix."
	case SocketsLost:
		return Warning, "Take whatever ends idle connections, such as a NAT or a load balancer, out of the way. Until then each wake-up pays for a new one."
	}
	panic("health: no advice for " + k)
}

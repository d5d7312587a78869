package report

import "mayfly/lab/cluster/labapi"

// Lambda's list prices, and the size at which instances' time is quoted.
const (
	dollarsPerGBSecond = 0.0000166667
	dollarsPerCall     = 0.20 / 1e6
	quotedInstanceGB   = 1.5
)

// ratio records a quotient, unless there is nothing to divide by.
func (f Figures) ratio(name string, amount, per float64) {
	if per > 0 {
		f[name] = amount / per
	}
}

func figures(from, to Snapshot, instanceGB float64) Figures {
	seconds := to.At - from.At
	read, written := float64(to.Read-from.Read)/1e9, float64(to.Written-from.Written)/1e9
	f := Figures{}
	f.ratio("read_gb_s", read, seconds)
	f.ratio("written_gb_s", written, seconds)
	for role, used := range to.CPU {
		f.ratio("cpu_s_per_gb."+role, used-from.CPU[role], read+written)
	}
	if from.Lab != nil && to.Lab != nil {
		f.addBucket(from.Lab.Backing, to.Lab.Backing, seconds, read+written)
		if instanceGB > 0 {
			f.addFleet(from.Lab, to.Lab, read, written, instanceGB)
		}
		moved := to.Lab.Backing.GetBytes - from.Lab.Backing.GetBytes + to.Lab.Instances.BytesOut - from.Lab.Instances.BytesOut
		f.ratio("moved_per_byte_read", float64(moved)/1e9, read)
	}
	if from.Gateways != nil && to.Gateways != nil && instanceGB > 0 {
		f.addGateways(*from.Gateways, *to.Gateways, read+written)
	}
	if to.GatewayPeak > 0 && instanceGB > 0 {
		f["gateway_peak_mb"] = float64(to.GatewayPeak) / 1e6
	}
	if sent := to.GatewaysSent - from.GatewaysSent; sent > 0 && instanceGB > 0 {
		f.ratio("gateways_sent_gb_per_gb", float64(sent)/1e9, read+written)
	}
	return f
}

func (f Figures) addBucket(before, after labapi.BackingStats, seconds, movedGB float64) {
	count := func(b labapi.BackingStats) int64 {
		return b.GetRequests + b.PutRequests + b.DeleteRequests + b.ListRequests
	}
	requests := float64(count(after) - count(before))
	f.ratio("bucket_requests_s", requests, seconds)
	f.ratio("bucket_throttled_pct", 100*float64(after.Throttled-before.Throttled), requests)
	f["bucket_overruns"] = float64(after.Overruns - before.Overruns)
	f.ratio("bucket_puts_per_gb", float64(after.PutRequests-before.PutRequests), movedGB)
	f.ratio("bucket_gets_per_gb", float64(after.GetRequests-before.GetRequests), movedGB)
	f.ratio("bucket_lists_s", float64(after.ListRequests-before.ListRequests), seconds)
	f["bucket_stored_gb"] = float64(after.StoredBytes) / 1e9
}

func (f Figures) addFleet(before, after *labapi.Stats, readGB, writtenGB, instanceGB float64) {
	// Every byte that left the bucket counts as a miss, though refills and recovery read it too.
	fromBucket := float64(after.Backing.GetBytes-before.Backing.GetBytes) / 1e9
	f.ratio("from_memory_pct", 100*max(0, readGB-fromBucket), readGB)
	billed := (after.Instances.BilledGBSeconds - before.Instances.BilledGBSeconds) * quotedInstanceGB / instanceGB
	calls := float64(after.Instances.Invocations - before.Instances.Invocations)
	f.ratio("billed_gb_s_per_gb", billed, readGB+writtenGB)
	f.ratio("calls_per_gb", calls, readGB+writtenGB)
	f.ratio("time_usd_per_tb", 1000*billed*dollarsPerGBSecond, readGB+writtenGB)
	f.ratio("calls_usd_per_tb", 1000*calls*dollarsPerCall, readGB+writtenGB)
	f["instances"] = float64(after.Instances.Alive)
	f["instances_killed"] = float64(after.Instances.Killed - before.Instances.Killed)
}

func (f Figures) addGateways(before, after Gateways, movedGB float64) {
	f["degraded_stripes"] = after.Degraded
	memory, bucket := after.FromMemory-before.FromMemory, after.FromBucket-before.FromBucket
	if memory >= 0 && bucket >= 0 { // otherwise a gateway has restarted, and its counters with it
		f.ratio("gateways_from_memory_pct", 100*memory, memory+bucket)
		f["fenced_copies"] = after.Fenced - before.Fenced
		f.ratio("refused_calls_per_gb", after.Refused-before.Refused, movedGB)
	}
}

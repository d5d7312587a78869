package peak

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"mayfly/lab/bench/daysim/bill"
	"mayfly/lab/bench/peak/traffic"
	"mayfly/lab/cluster/labapi"
)

// The goals at the whole peak.
const (
	dollarsGoal, dollarsGoalWithCaches = 85, 70
	requestDollarsGoal                 = 32
	// coreSecondsGoal is for gateways, instances and agents together, for each GB.
	coreSecondsGoal = 4
)

// peakGBPerSecond is what clients read and write at the whole peak.
const peakGBPerSecond = (traffic.ReadRate + traffic.WriteRate) / 1e9

// grown returns how much one of the stand-ins' counters grew in all the runs.
func grown[N int64 | float64](runs pool, counter func(labapi.Stats) N) float64 {
	return runs.total(func(r result) float64 { return float64(counter(r.Usage.After) - counter(r.Usage.Before)) })
}

// perGB divides by all that clients read or wrote.
func (p pool) perGB(total float64) float64 {
	return total / (p.total(result.readGB) + p.total(result.writtenGB))
}

func (p pool) coreSecondsPerGB(role labapi.Role) float64 {
	return p.perGB(p.total(func(r result) float64 { return r.Usage.coreSeconds(role) }))
}

func (p pool) used() bill.PerGB {
	requests := p.requests()
	return bill.PerGB{
		InstanceGBSeconds: p.perGB(grown(p, func(s labapi.Stats) float64 { return s.Instances.BilledGBSeconds })),
		Calls:             p.perGB(grown(p, func(s labapi.Stats) int64 { return s.Instances.Invocations })),
		RefusedCalls: p.perGB(p.total(func(r result) float64 {
			return r.Usage.Counters["mayfly_busy_invocations_total"] + r.Usage.Counters["mayfly_limited_invocations_total"]
		})),
		Puts:             (requests.segmentPuts + requests.logPuts) / peakGBPerSecond,
		CrossingGB:       p.perGB(grown(p, labapi.Stats.CrossingBytes) / 1e9),
		Gets:             (requests.heads + requests.gets + requests.logGets) / peakGBPerSecond,
		Lists:            requests.lists / peakGBPerSecond,
		AgentCoreSeconds: p.coreSecondsPerGB(labapi.RoleAgent),
	}
}

// gatewayGbit is the gateways' links at the whole peak.
func (r result) gatewayGbit() float64 {
	return float64(r.Setup.Gateways) * r.Setup.Gbit / r.Traffic.Share
}

func printBill(w io.Writer, runs pool) {
	used := runs.used()
	fmt.Fprintf(w, "\nFor each GB read or written: %.1f GB-seconds, %.0f invocations and %.0f refused, %.1f PUTs, %.1f GETs and %.2f LISTs.\n",
		used.InstanceGBSeconds, used.Calls, used.RefusedCalls, used.Puts, used.Gets, used.Lists)
	fmt.Fprintf(w, "Core-seconds for each GB: catalog %.2f, scheduler %.2f, object server %.2f.\n",
		runs.coreSecondsPerGB(labapi.RoleCatalog), runs.coreSecondsPerGB(labapi.RoleScheduler), runs.coreSecondsPerGB(labapi.RoleBacking))
	fmt.Fprintf(w, "\nthe whole peak, with %.0f Gbit/s of gateways\tdollars an hour\n", runs[0].gatewayGbit())
	for _, item := range used.Hour(peakGBPerSecond, runs[0].gatewayGbit()) {
		fmt.Fprintf(w, "%s\t%.1f\n", item.Name, item.PeakHour)
	}
}

// printCosts says where the bytes came from, and what the whole peak would cost.
func printCosts(w io.Writer, runs pool) {
	oldFiles := map[string]int64{}
	for _, r := range runs.counted(func(r traffic.Record) bool { return r.Old && r.Error == "" }) {
		oldFiles[r.Key] = r.Size
	}
	var oldBytes int64
	for _, size := range oldFiles {
		oldBytes += size
	}
	fmt.Fprintf(w, "GB: read %.1f, old files %.1f; sent by instances %.1f, by the bucket %.1f.\n", runs.total(result.readGB), float64(oldBytes)/1e9,
		grown(runs, func(s labapi.Stats) int64 { return s.Instances.BytesOut })/1e9, grown(runs, func(s labapi.Stats) int64 { return s.Backing.GetBytes })/1e9)

	used := runs.used()
	var dollars float64
	for _, item := range used.Hour(peakGBPerSecond, runs[0].gatewayGbit()) {
		dollars += item.PeakHour
	}
	goal := float64(dollarsGoal)
	if runs[0].Setup.hasCache() {
		goal = dollarsGoalWithCaches
	}
	if runs[0].Setup.Zones > 1 {
		goal = dollarsGoalWithZones
		fmt.Fprintf(w, "Across zones: %.2f%% of the bytes (%d %s).\n", 100*used.CrossingGB, crossingPercentGoal, atMost(100*used.CrossingGB, crossingPercentGoal))
	}
	requests := bill.RequestFees(used.Puts, used.Gets, used.Lists) * peakGBPerSecond * time.Hour.Seconds()
	fmt.Fprintf(w, "$ an hour: %.0f (%v %s); the bucket's requests %.0f (%d %s).\n", dollars, goal, atMost(dollars, goal), requests, requestDollarsGoal, atMost(requests, requestDollarsGoal))
	fmt.Fprintf(w, "Those: %v.\n", runs.requests())

	gateways, instances := runs.coreSecondsPerGB(labapi.RoleGateway), runs.coreSecondsPerGB(labapi.RoleInstance)
	all := gateways + instances + used.AgentCoreSeconds
	fmt.Fprintf(w, "Core-s a GB: %.1f (%d %s); gateways %.1f, instances %.1f, agents %.1f.\n", all, coreSecondsGoal, atMost(all, coreSecondsGoal), gateways, instances, used.AgentCoreSeconds)
}

// printHost gives the worst of the runs, to show whether the lab itself was the limit.
func printHost(w io.Writer, runs pool) {
	worst := runs[0].Usage.Host
	for _, run := range runs {
		worst = worst.worse(run.Usage.Host)
	}
	late := sorted(runs.counted(func(traffic.Record) bool { return true }), func(r traffic.Record) time.Duration { return r.Late })
	fmt.Fprintf(w, "Host at worst: %.0f%% busy, %.1f%% withheld, %.0f GB free, %.0f late PUTs, load %.1f ms late, %.0f drops, %.0f crashes.\n",
		100*worst.BusiestSecond, 100*worst.Stolen, worst.LeastFreeGB, grown(runs, func(s labapi.Stats) int64 { return s.Backing.Overruns }), late.ms(0.99),
		runs.total(func(r result) float64 { return r.Usage.MachineDrops }), grown(runs, func(s labapi.Stats) int64 { return s.Nodes.Crashes }))
}

// printSeconds sets the small reads of each second beside the host's state, to show whether the host caused a bad moment.
func printSeconds(w io.Writer, runs pool) {
	if len(runs[0].Usage.Separate) > 0 {
		printSeparateSeconds(w, runs)
		return
	}
	fmt.Fprintln(w, "\nseed\tsecond\tsmall p50\tslowest\thost busy, %\tin the kernel\twithheld\tGB free")
	for _, run := range runs {
		for _, s := range run.Usage.Host.Seconds {
			waits := run.smallReadsIn(s, func(traffic.Record) bool { return true })
			fmt.Fprintf(w, "%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\n",
				run.Traffic.Seed, s.From.Seconds(), waits.ms(0.5), waits.ms(1), 100*s.Busy, 100*s.Kernel, 100*s.Stolen, s.FreeGB)
		}
	}
}

func (r result) smallReadsIn(s hostSecond, chosen func(traffic.Record) bool) times {
	return pool{r}.waits(func(read traffic.Record) bool {
		return isRead(read) && traffic.Classes()[0].Holds(read.Size) && s.From <= read.Due && read.Due < s.To && chosen(read)
	})
}

// printSeparateSeconds names each second's worst machines. It keeps the zones apart, since a gateway delays only its own.
func printSeparateSeconds(w io.Writer, runs pool) {
	fmt.Fprintln(w, "\nseed\tsecond\teach zone's slowest small read\tbusiest cores, %\tmost in the kernel\tmost withheld")
	for _, run := range runs {
		machines := run.Usage.Separate
		names := slices.Sorted(maps.Keys(machines))
		for i, second := range machines[names[0]] {
			worst := func(share func(hostSecond) float64) string {
				name := slices.MaxFunc(names, func(a, b string) int { return cmp.Compare(share(machines[a][i]), share(machines[b][i])) })
				return fmt.Sprintf("%.0f %s", 100*share(machines[name][i]), name)
			}
			var slowest []float64
			for zone := range run.Setup.Zones {
				slowest = append(slowest, run.smallReadsIn(second, func(r traffic.Record) bool { return r.Machine%run.Setup.Zones == zone }).ms(1))
			}
			fmt.Fprintf(w, "%d\t%.0f\t%.0f\t%s\t%s\t%s\n", run.Traffic.Seed, second.From.Seconds(), slowest,
				worst(func(s hostSecond) float64 { return s.Busy }),
				worst(func(s hostSecond) float64 { return s.Kernel }),
				worst(func(s hostSecond) float64 { return s.Stolen }))
		}
	}
}

package peak

import (
	"fmt"
	"io"

	"mayfly/lab/bench/daysim/bill"
	"mayfly/lab/bench/peak/traffic"
	"mayfly/lab/cluster/labapi"
)

// printUsage says what the cluster used. A GB is one that a client read or wrote.
func printUsage(w io.Writer, run result) {
	u := run.Usage
	if run.Setup.WayIn != bareBucket {
		printFleet(w, run)
		printGateways(w, run)
	}
	fmt.Fprintf(w, "\nThe host: the %d cores beside the gateways' were %.0f %% busy, and %.0f %% in their busiest second. Its hypervisor withheld %.1f %% of all cores.\n",
		u.Host.Cores, 100*u.Host.Busy, 100*u.Host.BusiestSecond, 100*u.Host.Stolen)
	fmt.Fprintf(w, "At least %.0f GB of memory were free. The object server was late with %d of %d PUTs. The pipelines' links dropped %.0f packets. %d nodes crashed.\n",
		u.Host.LeastFreeGB, u.After.Backing.Overruns-u.Before.Backing.Overruns, u.After.Backing.PutRequests-u.Before.Backing.PutRequests,
		u.MachineDrops, u.After.Nodes.Crashes)
}

func printFleet(w io.Writer, run result) {
	u := run.Usage
	read, written := run.movedGB()
	perGB := func(total float64) float64 { return total / (read + written) }
	before, after := u.Before, u.After
	memory, bucket := u.Counters["mayfly_fetched_bytes_total/memory"], u.Counters["mayfly_fetched_bytes_total/bucket"]
	fmt.Fprintf(w, "From memory: %.1f %% of the bytes that gateways fetched (goal 85). The bucket sent %.1f %% as many bytes as were read, recovery included.\n",
		100*memory/(memory+bucket), 100*float64(after.Backing.GetBytes-before.Backing.GetBytes)/1e9/read)
	fmt.Fprintf(w, "Instances: %d at first, %d killed, %d at the end.\n", before.Instances.Alive, after.Instances.Killed-before.Instances.Killed, after.Instances.Alive)

	used := bill.PerGB{
		InstanceGBSeconds: perGB(after.Instances.BilledGBSeconds - before.Instances.BilledGBSeconds),
		Calls:             perGB(float64(after.Instances.Invocations - before.Instances.Invocations)),
		RefusedCalls:      perGB(u.Counters["mayfly_busy_invocations_total"] + u.Counters["mayfly_limited_invocations_total"]),
		Puts:              perGB(float64(after.Backing.PutRequests - before.Backing.PutRequests)),
		Gets:              perGB(float64(after.Backing.GetRequests - before.Backing.GetRequests)),
		Lists:             perGB(float64(after.Backing.ListRequests - before.Backing.ListRequests)),
		AgentCoreSeconds:  perGB(u.CoreSeconds[labapi.RoleAgent]),
	}
	fmt.Fprintf(w, "For each GB read or written: %.1f GB-seconds, %.0f invocations and %.0f refused, %.1f PUTs, %.1f GETs and %.2f LISTs.\n",
		used.InstanceGBSeconds, used.Calls, used.RefusedCalls, used.Puts, used.Gets, used.Lists)
	fmt.Fprint(w, "Core-seconds for each GB:")
	for _, role := range []labapi.Role{labapi.RoleGateway, labapi.RoleAgent, labapi.RoleInstance, labapi.RoleCatalog, labapi.RoleScheduler, labapi.RoleBacking} {
		fmt.Fprintf(w, "  %s %.2f", role, perGB(u.CoreSeconds[role]))
	}

	gbit := float64(run.Setup.Gateways) * run.Setup.Gbit / run.Traffic.Share
	fmt.Fprintf(w, "\n\nthe full peak, with %.0f Gbit/s of gateways\tdollars an hour\n", gbit)
	var total float64
	for _, item := range used.Hour((traffic.ReadRate+traffic.WriteRate)/1e9, gbit) {
		fmt.Fprintf(w, "%s\t%.1f\n", item.Name, item.PeakHour)
		total += item.PeakHour
	}
	fmt.Fprintf(w, "all\t%.1f\n", total)
}

func printGateways(w io.Writer, run result) {
	seconds := run.Traffic.Duration.Seconds()
	capacity := run.Setup.Gbit * 1e9 / 8 * seconds
	fmt.Fprintln(w, "\ngateway\tlink in, %\tlink out, %\tdrops in\tdrops out\tits use of its cores, %\tanyone's, %")
	for i, g := range run.Usage.Gateways {
		fmt.Fprintf(w, "%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\n", i, 100*g.Link.In.Bytes/capacity, 100*g.Link.Out.Bytes/capacity,
			g.Link.In.Drops, g.Link.Out.Drops, 100*g.CoreSeconds/(seconds*float64(run.Slow*g.Cores)), 100*g.Busy)
	}
}

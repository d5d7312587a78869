package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"mayfly/internal/admin"
	"mayfly/internal/admin/health"
	"mayfly/internal/admin/status"
	"mayfly/internal/base/bytesize"
)

type statusCommand struct {
	admin.Client
	outputFlags
}

func (*statusCommand) Help() string {
	return `Any gateway answers for the whole cluster. Rates cover the last five seconds, and
a gateway's utilisation the last fifteen. It exits with 0 whenever a gateway has
answered, so a script reads the problems from --json.

Examples:

  mayfly status
  mayfly status --admin-url https://gateway-3:9090 --json | jq .traffic.memory_share`
}

func (c *statusCommand) Run(ctx context.Context, out io.Writer) error {
	s, err := c.Status(ctx)
	if err != nil {
		return err
	}
	return c.print(out, s.Cluster, func(w io.Writer) {
		printHealth(w, s.Cluster)
		printTraffic(w, s.Traffic)
		printFleet(w, s.Fleet)
		fmt.Fprintf(w, "Catalog\t%d of %d members answer, %.0f %% full\n", s.Catalog.Members-s.Catalog.Silent, s.Catalog.Members, 100*s.Catalog.Fullness)
		fmt.Fprintf(w, "Function bill\t$%.2f an hour, at list prices\n", s.DollarsPerHour)
		printZones(w, s.Cluster)
		fmt.Fprintf(w, "Gateways\t%d; the load calls for %d\n", len(s.Gateways), s.GatewaysWanted)
		fmt.Fprint(w, "\nGATEWAY\tSTATE\tUTILISATION\tSHARDS\tREAD\tWRITE\tMEMORY\tVERSION\n")
		for _, g := range s.Gateways {
			fmt.Fprintf(w, "%s\t%s\t%.0f %%\t%d\t%v/s\t%v/s\t%v\t%s\n", g.Name, g.State, 100*g.Utilisation, g.Shards, size(g.ReadRate), size(g.WriteRate), size(g.Memory), g.Version)
		}
	})
}

// printHealth does not vouch for a gateway that has only just started, or stopped being ready, and has named no problem yet.
func printHealth(w io.Writer, c status.Cluster) {
	if len(c.Problems) == 0 && slices.ContainsFunc(c.Gateways, func(g status.Gateway) bool { return g.State == "not ready" }) {
		fmt.Fprint(w, "Health\tnot known yet, since a gateway is not ready; ask again in a few seconds\n")
		return
	}
	printProblems(w, c.Problems)
}

func printProblems(w io.Writer, problems []health.Problem) {
	if len(problems) == 0 {
		fmt.Fprint(w, "Health\tno problem found\n")
	}
	for _, p := range problems {
		fmt.Fprintf(w, "%s\t%s", strings.ToUpper(string(p.Severity)), strings.Join(strings.Fields(p.What), " "))
		if len(p.Gateways) > 0 {
			fmt.Fprintf(w, " (%s)", strings.Join(p.Gateways, ", "))
		}
		fmt.Fprintf(w, "\n  what to do\t%s\n", p.Fix)
	}
}

func printTraffic(w io.Writer, t status.Traffic) {
	fmt.Fprintf(w, "Requests\t%.1f a second, %.1f failing\n", t.RequestRate, t.FailureRate)
	fmt.Fprintf(w, "Reads\t%v/s", size(t.ReadRate))
	if t.MemoryShare != nil {
		fmt.Fprintf(w, ", %.1f %% from memory", 100**t.MemoryShare)
	}
	if t.Reads > 0 {
		fmt.Fprintf(w, ", p99 %d ms over %d reads", t.ReadP99, t.Reads)
	}
	fmt.Fprintf(w, "\nWrites\t%v/s, %v on the way to the bucket\n", size(t.WriteRate), size(t.WriteBacklog))
}

func printZones(w io.Writer, c status.Cluster) {
	if len(c.Fleet.Zones) > 0 {
		fmt.Fprintf(w, "Across zones\t%v/s for agents, $%.2f an hour\n", size(c.Traffic.CrossingRate), c.CrossingDollarsPerHour)
	}
	names := map[string][]string{}
	for _, g := range c.Gateways {
		names[g.Zone] = append(names[g.Zone], g.Name)
	}
	for _, zone := range c.Fleet.Zones {
		fmt.Fprintf(w, "  %s\t%s\n", zone, cmp.Or(strings.Join(names[zone], ", "), "no gateway"))
	}
}

func printFleet(w io.Writer, f status.Fleet) {
	fmt.Fprintf(w, "Instances\t%d of %d, %d starting, %d lost so far\n", len(f.Instances), f.Slots, f.Starting, f.Lost)
	fmt.Fprintf(w, "Memory\t%v of objects; with parity %v of %v, %v pinned\n", size(f.ObjectBytes), size(f.ChunkBytes), size(f.Capacity), size(f.PinnedBytes))
	// Neither count is part of the other: a degraded stripe may have too few chunks left to be read.
	fmt.Fprintf(w, "Recovery\t%d stripes can be read from memory, %d are below full redundancy, %d rebuilds queued\n", f.Stripes, f.Degraded, f.RecoveryBacklog)
}

func size[N int64 | float64](n N) bytesize.Size { return bytesize.Size(n) }

package peak

// This file measures what each node did with its cores, its link and its disk.

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/procfs"

	"mayfly/lab/cluster/labapi"
)

// effort is what one node did while it was watched. All instances of a machine count as one node.
type effort struct {
	Role labapi.Role
	// User and Kernel are real core-seconds. Queued is for how many its threads were ready, and had no core.
	User, Kernel, Queued float64
	Link                 link
	// Withheld and Disk are shares of the time: of its cores that a hypervisor kept, and in which its machine's disk was busy.
	Withheld, Disk float64
}

// processTimes follows the processor time of processes that may die.
type processTimes struct{ user, kernel, queued growth[labapi.Process] }

func newProcessTimes() processTimes {
	return processTimes{newGrowth[labapi.Process](), newGrowth[labapi.Process](), newGrowth[labapi.Process]()}
}

func (t processTimes) see(p labapi.Process, beginning bool) {
	const ticksASecond = 100
	process, err := procfs.NewProc(p.PID)
	if err != nil {
		return // it has ended, and keeps its last figures
	}
	stat, err := process.Stat()
	if err != nil {
		return
	}
	t.user.see(p, float64(stat.UTime)/ticksASecond, beginning)
	t.kernel.see(p, float64(stat.STime)/ticksASecond, beginning)
	if p.Role == labapi.RoleInstance {
		return // to read the threads of thousands would load the machine
	}
	var queued float64
	threads, _ := procfs.AllThreads(p.PID) // there are none if it has just ended
	for _, thread := range threads {
		waits, _ := thread.Schedstat()
		queued += float64(waits.WaitingNanoseconds) / 1e9
	}
	t.queued.see(p, max(queued, t.queued.last[p]), beginning)
}

// efforts sums the times by node. It gives all instances the name that it is passed.
func (t processTimes) efforts(instances string) map[string]*effort {
	nodes := map[string]*effort{}
	for p := range t.user.last {
		name := p.Name
		if p.Role == labapi.RoleInstance {
			name = instances
		}
		e := cmp.Or(nodes[name], &effort{Role: p.Role})
		e.User += t.user.of(p)
		e.Kernel += t.kernel.of(p)
		e.Queued += t.queued.of(p)
		nodes[name] = e
	}
	return nodes
}

func (u *usage) coreSeconds(role labapi.Role) (sum float64) {
	for _, e := range u.Nodes {
		if e.Role == role {
			sum += e.User + e.Kernel
		}
	}
	return sum
}

// printEfforts gives each role's use in the first run. Its cores are those that it would need with no slow motion.
func printEfforts(w io.Writer, run result) {
	seconds := run.Traffic.Duration.Seconds()
	percentOfLink := 100 * 8 / 1e9 / seconds / machineGbit
	fmt.Fprintln(w, "\nhalf of the nodes/90 %/the most\tcores computing\tin the kernel\tready, with no core\t% of 25 Gbit/s in\tout\tdrops\tdisk busy, %\twithheld, %")
	byRole := map[labapi.Role][]*effort{}
	for _, e := range run.Usage.Nodes {
		byRole[e.Role] = append(byRole[e.Role], e)
	}
	for _, role := range slices.Sorted(maps.Keys(byRole)) {
		fmt.Fprintf(w, "%d %s", len(byRole[role]), role)
		var columns [8][]float64
		for _, e := range byRole[role] {
			for i, value := range []float64{e.User / seconds, e.Kernel / seconds, e.Queued / seconds, e.Link.In.Bytes * percentOfLink, e.Link.Out.Bytes * percentOfLink,
				e.Link.In.Drops + e.Link.Out.Drops, 100 * e.Disk, 100 * e.Withheld} {
				columns[i] = append(columns[i], value)
			}
		}
		for _, values := range columns {
			fmt.Fprint(w, "\t", spread(values))
		}
		fmt.Fprintln(w)
	}
}

// spread gives the values that half, nine tenths and all are within.
func spread(values []float64) string {
	slices.Sort(values)
	digits := 0
	if quantile(values, 1) < 10 {
		digits = 1
	}
	return fmt.Sprintf("%.*f/%.*f/%.*f", digits, quantile(values, 0.5), digits, quantile(values, 0.9), digits, quantile(values, 1))
}

// quantile goes by nearest rank, so the p99 of fewer than 100 is their maximum.
func quantile[N ~int64 | ~float64](ascending []N, share float64) float64 {
	if len(ascending) == 0 {
		return math.NaN()
	}
	return float64(ascending[int(math.Ceil(share*float64(len(ascending))))-1])
}

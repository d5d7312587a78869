package peak

// This file shows where the time goes: in each phase, for the typical operation, the slowest ones, and each machine.

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"mayfly/lab/bench/peak/traffic"
)

func printPhases(w io.Writer, runs pool) {
	for _, reads := range []bool{true, false} {
		for _, class := range traffic.Classes() {
			records := runs.counted(func(r traffic.Record) bool {
				return isRead(r) == reads && class.Holds(r.Size) && r.Error == "" && r.Causes != nil
			})
			if len(records) > 0 {
				printPhasesOf(w, class.Name+map[bool]string{true: " reads", false: " uploads"}[reads], records)
			}
		}
	}
	printStages(w, runs)
}

// printPhasesOf has means over the middle tenth and the slowest hundredth of the operations, since those add up to a wait, and quantiles do not.
func printPhasesOf(w io.Writer, title string, records []traffic.Record) {
	slices.SortFunc(records, func(a, b traffic.Record) int { return cmp.Compare(a.Wait, b.Wait) })
	n := len(records)
	typical, slowest := records[n*45/100:n*55/100+1], records[n*99/100:]
	byMachine := map[int][]traffic.Record{}
	phases := map[string]bool{}
	for _, r := range records {
		byMachine[r.Machine] = append(byMachine[r.Machine], r)
		for phase := range r.Causes {
			phases[phase] = true
		}
	}
	fmt.Fprintf(w, "\n%d %s, ms\ttypical\tslowest 1 %%\tits own p99\tmean of half of the machines/90 %%/the last\n", n, title)
	row := func(name string, of func(traffic.Record) time.Duration) {
		var machines []float64
		for _, own := range byMachine {
			machines = append(machines, meanMS(own, of))
		}
		if all := sorted(records, of); all.ms(1) >= 1 {
			fmt.Fprintf(w, "%s\t%.1f\t%.1f\t%.1f\t%s\n", name, meanMS(typical, of), meanMS(slowest, of), all.ms(0.99), spread(machines))
		}
	}
	for _, phase := range slices.Sorted(maps.Keys(phases)) {
		row(phase, func(r traffic.Record) time.Duration { return r.Causes[phase] })
	}
	row("last byte", func(r traffic.Record) time.Duration { return r.Wait })
	fmt.Fprintf(w, "Of the %d slowest: %s; %s; %s; %s.\n", len(slowest),
		commonest(slowest, func(r traffic.Record) string { return "mostly " + rankedCauses(r)[0] }),
		commonest(slowest, func(r traffic.Record) string { return "on " + machineName(r.Machine) }),
		commonest(slowest, func(r traffic.Record) string { return "from " + cmp.Or(r.Gateway, "no gateway's log") }),
		commonest(slowest, func(r traffic.Record) string { return map[bool]string{true: "old", false: "fresh"}[r.Old] }))
}

func meanMS(records []traffic.Record, of func(traffic.Record) time.Duration) (mean float64) {
	for _, r := range records {
		mean += of(r).Seconds() * 1e3 / float64(len(records))
	}
	return mean
}

// commonest counts the records by a label, and lists the three largest counts.
func commonest(records []traffic.Record, label func(traffic.Record) string) string {
	counts := map[string]int{}
	for _, r := range records {
		counts[label(r)]++
	}
	labels := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	labels = labels[:min(3, len(labels))]
	for i, l := range labels {
		labels[i] = fmt.Sprint(counts[l], " ", l)
	}
	return strings.Join(labels, ", ")
}

// printStages follows the files that many machines began to read at once. A pipeline's next stage waits for the last of them.
func printStages(w io.Writer, runs pool) {
	const manyReaders = 8
	fmt.Fprintf(w, "\n%d or more readers at once, p50/p99 in ms\tfiles\thalf had finished\t90 %%\tthe last\n", manyReaders)
	for _, class := range traffic.Classes() {
		byFile := map[string]times{}
		for _, r := range runs.counted(func(r traffic.Record) bool { return r.Together >= manyReaders && class.Holds(r.Size) }) {
			byFile[r.Key] = append(byFile[r.Key], r.Wait)
		}
		fmt.Fprintf(w, "%s\t%d", class.Name, len(byFile))
		for _, share := range []float64{0.5, 0.9, 1} {
			var finished times
			for _, waits := range byFile {
				slices.Sort(waits)
				finished = append(finished, time.Duration(quantile(waits, share)))
			}
			slices.Sort(finished)
			fmt.Fprintf(w, "\t%.0f/%.0f", finished.ms(0.5), finished.ms(0.99))
		}
		fmt.Fprintln(w)
	}
}

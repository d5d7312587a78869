package peak

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"mayfly/lab/bench/peak/traffic"
)

// An upload may take so many times the bucket's.
const (
	uploadMedianGoal = 1.1
	uploadP99Goal    = 1.5
)

// readGoal is how many times shorter than the bucket's a p99 should be.
func readGoal(way traffic.Way) float64 {
	return map[traffic.Way]float64{traffic.OneStream: 7, traffic.TenRanges: 1.5, traffic.CLI: 2.5}[way]
}

// ReportCommand is `mayfly-lab peak-report`.
type ReportCommand struct {
	Files   []string `arg:"" help:"The records of one run: one file from peak, or each machine's from peak-load."`
	Bucket  []string `required:"" placeholder:"FILE" help:"The same for the bare bucket."`
	Slowest int      `placeholder:"N" help:"List the N slowest reads of each size class."`
}

// Run prints the report. It fails if an operation did.
func (c *ReportCommand) Run() error {
	run, err := merge(c.Files...)
	if err != nil {
		return err
	}
	bucket, err := merge(c.Bucket...)
	if err != nil {
		return err
	}
	if run.Traffic != bucket.Traffic {
		return fmt.Errorf("the run's traffic is %+v, but the bucket's is %+v", run.Traffic, bucket.Traffic)
	}
	return report(os.Stdout, run, bucket, c.Slowest)
}

func report(out io.Writer, run, bucket result, slowest int) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	printHeading(w, run)
	printReads(w, run, bucket)
	printUploads(w, run, bucket)
	if run.Setup != nil && run.Setup.KillGateway {
		printGatewayLoss(w, run)
	}
	fmt.Fprintln(w)
	failed := printFailures(w, "this run", run) + printFailures(w, "the bucket", bucket)
	if run.Usage != nil {
		printUsage(w, run)
	}
	late := sorted(run.Records, func(r traffic.Record) time.Duration { return r.Late })
	fmt.Fprintf(w, "The load began its operations late by %.1f ms at p99, and %.1f at most.\n", late.ms(0.99), late.ms(1))
	printSlowest(w, run, slowest)
	if err := w.Flush(); err != nil || failed == 0 {
		return err
	}
	return errors.New("some operations failed")
}

func printHeading(w io.Writer, run result) {
	if run.Slow > 1 {
		fmt.Fprintf(w, "SLOW MOTION: every clock ran %d times slower, which flatters serial work and the disk. Times are on those clocks.\n", run.Slow)
	}
	t := run.Traffic
	read, written := run.movedGB()
	fmt.Fprintf(w, "%v of the peak from %d machines, seed %d, %v after a warm-up of %v: %.2f GB/s were read and %.2f written.\n",
		t.Share, t.Machines, t.Seed, t.Duration, t.Warmup, read/t.Duration.Seconds(), written/t.Duration.Seconds())
	if run.Setup != nil {
		fmt.Fprintf(w, "%+v\n", *run.Setup)
	}
}

// times are in ascending order.
type times []time.Duration

func sorted(records []traffic.Record, of func(traffic.Record) time.Duration) (t times) {
	for _, r := range records {
		t = append(t, of(r))
	}
	slices.Sort(t)
	return t
}

// ms returns a quantile by nearest rank, so the p99 of fewer than 100 is their maximum.
func (t times) ms(quantile float64) float64 {
	if len(t) == 0 {
		return math.NaN()
	}
	return t[int(math.Ceil(quantile*float64(len(t))))-1].Seconds() * 1e3
}

// waits are those of the counted operations that succeeded, and that keep accepts.
func (r result) waits(keep func(traffic.Record) bool) times {
	records := r.counted(func(r traffic.Record) bool { return r.Error == "" && keep(r) })
	return sorted(records, func(r traffic.Record) time.Duration { return r.Wait })
}

func ofKind(class traffic.Class, way traffic.Way) func(traffic.Record) bool {
	return func(r traffic.Record) bool { return r.Way == way && class.Holds(r.Size) }
}

func verdict(value, least, most float64) string {
	switch {
	case math.IsNaN(value):
		return "no samples"
	case least <= value && value <= most:
		return "met"
	}
	return "MISSED"
}

func printReads(w io.Writer, run, bucket result) {
	fmt.Fprintln(w, "\nreads, ms\t\tcount\tp50\tp90\tp99\tbucket p50\tbucket p99\tgain at p99\tgoal")
	for _, class := range traffic.Classes() {
		for _, way := range traffic.ReadWays() {
			ours, theirs := run.waits(ofKind(class, way)), bucket.waits(ofKind(class, way))
			gain := theirs.ms(0.99) / ours.ms(0.99)
			fmt.Fprintf(w, "%s\t%s\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.2f\t%.1f %s\n", class.Name, way, len(ours),
				ours.ms(0.5), ours.ms(0.9), ours.ms(0.99), theirs.ms(0.5), theirs.ms(0.99), gain, readGoal(way), verdict(gain, readGoal(way), math.Inf(1)))
		}
	}
}

func printUploads(w io.Writer, run, bucket result) {
	fmt.Fprintf(w, "\nuploads, ms\tcount\tp50\tp99\tbucket p50\tbucket p99\tp50 ratio (goal %v)\tp99 ratio (goal %v)\n", uploadMedianGoal, uploadP99Goal)
	for _, class := range traffic.Classes() {
		ours, theirs := run.waits(ofKind(class, traffic.Upload)), bucket.waits(ofKind(class, traffic.Upload))
		median, tail := ours.ms(0.5)/theirs.ms(0.5), ours.ms(0.99)/theirs.ms(0.99)
		fmt.Fprintf(w, "%s\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.2f %s\t%.2f %s\n", class.Name, len(ours), ours.ms(0.5), ours.ms(0.99),
			theirs.ms(0.5), theirs.ms(0.99), median, verdict(median, 0, uploadMedianGoal), tail, verdict(tail, 0, uploadP99Goal))
	}
}

// printGatewayLoss compares the small reads that had ended before the gateway died with the rest.
func printGatewayLoss(w io.Writer, run result) {
	death, small := run.Traffic.Warmup+run.Traffic.Duration/2, traffic.Classes()[0]
	fmt.Fprintf(w, "\na gateway dies at %v: %s\tp99 before\tslowest after\tratio\n", death, small.Name)
	for _, way := range traffic.ReadWays() {
		before := run.waits(func(r traffic.Record) bool { return ofKind(small, way)(r) && r.Due+r.Wait < death })
		after := run.waits(func(r traffic.Record) bool { return ofKind(small, way)(r) && r.Due+r.Wait >= death })
		fmt.Fprintf(w, "%s\t%.0f\t%.0f\t%.2f\n", way, before.ms(0.99), after.ms(1), after.ms(1)/before.ms(0.99))
	}
}

// printFailures covers the warm-up and the cool-down too. It returns how many there were.
func printFailures(w io.Writer, name string, run result) int {
	const shown = 3
	var reads, uploads []traffic.Record
	for _, r := range run.Records {
		switch {
		case r.Error == "":
		case isRead(r):
			reads = append(reads, r)
		default:
			uploads = append(uploads, r)
		}
	}
	fmt.Fprintf(w, "Failed in %s: %d reads and %d uploads, of %d operations.\n", name, len(reads), len(uploads), len(run.Records))
	for _, r := range slices.Concat(reads[:min(shown, len(reads))], uploads[:min(shown, len(uploads))]) {
		fmt.Fprintf(w, "  at %.2f s, %s: %s\n", r.Due.Seconds(), r.Way, r.Error)
	}
	return len(reads) + len(uploads)
}

func printSlowest(w io.Writer, run result, count int) {
	if count <= 0 {
		return
	}
	fmt.Fprintln(w, "\nslowest reads, ms\tdue at, s\tway\tMB\tmachine\treaders at once\tkey\tlast request")
	for _, class := range traffic.Classes() {
		reads := run.counted(func(r traffic.Record) bool { return isRead(r) && class.Holds(r.Size) })
		slices.SortFunc(reads, func(a, b traffic.Record) int { return cmp.Compare(b.Wait, a.Wait) })
		for _, r := range reads[:min(count, len(reads))] {
			fmt.Fprintf(w, "%d\t%.3f\t%s\t%d\t%d\t%d\t%s\t%s\n", r.Wait.Milliseconds(), r.Due.Seconds(), r.Way, r.Size/1e6, r.Machine, r.Together, r.Key, r.Request)
		}
	}
}

package peak

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"mayfly/lab/bench/peak/traffic"
	"mayfly/lab/bench/report"
)

const (
	// An upload may take so many times the bucket's.
	uploadMedianGoal = 1.1
	uploadP99Goal    = 1.5
	// nearTheFloor is how many times its floor a p99 may be, where the readers' links put its goal out of reach.
	nearTheFloor = 1.15
)

// readGoal is how many times shorter than the bucket's a p99 should be, for a class by its index.
func (r result) readGoal(class int, way traffic.Way) float64 {
	goals := [][]float64{{10, 2, 3.5}, {12, 2, 3}, {15, 2, 3}}
	if s := r.Setup; s != nil {
		if s.WayIn != throughAgents || s.isSlowed() || s.Overload > 0 {
			return 1
		}
		if s.hasCache() {
			goals[0] = []float64{12, 2.5, 4}
		}
	}
	return goals[class][slices.Index(traffic.ReadWays(), way)]
}

func (s Setup) hasCache() bool { return s.Cache != "0" }

// ReportCommand is `mayfly-lab peak-report`.
type ReportCommand struct {
	Files   []string `arg:"" help:"The records of one run for each seed: one file from peak, or each machine's from peak-load, or from peak-machine with its node.log beside it."`
	Bucket  string   `placeholder:"PATTERN" help:"The same for the bare bucket, as in 'results/peak-*-bucket.json'. Without it there are no gains."`
	Slowest int      `placeholder:"N" help:"List the N slowest reads of each size class."`
}

// Run prints the report. It fails if an operation did.
func (c *ReportCommand) Run() error {
	runs, err := readPool(c.Files)
	if err != nil {
		return err
	}
	if runs[0].Usage != nil && len(runs[0].Usage.Separate) > 0 {
		if err := runs.explainFromLogsBeside(c.Files); err != nil {
			return err
		}
	}
	files, err := filepath.Glob(c.Bucket)
	if err != nil {
		return err
	}
	var wanted []string
	for _, file := range files {
		part, err := readResult(file)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(runs, func(r result) bool { return forTheBucket(r.Traffic) == part.Traffic && r.Slow == part.Slow }) {
			wanted = append(wanted, file)
		}
	}
	buckets, err := readPool(wanted)
	if err != nil {
		return err
	}
	if c.Bucket != "" && len(buckets) != len(runs) {
		return fmt.Errorf("%s has the bare bucket's records, played with --old 0, for only %d of the %d seeds", c.Bucket, len(buckets), len(runs))
	}
	return printReport(os.Stdout, runs, buckets, c.Slowest)
}

// printReport prints the details, and last a summary of under 2,000 characters.
func printReport(out io.Writer, runs, buckets pool, slowest int) error {
	first := runs[0]
	w := tabwriter.NewWriter(out, 0, 0, 1, ' ', 0)
	printFirstFailures(w, slices.Concat(runs, buckets))
	if first.Traffic.Crowd {
		printCrowds(w, first, buckets[0])
	} else {
		printDetails(w, runs, buckets, slowest)
		printSummary(w, runs.until(first.Watched), buckets.until(first.Watched))
	}
	overloaded := first.Setup != nil && first.Setup.Overload > 0
	failed := runs.failures(!overloaded) + buckets.failures(true)
	fmt.Fprintf(w, "Failed: %d, and %d in the bucket.\n", runs.failures(!overloaded), buckets.failures(true))
	if err := w.Flush(); err != nil || failed == 0 {
		return err
	}
	return errors.New("some operations failed")
}

func printDetails(w io.Writer, runs, buckets pool, slowest int) {
	printSlowest(w, runs, slowest)
	printSeeds(w, runs)
	if first := runs[0]; first.Usage != nil && first.Setup.WayIn != bareBucket {
		printSeconds(w, runs)
		printPhases(w, runs.until(first.Watched))
		printEfforts(w, runs.until(first.Watched)[0])
		printBill(w, runs.until(first.Watched))
		if strings.HasPrefix(first.Setup.Fault, "gateway-") || strings.HasPrefix(first.Setup.Fault, "leader-") {
			printGatewayLoss(w, runs)
		}
		if first.Setup.losesZone() {
			printZoneLoss(w, runs)
		} else if first.Setup.Zones > 1 {
			printZoneReads(w, runs, buckets)
		}
	}
}

func printSummary(w io.Writer, runs, buckets pool) {
	first := runs[0]
	t, seconds := first.Traffic, first.Traffic.Duration.Seconds()*float64(len(runs))
	fmt.Fprintf(w, "\n== %v of the peak, %v%% old, %d x %v from seed %d: %.2f GB/s read, %.2f written; %s ==\n",
		t.Share, t.Old, len(runs), t.Duration, t.Seed, runs.total(result.readGB)/seconds, runs.total(result.writtenGB)/seconds, first.describe())
	printReads(w, runs, buckets)
	fmt.Fprintln(w)
	printWrites(w, runs, buckets)
	if first.Usage == nil {
		return
	}
	if first.Setup.Overload > 0 {
		printOverload(w, runs)
	}
	if first.Setup.WayIn != bareBucket {
		printCosts(w, runs)
	}
	printHost(w, runs)
	printFullHost(w, runs)
}

// describe names what was measured, and every way in which it differs from the usual.
func (r result) describe() string {
	words := []string{fmt.Sprintf("slowed %d times", r.Slow)}
	s := r.Setup
	if s == nil {
		return words[0]
	}
	words = append(words, "by "+s.WayIn)
	if s.WayIn == bareBucket {
		return strings.Join(words, ", ")
	}
	words = append(words, fmt.Sprintf("%d gateways, cache %s", s.Gateways, s.Cache))
	if s.Fault != noFault {
		words = append(words, s.Fault)
	}
	if s.Zones > 1 {
		words = append(words, fmt.Sprint(s.Zones, " zones"))
	}
	if s.TLS {
		words = append(words, "TLS")
	}
	if s.Product != "" {
		words = append(words, "another build")
	}
	return strings.Join(slices.Concat(words, s.UpFlag, s.GatewayFlag, s.AgentFlag), ", ")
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

func (t times) ms(share float64) float64 { return quantile(t, share) / 1e6 }

func ofKind(class traffic.Class, way traffic.Way) func(traffic.Record) bool {
	return func(r traffic.Record) bool { return r.Way == way && class.Holds(r.Size) }
}

func atMost(value, goal float64) string {
	if math.IsNaN(value) || math.IsNaN(goal) {
		return "none"
	}
	return report.Verdict(value <= goal)
}

func printReads(w io.Writer, runs, buckets pool) {
	fmt.Fprintln(w, "read, ms\tn\tp50\tp99\tfresh\told\tfloor\ttimes\tbucket\tgain\tgoal")
	floor := runs.floor()
	for i, class := range traffic.Classes() {
		for _, way := range traffic.ReadWays() {
			kind := ofKind(class, way)
			ofAge := func(old bool) float64 {
				return runs.waits(func(r traffic.Record) bool { return kind(r) && r.Old == old }).ms(0.99)
			}
			ours := runs.waits(kind)
			p99, theirs, least := ours.ms(0.99), buckets.waits(kind).ms(0.99), floor.waits(kind).ms(0.99)
			gain := runs[0].readGoal(i, way)
			goal := fmt.Sprintf("%v %s", gain, atMost(p99, theirs/gain))
			if theirs/gain < least {
				goal = "floor " + atMost(p99, least*nearTheFloor)
			}
			fmt.Fprintf(w, "%s %s\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t%.0f\t%.2f\t%s\n", class.Name, way, len(ours),
				ours.ms(0.5), p99, ofAge(false), ofAge(true), least, p99/least, theirs, theirs/p99, goal)
		}
	}
}

// printWrites compares the uploads, and the hand-offs in all three ways of reading together.
func printWrites(w io.Writer, runs, buckets pool) {
	fmt.Fprintln(w, "p50/p99\tupload\tratio\tgoals\thand-off\tratio")
	ourHandOffs, theirHandOffs := runs.handOffs(), buckets.handOffs()
	for _, class := range traffic.Classes() {
		ours, theirs := runs.waits(ofKind(class, traffic.Upload)), buckets.waits(ofKind(class, traffic.Upload))
		median, tail := ours.ms(0.5)/theirs.ms(0.5), ours.ms(0.99)/theirs.ms(0.99)
		fmt.Fprintf(w, "%s\t%.0f/%.0f\t%.2f/%.2f\t%s/%s\t", class.Name, ours.ms(0.5), ours.ms(0.99), median, tail, atMost(median, uploadMedianGoal), atMost(tail, uploadP99Goal))

		// The bucket has no old files, so its hand-offs are narrowed to the same files.
		fresh := map[string]bool{}
		ours = ourHandOffs.waits(func(r traffic.Record) bool {
			fresh[r.Key] = class.Holds(r.Size)
			return fresh[r.Key]
		})
		theirs = theirHandOffs.waits(func(r traffic.Record) bool { return fresh[r.Key] })
		fmt.Fprintf(w, "%.0f/%.0f\t%.2f/%.2f\n", ours.ms(0.5), ours.ms(0.99), ours.ms(0.5)/theirs.ms(0.5), ours.ms(0.99)/theirs.ms(0.99))
	}
}

// printSeeds shows each run by itself, so that pooling hides no bad one.
func printSeeds(w io.Writer, runs pool) {
	fmt.Fprintln(w, "\np99 in ms\tsmall x1\tx10\tcli\tmedium x1\tx10\tcli\tlarge x1\tx10\tcli\twithheld")
	for _, run := range runs {
		fmt.Fprintf(w, "seed %d", run.Traffic.Seed)
		for _, class := range traffic.Classes() {
			for _, way := range traffic.ReadWays() {
				fmt.Fprintf(w, "\t%.0f", pool{run}.waits(ofKind(class, way)).ms(0.99))
			}
		}
		fmt.Fprintf(w, "\t%.1f%%\n", 100*run.withheld())
	}
}

// printGatewayLoss compares the small reads that had ended before the gateway died with the rest.
func printGatewayLoss(w io.Writer, runs pool) {
	death, small := timeOfDeath(runs[0].Traffic), traffic.Classes()[0]
	fmt.Fprintf(w, "\nsmall reads, with the fault at %v\tp99 before\tslowest after\tratio\n", death)
	for _, way := range traffic.ReadWays() {
		before := runs.waits(func(r traffic.Record) bool { return ofKind(small, way)(r) && r.Due+r.Wait < death })
		after := runs.waits(func(r traffic.Record) bool { return ofKind(small, way)(r) && r.Due+r.Wait >= death })
		fmt.Fprintf(w, "%s\t%.0f\t%.0f\t%.2f\n", way, before.ms(0.99), after.ms(1), after.ms(1)/before.ms(0.99))
	}
}

// printOverload says whether the throughput holds up, and how soon a client that is refused hears so.
func printOverload(w io.Writer, runs pool) {
	const spans = 5
	t := runs[0].Traffic
	fmt.Fprintf(w, "Overload %v: %.1f GB/s offered; moved in each fifth", runs[0].Setup.Overload, t.Share*(traffic.ReadRate+traffic.WriteRate)/1e9)
	for span := range time.Duration(spans) {
		moved := runs.total(func(r result) float64 {
			read, written := r.movedGB(t.Warmup+t.Duration*span/spans, t.Warmup+t.Duration*(span+1)/spans)
			return read + written
		})
		fmt.Fprintf(w, " %.1f", moved/float64(len(runs))/(t.Duration/spans).Seconds())
	}
	refused := sorted(runs.counted(func(r traffic.Record) bool { return r.Refused }), func(r traffic.Record) time.Duration { return r.Wait })
	fmt.Fprintf(w, ". %d got SlowDown, after %.0f/%.0f ms.\n", len(refused), refused.ms(0.5), refused.ms(0.99))
}

// failures covers the warm-up and the cool-down too.
func (p pool) failures(countRefusals bool) (count int) {
	for _, run := range p {
		for _, r := range run.Records {
			if r.Error != "" && (countRefusals || !r.Refused) {
				count++
			}
		}
	}
	return count
}

func printFirstFailures(w io.Writer, runs pool) {
	const shown = 3
	for _, run := range runs {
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
		if len(reads)+len(uploads) > 0 {
			fmt.Fprintf(w, "Seed %d, %s: %d reads and %d uploads failed or were refused.\n", run.Traffic.Seed, run.describe(), len(reads), len(uploads))
		}
		for _, r := range slices.Concat(reads[:min(shown, len(reads))], uploads[:min(shown, len(uploads))]) {
			fmt.Fprintf(w, "  at %.2f s, %s: %s\n", r.Due.Seconds(), r.Way, r.Error)
		}
	}
}

func printSlowest(w io.Writer, runs pool, count int) {
	if count <= 0 {
		return
	}
	fmt.Fprintln(w, "\nslowest reads, ms\tdue at, s\tway\tMB\told\tmachine\treaders at once\tkey\tlast request\tgateway\twaited for")
	for _, class := range traffic.Classes() {
		reads := runs.slowestFirst(class)
		for _, r := range reads[:min(count, len(reads))] {
			fmt.Fprintf(w, "%d\t%.3f\t%s\t%d\t%t\t%d\t%d\t%s\t%s\t%s\t%s\n", r.Wait.Milliseconds(), r.Due.Seconds(), r.Way, r.Size/1e6, r.Old, r.Machine, r.Together, r.Key, r.Request, r.Gateway, describeCauses(r))
		}
	}
}

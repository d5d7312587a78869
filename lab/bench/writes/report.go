package writes

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"mayfly/lab/bench/daysim/bill"
	"mayfly/lab/bench/host"
	"mayfly/lab/bench/peak/traffic"
	"mayfly/lab/bench/pipeline"
	"mayfly/lab/bench/report"
	"mayfly/lab/cluster/labapi"
)

// The ways that a report compares.
const (
	Bare     = "bucket"
	Gateways = "gateways"
	Agents   = "agents"
	// Early is through agents that answer parts early.
	Early = "early"
)

const (
	// tailAllowance is how far above its row's goal a p99 may be.
	tailAllowance = 1.25
	// floorAllowance is how far above its floor a row meets its goal, however low that is.
	floorAllowance = 1.1
	// These are the goals for the bucket's requests at the peak, in dollars an hour.
	feesGoal, earlyFeesGoal = 29, 15
)

// Result sums up one row, played in one way.
type Result struct {
	// Waits are those of the operations that succeeded.
	report.Waits
	ByUpload   map[pipeline.Upload]report.Waits `json:"by_upload,omitempty"`
	Failed     int                              `json:"failed"`
	FirstError string                           `json:"first_error,omitempty"`
	// FloorMS is the median of the operations' floors.
	FloorMS float64 `json:"floor_ms"`
	// Bytes is what an operation wrote, on average.
	Bytes float64 `json:"bytes"`
	// These are what the object server counted, for each operation. They include the store's idle requests.
	Puts  float64 `json:"puts"`
	Gets  float64 `json:"gets"`
	Lists float64 `json:"lists"`
	// These are how many of the Puts and Gets were the commit log's.
	LogPuts float64 `json:"log_puts"`
	LogGets float64 `json:"log_gets"`
	// Overruns is how many PUTs this machine's disk or cores made late.
	Overruns int64 `json:"overruns"`
}

// Summarize takes the lab's counters from before and after the row. They are nil without a lab.
func Summarize(samples []Sample, before, after *labapi.Stats) (r Result) {
	var all []time.Duration
	byUpload := map[pipeline.Upload][]time.Duration{}
	for _, s := range samples {
		r.Bytes += float64(s.Bytes) / float64(len(samples))
		if s.Err != nil {
			r.Failed++
			r.FirstError = cmp.Or(r.FirstError, s.Err.Error())
			continue
		}
		all = append(all, s.Wait)
		byUpload[s.Upload] = append(byUpload[s.Upload], s.Wait)
	}
	r.Waits = report.WaitsOf(all)
	if len(byUpload) > 1 {
		r.ByUpload = map[pipeline.Upload]report.Waits{}
		for upload, waits := range byUpload {
			r.ByUpload[upload] = report.WaitsOf(waits)
		}
	}
	if before != nil && after != nil {
		a, b, count := before.Backing, after.Backing, float64(len(samples))
		r.Puts = float64(b.PutRequests-a.PutRequests) / count
		r.Gets = float64(b.GetRequests-a.GetRequests) / count
		r.Lists = float64(b.ListRequests-a.ListRequests) / count
		r.LogPuts = float64(b.LogPuts-a.LogPuts) / count
		r.LogGets = float64(b.LogGets-a.LogGets) / count
		r.Overruns = b.Overruns - a.Overruns
	}
	return r
}

// dollarsPerMillion is what the bucket charges for a million of the row's operations.
func (r Result) dollarsPerMillion() float64 { return 1e6 * bill.RequestFees(r.Puts, r.Gets, r.Lists) }

// Run is every row, played in one way.
type Run struct {
	Way     string            `json:"way"`
	Results map[string]Result `json:"results"`
}

// peakFees estimates the bucket's requests for the peak's uploads, in dollars an hour. The requests grow with the bytes,
// apart from the log's, which are taken at its budget. It is NaN if the rows of the CLI were not both played.
func (r Run) peakFees() (dollars float64) {
	smallShare := traffic.Classes()[0].ByteShare
	for name, share := range map[string]float64{smallUploads: smallShare, largeUploads: 1 - smallShare} {
		row := r.Results[name]
		dollars += share * traffic.WriteRate / row.Bytes * bill.RequestFees(row.Puts-row.LogPuts, row.Gets-row.LogGets, row.Lists)
	}
	if row := r.Results[largeUploads]; row.LogPuts > 0 {
		dollars += bill.BusyLogPuts / row.LogPuts * bill.RequestFees(row.LogPuts, row.LogGets, 0)
	}
	return dollars * time.Hour.Seconds()
}

// Report is a whole benchmark. Its first run is the bare bucket's.
type Report struct {
	Rows []Row    `json:"rows"`
	Runs []Run    `json:"runs"`
	Host host.Use `json:"host"`
}

// Verdict fails if an operation did. It passes no judgement on speed.
func (r Report) Verdict() error {
	for _, run := range r.Runs {
		for _, row := range r.Rows {
			if result := run.Results[row.Name]; result.Failed > 0 {
				return fmt.Errorf("%s, %s: %d operations failed, the first with: %s", run.Way, row.Name, result.Failed, result.FirstError)
			}
		}
	}
	return nil
}

// Print ends with a summary of under 2,000 characters.
func (r Report) Print(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	r.printDetails(w)
	if err := w.Flush(); err != nil {
		return err
	}
	w = tabwriter.NewWriter(out, 0, 0, 1, ' ', 0)
	fmt.Fprint(w, "\n", floorDerivation)
	r.printSummary(w)
	return w.Flush()
}

func (r Report) printDetails(w io.Writer) {
	fmt.Fprintln(w, "row\tway\tn\tfailed\tfloor\tp50\tp99\tmax\tPUTs each\tthe log's\tGETs\tLISTs\t$ a million\tlate PUTs")
	for _, row := range r.Rows {
		for _, run := range r.Runs {
			result := run.Results[row.Name]
			fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t%.2f\t%.1f\t%.1f\t%.1f\t%d\n", row.Name, run.Way, result.Count, result.Failed,
				result.FloorMS, result.P50, result.P99, result.Max, result.Puts, result.LogPuts, result.Gets, result.Lists, result.dollarsPerMillion(), result.Overruns)
			for _, upload := range slices.Sorted(maps.Keys(result.ByUpload)) {
				waits := result.ByUpload[upload]
				fmt.Fprintf(w, "  by %s\t%s\t%d\t\t\t%.0f\t%.0f\t%.0f\t\t\t\t\t\t\n", upload, run.Way, waits.Count, waits.P50, waits.P99, waits.Max)
			}
		}
	}
}

func (r Report) printSummary(w io.Writer) {
	fmt.Fprintln(w, "\n== p50/p99: the bucket's in ms, and the others' over it (! misses the goal); fees in $ a million ==")
	header := []string{"row", "n", Bare, "$"}
	for i, run := range r.Runs[1:] {
		if r.hasOwnGoals(i + 1) {
			header = append(header, "floor", "goal")
		}
		header = append(header, run.Way, "$")
	}
	fmt.Fprintln(w, strings.Join(header, "\t"))
	for _, row := range r.Rows {
		bare := r.Runs[0].Results[row.Name]
		fmt.Fprintf(w, "%s\t%d\t%.0f/%.0f\t%.0f", row.Name, bare.Count, bare.P50, bare.P99, bare.dollarsPerMillion())
		for i, run := range r.Runs[1:] {
			ours := run.Results[row.Name]
			floor, goal := ours.FloorMS/bare.P50, row.goal(run.Way, bare.P50)
			if r.hasOwnGoals(i + 1) {
				fmt.Fprintf(w, "\t%s\t%s", orDash(floor), orDash(goal))
			}
			if goal > 0 {
				goal = max(goal, floor*floorAllowance)
			}
			fmt.Fprintf(w, "\t%s/%s\t%.0f", judged("%.2f", ours.P50/bare.P50, goal), judged("%.2f", ours.P99/bare.P99, goal*tailAllowance), ours.dollarsPerMillion())
		}
		fmt.Fprintln(w)
	}
	r.printPeakFees(w)
	var failed, late int64
	for _, run := range r.Runs {
		for _, result := range run.Results {
			failed += int64(result.Failed)
			late += result.Overruns
		}
	}
	fmt.Fprintf(w, "failed=%d late_puts=%d cores=%d busy=%.0f%% withheld=%.1f%%\n", failed, late, r.Host.Cores, 100*r.Host.Busy, 100*r.Host.Stolen)
}

// hasOwnGoals reports whether the floors and goals of a run into Mayfly differ from those of the run before it.
func (r Report) hasOwnGoals(run int) bool {
	return run == 1 || r.Runs[run].Way == Early || r.Runs[run-1].Way == Early
}

func (r Row) goal(way string, bareMS float64) float64 {
	switch {
	case r.Linked: // it may take one trip more than the bucket's own write
		return 1 + trip.Seconds()*1000/bareMS
	case way == Early:
		return cmp.Or(r.EarlyGoal, r.Goal)
	}
	return r.Goal
}

func (r Report) printPeakFees(w io.Writer) {
	if math.IsNaN(r.Runs[0].peakFees()) {
		return
	}
	fmt.Fprint(w, "the peak's uploads, $ an hour:")
	for _, run := range r.Runs {
		goal := map[string]float64{Gateways: feesGoal, Agents: feesGoal, Early: earlyFeesGoal}[run.Way]
		fmt.Fprintf(w, " %s=%s", run.Way, judged("%.1f", run.peakFees(), goal))
	}
	fmt.Fprintln(w)
}

func orDash(ratio float64) string {
	if ratio == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f", ratio)
}

func judged(format string, figure, goal float64) string {
	if goal > 0 && figure > goal {
		format += "!"
	}
	return fmt.Sprintf(format, figure)
}

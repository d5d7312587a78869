package writes

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"mayfly/lab/bench/daysim/bill"
	"mayfly/lab/bench/host"
	"mayfly/lab/bench/pipeline"
	"mayfly/lab/bench/report"
	"mayfly/lab/cluster/labapi"
)

// The ways that a report compares.
const (
	Bare     = "bucket"
	Gateways = "gateways"
	Agents   = "agents"
)

const (
	// shortTripMS is the median of the stand-in bucket's delay. A linked write may take that much more than the bucket's own.
	shortTripMS = 55
	// tailAllowance is how far above its row's goal a p99 may be.
	tailAllowance = 1.25
)

// Result sums up one row, played in one way.
type Result struct {
	// Waits are those of the operations that succeeded.
	report.Waits
	ByUpload   map[pipeline.Upload]report.Waits `json:"by_upload,omitempty"`
	Failed     int                              `json:"failed"`
	FirstError string                           `json:"first_error,omitempty"`
	// These are what the object server counted, for each operation. They include the store's idle requests.
	Puts  float64 `json:"puts"`
	Gets  float64 `json:"gets"`
	Lists float64 `json:"lists"`
	// LogPuts is how many of the Puts were the commit log's.
	LogPuts float64 `json:"log_puts"`
	// Overruns is how many PUTs this machine's disk or cores made late.
	Overruns int64 `json:"overruns"`
}

// Summarize takes the lab's counters from before and after the row. They are nil without a lab.
func Summarize(samples []Sample, before, after *labapi.Stats) (r Result) {
	var all []time.Duration
	byUpload := map[pipeline.Upload][]time.Duration{}
	for _, s := range samples {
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
	r.printSummary(w)
	return w.Flush()
}

func (r Report) printDetails(w io.Writer) {
	fmt.Fprintln(w, "row\tway\tn\tfailed\tp50\tp99\tmax\tPUTs each\tthe log's\tGETs\tLISTs\t$ a million\tlate PUTs")
	for _, row := range r.Rows {
		for _, run := range r.Runs {
			result := run.Results[row.Name]
			fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%.0f\t%.0f\t%.0f\t%.1f\t%.2f\t%.1f\t%.1f\t%.1f\t%d\n", row.Name, run.Way, result.Count, result.Failed,
				result.P50, result.P99, result.Max, result.Puts, result.LogPuts, result.Gets, result.Lists, result.dollarsPerMillion(), result.Overruns)
			for _, upload := range slices.Sorted(maps.Keys(result.ByUpload)) {
				waits := result.ByUpload[upload]
				fmt.Fprintf(w, "  by %s\t%s\t%d\t\t%.0f\t%.0f\t%.0f\t\t\t\t\t\t\n", upload, run.Way, waits.Count, waits.P50, waits.P99, waits.Max)
			}
		}
	}
}

func (r Report) printSummary(w io.Writer) {
	fmt.Fprintln(w, "\n== p50/p99 in ms, their ratios to the bucket's (! misses the goal), and its fees in $ a million ==")
	header := []string{"row", "n", Bare, "$", "goal"}
	for _, run := range r.Runs[1:] {
		header = append(header, run.Way, "ratio", "$")
	}
	fmt.Fprintln(w, strings.Join(header, "\t"))
	for _, row := range r.Rows {
		bare := r.Runs[0].Results[row.Name]
		goal := row.Goal
		if row.Linked {
			goal = 1 + shortTripMS/bare.P50
		}
		fmt.Fprintf(w, "%s\t%d\t%.0f/%.0f\t%.0f\t%.3g", row.Name, bare.Count, bare.P50, bare.P99, bare.dollarsPerMillion(), goal)
		for _, run := range r.Runs[1:] {
			ours := run.Results[row.Name]
			fmt.Fprintf(w, "\t%.0f/%.0f\t%s/%s\t%.0f", ours.P50, ours.P99,
				judged(ours.P50/bare.P50, goal), judged(ours.P99/bare.P99, goal*tailAllowance), ours.dollarsPerMillion())
		}
		fmt.Fprintln(w)
	}
	var failed, late int64
	for _, run := range r.Runs {
		for _, result := range run.Results {
			failed += int64(result.Failed)
			late += result.Overruns
		}
	}
	fmt.Fprintf(w, "failed=%d late_puts=%d cores=%d busy=%.0f%% withheld=%.1f%%\n", failed, late, r.Host.Cores, 100*r.Host.Busy, 100*r.Host.Stolen)
}

func judged(ratio, goal float64) string {
	if goal == 0 || ratio <= goal {
		return fmt.Sprintf("%.2f", ratio)
	}
	return fmt.Sprintf("%.2f!", ratio)
}

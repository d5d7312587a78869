package report

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"mayfly/lab/bench/payload"
	"mayfly/lab/bench/pipeline"
)

// The classes of size in which pipelines' reads and writes are reported, named by their megabytes.
// Queries are a class of their own, whatever their files' sizes.
const (
	tinyFiles   = "0-1"
	lesserFiles = "1-10"
	smallFiles  = "10-64"
	largeFiles  = "64-512"
	queries     = "chain"
)

// Waits sums up some times.
type Waits struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

// WaitsOf returns the exact percentiles of the times, by nearest rank.
func WaitsOf(times []time.Duration) Waits {
	sorted := slices.Sorted(slices.Values(times))
	return Waits{Count: len(sorted), P50: atRank(sorted, 0.5), P99: atRank(sorted, 0.99), Max: atRank(sorted, 1)}
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

// PipelineRun is the summary of one row of the pipeline benchmark, played against one target.
type PipelineRun struct {
	Row    string `json:"row"`
	Target string `json:"target"`
	// Reads is by class of size, as in "10-64", and Writes also by the way of writing, as in "cli 10-64".
	Reads     map[string]Waits `json:"reads"`
	Writes    map[string]Waits `json:"writes"`
	Pipelines Waits            `json:"pipelines"`
	Figures   Figures          `json:"figures"`
	// A write that was refused counts as failed here, because it ends its pipeline.
	WrongReads   int      `json:"wrong_reads"`
	FailedReads  int      `json:"failed_reads"`
	FailedWrites int      `json:"failed_writes"`
	FirstErrors  []string `json:"first_errors,omitempty"`

	Record pipeline.Record `json:"-"`
}

// SummarizePipelines takes the counters before and after the run, and the size of the instances
// that served it, which is 0 for a target that has none.
func SummarizePipelines(target string, record pipeline.Record, from, to Snapshot, instanceGB float64) PipelineRun {
	run := PipelineRun{
		Target: target, Record: record, Figures: figures(from, to, instanceGB),
		Reads: groupWaits(record.Operations, false), Writes: groupWaits(record.Operations, true), Pipelines: WaitsOf(record.Pipelines),
	}
	for _, op := range record.Operations {
		run.countError(op)
	}
	return run
}

func (r *PipelineRun) countError(op pipeline.Operation) {
	switch {
	case op.Err == nil:
		return
	case errors.Is(op.Err, payload.ErrWrongBytes):
		r.WrongReads++
	case op.Write:
		r.FailedWrites++
	default:
		r.FailedReads++
	}
	if len(r.FirstErrors) < 3 {
		r.FirstErrors = append(r.FirstErrors, fmt.Sprintf("at %.1f s: %v", op.Due.Sub(r.Record.Began).Seconds(), op.Err))
	}
}

// groupWaits sums up either the writes or the reads that succeeded, by their groups.
func groupWaits(operations []pipeline.Operation, writes bool) map[string]Waits {
	times := map[string][]time.Duration{}
	for _, op := range operations {
		if op.Err == nil && op.Write == writes {
			times[GroupOf(op)] = append(times[GroupOf(op)], op.Wait)
		}
	}
	waits := map[string]Waits{}
	for group, ofGroup := range times {
		waits[group] = WaitsOf(ofGroup)
	}
	return waits
}

// GroupOf names an operation's class of size, and for a write also its way of writing.
func GroupOf(op pipeline.Operation) string {
	class := largeFiles
	switch size := op.File.Size; {
	case op.Query != nil:
		class = queries
	case size < pipeline.Tiny:
		class = tinyFiles
	case size < pipeline.Smallest:
		class = lesserFiles
	case size < pipeline.Large:
		class = smallFiles
	}
	if op.Write {
		return string(op.File.Upload) + " " + class
	}
	return class
}

// slowest returns the reads or the writes of a group that took longest, at most count of them.
func (r PipelineRun) slowest(group string, count int) []pipeline.Operation {
	found := slices.DeleteFunc(slices.Clone(r.Record.Operations), func(op pipeline.Operation) bool {
		return op.Err != nil || GroupOf(op) != group
	})
	slices.SortFunc(found, func(a, b pipeline.Operation) int { return cmp.Compare(b.Wait, a.Wait) })
	return found[:min(count, len(found))]
}

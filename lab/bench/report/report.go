// Package report turns what a benchmark recorded into tables, ratios and a picture. It is
// arithmetic only: percentiles are exact, by nearest rank, and always come with their count.
package report

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"mayfly/lab/bench/load"
	"mayfly/lab/bench/payload"
	"mayfly/lab/cluster/labapi"
)

// Snapshot is the state of the counters at one moment.
type Snapshot struct {
	At            float64 // since the first phase began
	Read, Written int64   // by the load's clients
	Lab           *labapi.Stats
	Gateways      *Gateways // nil unless they all answered
	Cached        int64     // the size of a rival's cache, if it has one
	// CPU is the seconds that each role has used, GatewayPeak the most memory that any gateway
	// has, and GatewaysSent the bytes that the running ones have sent to anyone.
	// They are known only for a cluster on this machine.
	CPU          map[string]float64
	GatewayPeak  int64
	GatewaysSent int64
}

// Gateways is what the gateways say of themselves, summed. Unlike the lab's counts, it is the
// store's own word.
type Gateways struct {
	FromMemory, FromBucket float64 // bytes fetched for readers
	Degraded               float64 // stripes now short of redundancy
	Fenced                 float64 // stale instances turned away
	Refused                float64 // invocations that found their instance awake
}

// Recording is all that was seen of one target.
type Recording struct {
	Target string
	// Phases names the phases. Neighbours of the same name count as one; "" is not measured.
	Phases []string
	// Edges has a snapshot before each phase, and one after the last. Ticks has one a second.
	Edges, Ticks []Snapshot
	Samples      []load.Sample
	// InstanceGB is the size of the instances that served it, or 0 if it has none.
	InstanceGB float64
}

// Run is the summary of a Recording.
type Run struct {
	Target string  `json:"target"`
	Phases []Phase `json:"phases"`
	// These count all phases, the unmeasured too. A refusal is a write's 503 SlowDown.
	WrongReads   int      `json:"wrong_reads"`
	FailedReads  int      `json:"failed_reads"`
	FailedWrites int      `json:"failed_writes"`
	Refusals     int      `json:"refused_writes"`
	FirstErrors  []string `json:"first_errors,omitempty"`
	// StartLagMS is the p99 of how late the load began an operation. The waits include it.
	StartLagMS float64 `json:"start_lag_p99_ms"`
	Timeline   []Point `json:"timeline"`
}

// Phase is the summary of a measured phase.
type Phase struct {
	Name    string  `json:"name"`
	From    float64 `json:"from_s"`
	To      float64 `json:"to_s"`
	Rows    []Row   `json:"rows"`
	Figures Figures `json:"figures"`
}

// Figures are a phase's totals, by name. One that could not be measured is absent.
type Figures map[string]float64

// Row sums up one kind of operation. The waits are those of the operations that succeeded.
type Row struct {
	Name         string  `json:"name"`
	Count        int     `json:"count"`
	Errors       int     `json:"errors"`
	P50          float64 `json:"p50_ms"`
	P99          float64 `json:"p99_ms"`
	Max          float64 `json:"max_ms"`
	FirstByteP50 float64 `json:"first_byte_p50_ms,omitempty"`
	FirstByteP99 float64 `json:"first_byte_p99_ms,omitempty"`
	// Rare operations are too large to have a p99, and are judged by their maximum.
	Rare bool `json:"rare"`
}

// Tail returns the figure that the row is judged by, and whether it has enough samples.
func (r Row) Tail() (name string, ms float64, enough bool) {
	if r.Rare {
		return "max", r.Max, r.Count >= 30
	}
	return "p99", r.P99, r.Count >= 1000
}

// Summarize leaves out the unmeasured phases, except in the counts of errors and the timeline.
func Summarize(rec Recording) Run {
	run := Run{Target: rec.Target, Timeline: timeline(rec)}
	run.StartLagMS = percentile(rec.Samples, 0.99, func(s load.Sample) time.Duration { return s.Began })
	for _, sample := range rec.Samples {
		run.countError(sample)
	}
	for first, end := 0, 0; first < len(rec.Phases); first = end {
		for end < len(rec.Phases) && rec.Phases[end] == rec.Phases[first] {
			end++
		}
		if rec.Phases[first] == "" {
			continue
		}
		samples := slices.DeleteFunc(slices.Clone(rec.Samples), func(s load.Sample) bool { return s.Phase < first || s.Phase >= end })
		from, to := rec.Edges[first], rec.Edges[end]
		if len(samples) == 0 { // the last bytes of the phase before are nothing to divide by
			to.Read = from.Read
			to.Written = from.Written
		}
		phase := Phase{rec.Phases[first], from.At, to.At, rows(samples), figures(from, to, rec.InstanceGB)}
		phase.noteDegradation(run.Timeline)
		phase.noteCache(rec.Ticks)
		run.Phases = append(run.Phases, phase)
	}
	return run
}

// noteCache records the mean size of a rival's cache.
func (p Phase) noteCache(ticks []Snapshot) {
	var sum, count float64
	for _, tick := range ticks {
		if tick.At > p.From && tick.At <= p.To && tick.Cached > 0 {
			sum += float64(tick.Cached)
			count++
		}
	}
	p.Figures.ratio("mean_cache_mb", sum/1e6, count)
}

// noteDegradation records how far into the phase a stripe was last short of redundancy.
func (p Phase) noteDegradation(timeline []Point) {
	if _, known := p.Figures["degraded_stripes"]; !known {
		return
	}
	p.Figures["degraded_until_s"] = 0
	for _, point := range timeline {
		if point.At > p.From && point.At <= p.To && point.Figures["degraded_stripes"] > 0 {
			p.Figures["degraded_until_s"] = point.At - p.From
		}
	}
}

func (r *Run) countError(s load.Sample) {
	switch {
	case s.Err == nil:
		return
	case errors.Is(s.Err, load.ErrSlowDown):
		r.Refusals++
		return
	case errors.Is(s.Err, payload.ErrWrongBytes):
		r.WrongReads++
	case s.Write:
		r.FailedWrites++
	default:
		r.FailedReads++
	}
	if len(r.FirstErrors) < 5 {
		r.FirstErrors = append(r.FirstErrors, fmt.Sprintf("at %.1f s, %s: %v", s.Due.Seconds(), RowName(s), s.Err))
	}
}

// RowName names the kind of an operation, as in read.10MB.x1.
func RowName(s load.Sample) string {
	size := strings.ReplaceAll(strings.Replace(humanize.Bytes(uint64(s.Size)), ".0 ", "", 1), " ", "")
	name := "read." + size + "." + s.Shape
	if s.Write {
		name = "write." + size
	}
	return name
}

func rows(samples []load.Sample) (rows []Row) {
	groups := map[string][]load.Sample{}
	for _, s := range samples {
		groups[RowName(s)] = append(groups[RowName(s)], s)
	}
	for _, name := range slices.SortedFunc(maps.Keys(groups), func(a, b string) int {
		// Reads before writes, then by size.
		return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(groups[a][0].Size, groups[b][0].Size), cmp.Compare(a, b))
	}) {
		all := groups[name]
		good := slices.DeleteFunc(slices.Clone(all), func(s load.Sample) bool { return s.Err != nil })
		firstByte := func(s load.Sample) time.Duration { return s.FirstByte }
		rows = append(rows, Row{
			Name: name, Count: len(good), Errors: len(all) - len(good),
			P50: percentile(good, 0.5, wait), P99: percentile(good, 0.99, wait), Max: percentile(good, 1, wait),
			FirstByteP50: percentile(good, 0.5, firstByte), FirstByteP99: percentile(good, 0.99, firstByte),
			Rare: all[0].Size >= 2e9 || all[0].Write && all[0].Size >= 100e6,
		})
	}
	return rows
}

func wait(s load.Sample) time.Duration { return s.Wait }

// percentile is in milliseconds, and 0 of no samples.
func percentile(samples []load.Sample, share float64, of func(load.Sample) time.Duration) float64 {
	values := make([]time.Duration, len(samples))
	for i, s := range samples {
		values[i] = of(s)
	}
	slices.Sort(values)
	return atRank(values, share)
}

// atRank returns a percentile of sorted times in milliseconds, and 0 of no times.
func atRank(sorted []time.Duration, share float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return ms(sorted[int(math.Ceil(share*float64(len(sorted))))-1])
}

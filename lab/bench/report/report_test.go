package report_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"mayfly/lab/bench/load"
	"mayfly/lab/bench/payload"
	"mayfly/lab/bench/report"
	"mayfly/lab/cluster/labapi"
)

// recording has a warm-up with one slow, wrong read, then reads that take 1 to n units.
func recording(target string, n int, unit time.Duration) report.Recording {
	after := &labapi.Stats{Instances: labapi.InstanceStats{BilledGBSeconds: 50}, Backing: labapi.BackingStats{GetBytes: 2e9}}
	rec := report.Recording{
		Target: target, Phases: []string{"", "peak"}, InstanceGB: 0.25,
		Edges:   []report.Snapshot{{}, {At: 5, Read: 1e9, Lab: &labapi.Stats{}}, {At: 15, Read: 9e9, Written: 2e9, Lab: after}},
		Samples: []load.Sample{{Size: 10e6, Shape: "x1", Wait: time.Hour, Err: payload.ErrWrongBytes}},
	}
	for i := range n {
		rec.Samples = append(rec.Samples, load.Sample{Phase: 1, Size: 10e6, Shape: "x1", Wait: time.Duration(n-i) * unit})
	}
	return rec
}

func TestSummary(t *testing.T) {
	run := report.Summarize(recording("mayfly", 1000, time.Millisecond))
	want := report.Row{Name: "read.10MB.x1", Count: 1000, P50: 500, P99: 990, Max: 1000}
	if got := run.Phases[0].Rows; len(got) != 1 || got[0] != want || run.WrongReads != 1 {
		t.Errorf("got %+v and %d wrong reads, want %+v and the warm-up's one", got, run.WrongReads, want)
	}
	// 50 GB-seconds of 0.25 GB instances are 300 of 1.5 GB ones, for 10 GB.
	for name, want := range map[string]float64{"read_gb_s": 0.8, "from_memory_pct": 75, "billed_gb_s_per_gb": 30} {
		if got := run.Phases[0].Figures[name]; math.Abs(got-want) > 1e-9 {
			t.Errorf("%s is %g, want %g", name, got, want)
		}
	}
}

func TestRatiosSayWhenSamplesAreFew(t *testing.T) {
	for n, want := range map[int]string{
		1000: "peak read.10MB.x1 n=1000 p99_ms=990.0 direct/mayfly=3.00\n",
		100:  "peak read.10MB.x1 n=100 p99_ms=99.0 direct/mayfly=3.00 few\n",
	} {
		var out strings.Builder
		direct := report.Summarize(recording("direct", n, 3*time.Millisecond))
		report.PrintRatios(&out, report.Summarize(recording("mayfly", n, time.Millisecond)), []report.Run{direct}, nil)
		if !strings.HasSuffix(out.String(), want) {
			t.Errorf("printed %q, want it to end in %q", out.String(), want)
		}
	}
}

package peak

import (
	"io"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/lab/bench/daysim/bill"
	"mayfly/lab/bench/peak/traffic"
	"mayfly/lab/cluster/labapi"
)

const ms = time.Millisecond

func TestTheFloorServesTheShortestReadFirstAndAFileOnce(t *testing.T) {
	const perMS = 3_125_000 // bytes, at 25 Gbit/s
	read := func(machine int, key string, due time.Duration, takesMS int64) traffic.Record {
		return traffic.Record{Way: traffic.CLI, Machine: machine, Key: key, Due: due, Size: takesMS * perMS, Wait: time.Hour}
	}
	run := result{Records: []traffic.Record{
		read(0, "long", 0, 100), read(0, "short", 10*ms, 20), read(0, "long", 50*ms, 100), read(1, "long", 60*ms, 100),
		{Way: traffic.Upload, Size: 1e9},
	}}
	got := sorted(pool{run}.floor()[0].Records, func(r traffic.Record) time.Duration { return r.Wait })
	if want := (times{20 * ms, 70 * ms, 100 * ms, 120 * ms}); !slices.Equal(got, want) {
		t.Errorf("the waits are %v, not %v", got, want)
	}
}

// played makes up a run of the usual traffic, in which every upload and every read takes so long.
func played(seed uint64, upload, read time.Duration) result {
	r := result{
		Traffic: traffic.Settings{Share: 0.2083, Machines: 20, Seed: seed, Warmup: 3 * time.Second, Duration: 15 * time.Second, Old: 50}, Slow: 4,
		Setup: &Setup{WayIn: throughAgents, Gateways: 5, Gbit: 25, Cache: "0", Fault: slowInvocations, Product: "other"},
		Usage: &usage{Nodes: map[string]*effort{"gateway-0": {Role: labapi.RoleGateway, User: 300}}},
	}
	for machine := range r.Traffic.Machines {
		r.Played = append(r.Played, machine)
	}
	for _, f := range r.Traffic.Plan() {
		r.Records = append(r.Records, traffic.Record{Way: traffic.Upload, Key: f.Key, Size: f.Size, Due: f.Start, Wait: upload})
		for _, reader := range f.Reads {
			r.Records = append(r.Records, traffic.Record{
				Way: reader.Way, Key: f.Key, Size: f.Size, Machine: reader.Machine, Old: f.Old, Lag: reader.Lag, Due: f.Start + upload + reader.Lag, Wait: read,
			})
		}
	}
	return r
}

func TestAHandOffIsAnUploadAndTheReadThatFollowsAtOnce(t *testing.T) {
	handOffs := pool{played(1, 300*ms, 40*ms)}.handOffs().counted(func(traffic.Record) bool { return true })
	if len(handOffs) == 0 || slices.ContainsFunc(handOffs, func(r traffic.Record) bool { return r.Wait != 340*ms || r.Old || r.Lag != 0 }) {
		t.Errorf("the hand-offs are %+v", handOffs)
	}
}

func TestTheLogsRequestsAreScaledOnlyUpToItsBudget(t *testing.T) {
	for perSecond, want := range map[int64][2]float64{10: {40, 60}, 100: {bill.BusyLogPuts, bill.BusyLogPuts}, 200: {200, 200}} {
		run := played(1, ms, ms)
		run.Usage.After.Backing = labapi.BackingStats{PutRequests: 15 * (300 + perSecond), LogPuts: 15 * perSecond}
		got := pool{run}.requests()
		if puts := math.Round(got.logPuts); puts < want[0] || puts > want[1] || got.segmentPuts < 4*300 || got.segmentPuts > 6*300 {
			t.Errorf("300 PUTs of segments and %d of the log become %+v", perSecond, got)
		}
	}
}

func TestSeedsPoolButOtherRunsDoNot(t *testing.T) {
	save := func(runs ...result) (files []string) {
		for _, r := range runs {
			files = append(files, filepath.Join(t.TempDir(), "records.json"))
			if err := r.save(files[len(files)-1]); err != nil {
				t.Fatal(err)
			}
		}
		return files
	}
	one, two, other := played(1, ms, ms), played(2, ms, ms), played(3, ms, ms)
	other.Setup.Cache = "1GiB"
	if runs, err := readPool(save(one, two)); err != nil || runs.fewestSmallReads() < 3*(pool{one}).fewestSmallReads()/2 {
		t.Errorf("two seeds: %d runs (%v)", len(runs), err)
	}
	if _, err := readPool(save(one, other)); err == nil {
		t.Error("runs with different caches were pooled")
	}
	if _, err := readPool(save(one, one)); err == nil {
		t.Error("one seed was counted twice")
	}
}

func TestTheSummaryFitsInTwoThousandCharacters(t *testing.T) {
	var runs, buckets pool
	for seed := range uint64(5) {
		runs = append(runs, played(seed, 2000*ms, 12_000*ms))
		buckets = append(buckets, played(seed, 1000*ms, 20_000*ms))
	}
	var out strings.Builder
	if err := printReport(&out, runs, buckets, 3); err != nil {
		t.Fatal(err)
	}
	if _, summary, _ := strings.Cut(out.String(), "=="); len(summary) > 1950 || strings.Count(summary, " 1.67 ") != 9 {
		t.Errorf("%d characters:\n%s", len(summary), summary)
	}
}

func TestARefusalIsAFailureExceptUnderOverload(t *testing.T) {
	run, bucket := played(1, ms, ms), played(1, ms, ms)
	run.Records[0].Error = "SlowDown"
	run.Records[0].Refused = true
	if printReport(io.Discard, pool{run}, pool{bucket}, 0) == nil {
		t.Error("a refusal passed at the usual load")
	}
	run.Setup.Overload = 1.5
	if err := printReport(io.Discard, pool{run}, pool{bucket}, 0); err != nil {
		t.Errorf("a refusal under overload: %v", err)
	}
	run.Records[1].Error = "wrong bytes"
	if printReport(io.Discard, pool{run}, pool{bucket}, 0) == nil {
		t.Error("wrong bytes passed under overload")
	}
}

func TestOnlyTheHypervisorSpoilsASeed(t *testing.T) {
	run, bucket := played(1, time.Minute, time.Minute), played(1, ms, ms)
	if isSpoiled(run, bucket) {
		t.Error("a seed was left out for being slow")
	}
	bucket.Usage.Host.Stolen = 0.05
	if !isSpoiled(run, bucket) {
		t.Error("a seed was kept although the bucket's run lacked 5 % of the cores")
	}
	run.Records[0].Error = "wrong bytes"
	if isSpoiled(run, bucket) {
		t.Error("a seed was left out with its failure")
	}
}

func TestTheReportCountsTheSlowestReadsThatMetAFullHost(t *testing.T) {
	run := result{Traffic: traffic.Settings{Duration: 10 * time.Second}}
	for i := range time.Duration(200) {
		run.Records = append(run.Records, traffic.Record{Way: traffic.CLI, Size: 20e6, Due: i * glance, Wait: ms + i})
	}
	run.markFullHost([]time.Duration{0, 199 * glance})
	var out strings.Builder
	printFullHost(&out, pool{run})
	if want := "1.0% of the time, and for 1 of the 2 slowest"; !strings.Contains(out.String(), want) {
		t.Errorf("%q lacks %q", out.String(), want)
	}
}

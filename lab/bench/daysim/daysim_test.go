package daysim_test

import (
	"math"
	"reflect"
	"testing"

	"github.com/alecthomas/kong"

	"mayfly/lab/bench/daysim"
)

// day simulates Larkspur at a 250th of its traffic, on small instances.
func day(t *testing.T, flags ...string) *daysim.Report {
	var c daysim.Command
	_, err := kong.Must(&c).Parse(append([]string{"--scale=0.004", "--max-instances=512", "--instance-memory=128MiB"}, flags...))
	if err != nil {
		t.Fatal(err)
	}
	r, err := c.Simulate(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestTheDayIsServedFromAPoolThatFollowsTheLoad(t *testing.T) {
	t.Parallel()
	r := day(t, "--duration=14h", "--churn=50")
	night, peak, noon := r.Hours[5].Instances, r.Hours[10].Instances, r.Hours[13].Instances
	if r.Killed < 100 || peak < 500 || max(night, noon) > peak*3/4 {
		t.Errorf("%d killed; %d instances at night, %d at the peak, %d after it", r.Killed, night, peak, noon)
	}
	if small, medium, large := r.StagesBySize[0], r.StagesBySize[1], r.StagesBySize[2]; small < 99 || medium < 95 || large < 75 {
		t.Errorf("%.1f, %.1f and %.1f %% from memory, by size", small, medium, large)
	}
	if r.StagesFromMemory < 95 {
		t.Errorf("%.1f %% of stages' bytes came from memory", r.StagesFromMemory)
	}
}

func TestAWindowShorterThanTheLagMisses(t *testing.T) {
	t.Parallel()
	if r := day(t, "--duration=3h", "--window=1m"); r.StagesFromMemory > 80 {
		t.Errorf("%.1f %% from memory", r.StagesFromMemory)
	}
}

func TestASeedAlwaysGivesTheSameDay(t *testing.T) {
	t.Parallel()
	first, again := day(t, "--duration=10m", "--steady", "--churn=500"), day(t, "--duration=10m", "--steady", "--churn=500")
	first.DirectoryMB, again.DirectoryMB = 0, 0 // weighed, not simulated
	if !reflect.DeepEqual(first, again) {
		t.Errorf("%+v, then %+v", first, again)
	}
}

func TestNarrowPartsTakeFewerCallsHoweverTheyAreRead(t *testing.T) {
	t.Parallel()
	for _, ranges := range []string{"--range-size=0", "--range-size=8MiB"} {
		flags := []string{"--duration=20m", "--steady", "--read-lag=5s", "--part-size=8MiB", ranges}
		narrow, wide := day(t, append(flags, "--wide-parts=1")...), day(t, append(flags, "--wide-parts=10000")...)
		if a, b := float64(narrow.Invocations.Total)/narrow.ReadTB, float64(wide.Invocations.Total)/wide.ReadTB; a > 0.85*b {
			t.Errorf("%s: %.0f calls for each TB read, against %.0f with wide parts", ranges, a, b)
		}
	}
}

func TestOnlyAnotherGatewaysInvocationIsRefused(t *testing.T) {
	t.Parallel()
	one, many := day(t, "--duration=10m", "--steady", "--gateways=1"), day(t, "--duration=10m", "--steady")
	if one.Refused.Total != 0 || many.Refused.Total == 0 {
		t.Errorf("%d refused with one gateway, and %d with many", one.Refused.Total, many.Refused.Total)
	}
}

func TestTheBillIsForTheFullSizeWhateverTheScale(t *testing.T) {
	t.Parallel()
	r := day(t, "--duration=60m", "--steady", "--read-lag=5s", "--part-size=8MiB", "--range-size=8MiB")
	mayfly, plain := r.Bill.Offers[0].Total, r.Bill.Offers[1].Total
	// So small a sample has few objects of 2 GB, and its traffic varies with them.
	if written := r.Bill.PeakWrittenGBs; written < 4 || written > 8 || math.Abs(mayfly.Day-mayfly.PeakHour) > 0.01 || mayfly.Day < 2*plain.Day {
		t.Errorf("%.1f GB/s written, for %+v on Mayfly and %+v on S3", written, mayfly, plain)
	}
}

func TestAFunctionTakesTenCallsASecond(t *testing.T) {
	t.Parallel()
	const instances, burst = 14, 10
	r := day(t, "--duration=2m", "--steady", "--read-lag=5s", "--part-size=8MiB", "--stream-rate=200MB", "--scale=0.02",
		"--max-instances=14", "--instance-memory=8GiB", "--churn=0", "--gateways=1")
	if ran := r.Invocations.Total - r.Refused.Total; r.Refused.Total == 0 || ran > instances*(120*10+burst) {
		t.Errorf("%d calls ran, and %d were refused", ran, r.Refused.Total)
	}
}

package test

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"mayfly/lab/cluster/labtest"
)

// The short form of `mayfly check`: one tour of every fault, under a load that
// two cores can carry. If it fails, fix the store, not the seed or the load.
// It is in the direct way, at the store's lasting level. Two of the shorter runs below are witnessed, and two in its first hour.
func TestThePromisesHoldThroughEveryFault(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), filepath.Join(labtest.Bin(t), "mayfly"), "check",
		"--seed=1", "--clients=16", "--rate=60", "--time-scale=60", "--min-ops=3000", "--min-faults=60",
		"--up=--gateways=2", "--up=--max-instances=20", "--out=../results").CombinedOutput()
	t.Logf("%s", output)
	must(t, err)
}

// Each of three gateways in turn reaches everything but the other two. Meanwhile the
// appender loses the other members, then the gateways, then the bucket. Unlike the tour, this
// has calls on buckets, tags and ACLs, and a cache. That is small, or it would hold all that is
// read, and the instances would go untested.
func TestThePromisesHoldWhileGatewaysCannotReachEachOther(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), filepath.Join(labtest.Bin(t), "mayfly"), "check", "--rivals", "--settings",
		"--seed=1", "--clients=24", "--rate=100", "--time-scale=60", "--min-ops=3000", "--min-faults=3",
		"--up=--witnessed", "--up=--gateway-cache=24MiB", "--up=--max-instances=20", "--out=../results").CombinedOutput()
	t.Logf("%s", output)
	must(t, err)
}

// The checker turns the gateways' cache off, so that instances serve the reads. Here the cache has its
// default size, as it has for users, and must never answer with a version that was replaced or deleted.
// Some of the clients sign with expiring keys, and some use a linked bucket.
func TestThePromisesHoldWithTheDefaultCache(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), filepath.Join(labtest.Bin(t), "mayfly"), "check", "--only=^(instances|gateway)-(kill|pause)$",
		"--seed=1", "--clients=16", "--rate=60", "--time-scale=60", "--min-ops=500", "--min-faults=4", "--expiring-keys", "--linked",
		"--up=--witnessed", "--up=--gateway-cache=256MiB", "--up=--gateways=2", "--up=--max-instances=20", "--out=../results").CombinedOutput()
	t.Logf("%s", output)
	must(t, err)
}

// Slow clients of every habit visit a gateway that has a quarter of the usual memory, so
// that a quarter of the promised 1,000 are as hard on it.
func TestThePromisesHoldBesideSlowClients(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), filepath.Join(labtest.Bin(t), "mayfly"), "check", "--slow-clients=250", "--only=slow-mixed",
		"--seed=1", "--clients=8", "--rate=30", "--min-ops=300", "--gateway-memory=0.5", "--up=--gateway-flag=--memory-limit=500MB",
		"--up=--gateways=2", "--up=--max-instances=20", "--out=../results").CombinedOutput()
	t.Logf("%s", output)
	must(t, err)
}

// Gateways and members disagree on the time by up to 20 minutes, while clients ask by date.
func TestThePromisesHoldWhileClocksAreWrong(t *testing.T) {
	t.Parallel()
	skipUnlessClocksCanBeSet(t)
	output, err := exec.CommandContext(t.Context(), filepath.Join(labtest.Bin(t), "mayfly"), "check", "--clocks",
		"--seed=1", "--clients=16", "--rate=60", "--min-ops=500", "--min-faults=12", "--up=--max-instances=20", "--out=../results").CombinedOutput()
	t.Logf("%s", output)
	must(t, err)
}

func skipUnlessClocksCanBeSet(t *testing.T) {
	if runtime.GOOS != "linux" || runtime.GOARCH != "amd64" {
		t.Skip("the lab can set a process's clock only on linux/amd64")
	}
}

package test

// These are short runs of `mayfly check`, with the clients and the episodes that its tour lacks.
// If one fails, fix the store, not the seed or the load.

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"mayfly/lab/cluster/labtest"
)

const lightLoad = " --clients=8 --rate=30"

func checkBriefly(t *testing.T, flags string) {
	t.Helper()
	t.Parallel()
	always := "check --seed=1 --min-ops=500 --up=--gateways=2 --up=--max-instances=20 --out=../results "
	output, err := exec.CommandContext(t.Context(), filepath.Join(labtest.Bin(t), "mayfly"), strings.Fields(always+flags)...).CombinedOutput()
	t.Logf("%s", output)
	must(t, err)
}

func TestThePromisesHoldForRetriesThroughAgentsAndProxies(t *testing.T) {
	checkBriefly(t, "--only=^(agent|gateway)-(kill|pause)$ --retries --late --parts --up=--agents=2 --min-faults=4 --time-scale=120"+lightLoad)
}

func TestEarlyPartsAreLostOnlyWithTheirAgent(t *testing.T) {
	checkBriefly(t, "--only=^(agent-kill|gateway-(kill|pause)|backing-cut)$ --early-parts --up=--agents=2 --min-faults=4 --time-scale=120"+lightLoad)
}

// Chores and transfers list a lot, so these two need more racers for half of all reads to be striped.
func TestChoresAndYoungObjectsOutliveAClockThatIsDaysFast(t *testing.T) {
	skipUnlessClocksCanBeSet(t)
	checkBriefly(t, "--only=^(instances-kill|skew-by-days|conflicting-writes)$ --chores --min-faults=3 --time-scale=120 --clients=48 --rate=400 --small")
}

func TestTransfersOutliveDamagedBodiesAndDeniedSegments(t *testing.T) {
	checkBriefly(t, "--only=^(garbled-bodies|denied-segments)$ --transfers --min-faults=2 --time-scale=120 --clients=24 --rate=150 --small")
}

func TestThePromisesHoldThroughALongPause(t *testing.T) {
	checkBriefly(t, "--only=^long-gateway-pause$ --duration=20s --up=--agents=1 --time-scale=120"+lightLoad)
}

func TestAnIdleStoreEmpties(t *testing.T) {
	checkBriefly(t, "--only=^instances-kill$ --duration=20s --idle --time-scale=120"+lightLoad)
}

func TestThePromisesHoldThroughAnOperatorsSlips(t *testing.T) {
	checkBriefly(t, "--slips --time-scale=120"+lightLoad)
}

func TestThePromisesHoldForDays(t *testing.T) {
	checkBriefly(t, "--days=3 --time-scale=2880 --working-set=16"+lightLoad)
}

package validate

import (
	"slices"
	"testing"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

func breaks(h *history.History, rule Rule) bool {
	return slices.ContainsFunc(Judge(h, Demands{}).Violations, func(v Violation) bool { return v.Rule == rule })
}

func TestADateMayNotGoBack(t *testing.T) {
	dated := func(op history.Op, second int64) history.Op {
		op.Modified = time.Unix(second, 0)
		return op
	}
	if !breaks(run(nil, dated(get(10, 11, 200), 9), dated(get(12, 13, 200), 8)), RuleDatesRise) {
		t.Error("an earlier date after a later one passed")
	}
	if breaks(run(nil, dated(get(10, 12, 200), 9), dated(get(11, 13, 200), 8), dated(get(14, 15, 200), 9)), RuleDatesRise) {
		t.Error("reads that overlap were put in order")
	}
}

func TestASkewedClockExcusesNothing(t *testing.T) {
	for _, faults := range [][]history.Fault{
		fault(labapi.RoleGateway, labapi.Skew, "gateway-0"), fault(labapi.RoleCatalog, labapi.Skew, "catalog-0", "catalog-1"),
	} {
		if !breaks(run(faults, get(101, 102, 503)), RuleReadsSucceed) {
			t.Errorf("%s excused a failure", faults[0].Name())
		}
	}
}

func TestWhatLastsADayGoesWithinTwo(t *testing.T) {
	for name, c := range map[string]struct {
		readAt  float64
		outcome history.Outcome
		left    int
		wrong   bool
	}{
		"gone too soon": {100, history.Absent, 0, true}, "gone in time": {150, history.Absent, 0, false},
		"still there": {200, history.Done, 0, false}, "there too long": {250, history.Done, 0, true},
		"a tombstone is left": {150, history.Absent, 1, true},
	} {
		write, read := put(10, 11, 200), get(c.readAt, c.readAt+1, 200)
		write.Key, write.Ages, read.Key, read.Outcome = "aging", true, "aging", c.outcome
		h := run(nil, write, read)
		h.Phases = append(h.Phases, history.Phase{Kind: history.Days, To: at(300), Day: at(100), Tombstones: 1, TombstonesLeft: c.left})
		if breaks(h, RuleDaysPass) != c.wrong {
			t.Errorf("%s: misjudged", name)
		}
	}
}

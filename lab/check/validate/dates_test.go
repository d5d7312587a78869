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

func TestADateMustBeByTheBucketsClock(t *testing.T) {
	skew := func(role labapi.Role) []history.Fault {
		faults := fault(role, labapi.Skew, "any")
		faults[0].ByS = 600
		return faults
	}
	for name, c := range map[string]struct {
		faults      []history.Fault
		read, dated float64
		wrong       bool
	}{
		"right":                    {nil, 110, 9, false},
		"before the run":           {nil, 110, -490, true},
		"by a fast gateway":        {skew(labapi.RoleGateway), 110, 705, true},
		"by a fast bucket":         {skew(labapi.RoleBacking), 110, 705, false},
		"before the bucket's leap": {skew(labapi.RoleBacking), 50, 645, true},
	} {
		op := get(c.read, c.read+1, 200)
		op.Modified = time.Unix(1000, 0).Add(at(c.dated))
		h := run(c.faults, op)
		h.Start = "1970-01-01T00:16:40Z" // 1,000 in Unix seconds
		if breaks(h, RuleBucketsClock) != c.wrong {
			t.Errorf("%s: wrong is %v", name, !c.wrong)
		}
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

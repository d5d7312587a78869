package validate

import (
	"slices"
	"testing"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

func TestOnlyAKillExcusesAMissingLine(t *testing.T) {
	for name, c := range map[string]struct {
		at     float64
		logged map[string]int
		broken bool
	}{
		"logged":               {50, map[string]int{"id": 200}, false},
		"with another status":  {50, map[string]int{"id": 503}, true},
		"missing":              {50, map[string]int{}, true},
		"lost with its writer": {99, map[string]int{}, false},
		"missing afterwards":   {116, map[string]int{}, true},
	} {
		op := put(c.at, c.at+0.5, 200)
		op.RequestID = "id"
		h := run(fault(labapi.RoleGateway, labapi.Kill, "gateway-0"), op)
		h.Logged = c.logged
		if got := broken(h, Demands{}); slices.Contains(got, RuleLogged) != c.broken {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestAnErrorInTheBodyOfALongCopyMustBeLoggedAsItself(t *testing.T) {
	for _, logged := range []int{200, 404, 412, 503} {
		for status, outcome := range map[int]history.Outcome{404: history.Absent, 412: history.Refused} {
			op := put(20, 35, 200)
			op.Kind, op.RequestID, op.Outcome = history.Copy, "id", outcome
			op.Code = map[int]string{404: "NoSuchKey", 412: "PreconditionFailed"}[status]
			var v Verdict
			v.checkAccessLog(&history.History{Ops: []history.Op{op}, Logged: map[string]int{"id": logged}})
			if (v.Logged == 1) != (logged == status) {
				t.Errorf("an error of %d that is logged as %d passes: %v", status, logged, v.Logged == 1)
			}
		}
	}
}

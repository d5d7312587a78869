package validate

import (
	"slices"
	"testing"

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

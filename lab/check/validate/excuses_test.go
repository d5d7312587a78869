package validate

import (
	"slices"
	"testing"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

func TestAStrictCheckNarrowsAGatewaysExcuses(t *testing.T) {
	viaAgent := func(op history.Op) history.Op { op.Agent = true; return op }
	for name, c := range map[string]struct {
		op      history.Op
		excused bool
	}{
		"503":                             {put(101, 102, 503), true},
		"a broken connection":             {put(101, 102, 0), true},
		"500":                             {put(101, 102, 500), false},
		"403":                             {get(101, 102, 403), false},
		"503 while it recovers":           {put(116, 118, 503), true},
		"503 after it has served":         {put(118, 119, 503), false},
		"an agent's 503 in time":          {viaAgent(put(101, 104.9, 503)), true},
		"an agent's 503 too late":         {viaAgent(put(101, 105.1, 503)), false},
		"an agent's 503 after all served": {viaAgent(put(118, 119, 503)), false},
	} {
		h := run(fault(labapi.RoleGateway, labapi.Pause, "gateway-0"), c.op)
		h.Phases = append(h.Phases, history.Phase{Kind: history.Recovery, From: at(115), To: at(117)})
		if got := broken(h, Demands{}); len(got) > 0 {
			t.Errorf("%s: the table alone gives %q", name, got)
		}
		if got := broken(h, Demands{Strict: true}); slices.Contains(got, RuleExcuse) == c.excused {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

package validate

import (
	"slices"
	"testing"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

func TestASlowNodeExcusesNoFailure(t *testing.T) {
	slow := fault(labapi.RoleGateway, labapi.Slow, "gateway-0")
	for name, c := range map[string]struct {
		op   history.Op
		want []Rule
	}{
		"its own client waits":      {get(101, 106, 200), nil},
		"its own client is refused": {get(101, 102, 503), []Rule{RuleReadsSucceed}},
		"an agent's write fails":    {viaAgent("gateway-0", put(101, 102, 503)), []Rule{RuleWritesSucceed}},
	} {
		if got := broken(run(slow, c.op), Demands{}); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAfterTenSecondsNobodyBehindAnAgentWaitsForASlowNode(t *testing.T) {
	reads := func(from, length float64) (ops []history.Op) {
		for i := range fewestForP99 {
			call := from + float64(i)/100
			ops = append(ops, viaAgent("gateway-1", get(call, call+length, 200)))
		}
		return ops
	}
	gateway := fault(labapi.RoleGateway, labapi.Slow, "gateway-0")
	for name, c := range map[string]struct {
		faults       []history.Fault
		from, length float64
		waits        bool
	}{
		"at first":              {gateway, 105, 0.5, false},
		"still":                 {gateway, 111, 0.5, true},
		"within twice the calm": {gateway, 111, 0.39, false},
		"for invocations":       {fault(labapi.RoleScheduler, labapi.Slow, "scheduler"), 111, 0.5, true},
		"for one's own agent":   {fault(labapi.RoleAgent, labapi.Slow, "agent-0"), 111, 0.5, false},
		"beside another fault":  {slices.Concat(gateway, fault(labapi.RoleCatalog, labapi.Kill, "catalog-0")), 111, 0.5, false},
	} {
		h := run(c.faults, slices.Concat(reads(95, 0.2), reads(c.from, c.length))...)
		if got := broken(h, Demands{}); slices.Contains(got, RulePassedBy) != c.waits {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

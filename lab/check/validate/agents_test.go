package validate

import (
	"slices"
	"testing"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

func TestTheTableAsSeenThroughAnAgent(t *testing.T) {
	var (
		gateway = fault(labapi.RoleGateway, labapi.Pause, "gateway-0")
		noRoute = fault(labapi.RoleGateway, labapi.CutBucket, "gateway-0")
		all     = fault(labapi.RoleGateway, labapi.Kill, "gateway-0", "gateway-1")
		own     = fault(labapi.RoleAgent, labapi.Kill, "agent-0")
		another = fault(labapi.RoleAgent, labapi.Kill, "agent-1")
	)
	for name, c := range map[string]struct {
		faults []history.Fault
		op     history.Op
		want   Rule
	}{
		"read stalls":                      {gateway, get(101, 103.9, 200), ""},
		"read stalls too long":             {gateway, get(101, 104.1, 200), RuleStall},
		"read fails":                       {gateway, get(101, 102, 503), RuleReadsSucceed},
		"write may have met the victim":    {gateway, hugePut(101, 104, 503), ""},
		"but should have been repeated":    {gateway, put(101, 102, 503), RuleWritesSucceed},
		"write fails, but not with 503":    {gateway, hugePut(101, 102, 0), RuleWritesSucceed},
		"write fails long after the fault": {gateway, hugePut(104, 105, 503), RuleWritesSucceed},
		"no bucket there, write fails":     {noRoute, put(109.9, 112, 503), ""},
		"no bucket there, it fails later":  {noRoute, put(110.1, 112, 503), RuleWritesSucceed},
		"no bucket there, read stalls":     {noRoute, get(101, 104.1, 200), RuleStall},
		"no bucket there, write moves":     {noRoute, put(101, 103.9, 200), ""},
		"no bucket there, it moves late":   {noRoute, put(101, 104.1, 200), RuleStall},
		"a paused gateway's moves late":    {gateway, put(101, 104.1, 200), RuleStall},
		"no gateway, 503":                  {all, get(101, 107, 503), ""},
		"no gateway, 500":                  {all, get(101, 107, 500), RuleRefusal},
		"the agent itself is the victim":   {own, get(101, 102, 0), ""},
		"another agent is the victim":      {another, put(101, 102, 503), RuleWritesSucceed},
	} {
		got := broken(run(c.faults, viaAgent("gateway-0", c.op)), Demands{})
		got = slices.DeleteFunc(got, func(r Rule) bool { return r == RuleEvidence }) // no other request meets the victim
		if want := slices.DeleteFunc([]Rule{c.want}, func(r Rule) bool { return r == "" }); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}

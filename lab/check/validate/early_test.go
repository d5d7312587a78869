package validate

import (
	"slices"
	"testing"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

func TestWhatEarlyPartsExcuse(t *testing.T) {
	var (
		noBucket = fault(labapi.RoleBacking, labapi.Pause, "backing")
		own      = fault(labapi.RoleAgent, labapi.Kill, "agent-0")
		paused   = fault(labapi.RoleAgent, labapi.Pause, "agent-0")
		another  = fault(labapi.RoleAgent, labapi.Kill, "agent-1")
		gateway  = fault(labapi.RoleGateway, labapi.Kill, "gateway-0")
	)
	part := func(from float64, early bool) history.Op {
		op := viaAgent("", request(history.Part, from, from+0.1, 200))
		op.Early = early
		return op
	}
	begin, missing := viaAgent("", request(history.Begin, 199, 199.1, 200)), viaAgent("", request(history.Complete, 200, 200.1, 400))
	missing.Code = history.InvalidPart
	earlier, unlisted := viaAgent("", request(history.Begin, 99, 99.1, 200)), missing
	unlisted.Kind = history.Get
	for name, c := range map[string]struct {
		faults []history.Fault
		ops    []history.Op
		want   Rule
	}{
		"early as an outage begins":       {noBucket, []history.Op{part(104, true)}, ""},
		"early deep in an outage":         {noBucket, []history.Op{part(105, true)}, RuleNoBucket},
		"acknowledged as it begins":       {noBucket, []history.Op{part(101, false)}, RuleNoBucket},
		"lost with its agent":             {own, []history.Op{part(99, true), missing}, ""},
		"lost though it was acknowledged": {own, []history.Op{part(99, false), missing}, RuleWritesSucceed},
		"lost though it came later":       {own, []history.Op{part(190, true), missing}, RuleWritesSucceed},
		"lost from a later upload":        {own, []history.Op{part(99, true), begin, missing}, RuleWritesSucceed},
		"lost in a pause of its agent":    {paused, []history.Op{part(99, true), missing}, RuleWritesSucceed},
		"lost with another agent":         {another, []history.Op{part(99, true), missing}, RuleWritesSucceed},
		"not listed by a new agent":       {own, []history.Op{earlier, unlisted}, ""},
		"not listed by its own":           {own, []history.Op{begin, unlisted}, RuleReadsSucceed},
		"lost with a gateway":             {gateway, []history.Op{part(99, true), missing}, RuleWritesSucceed},
	} {
		got := slices.DeleteFunc(broken(run(c.faults, c.ops...), Demands{}), func(r Rule) bool { return r == RuleEvidence })
		if want := slices.DeleteFunc([]Rule{c.want}, func(r Rule) bool { return r == "" }); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}

package validate

import (
	"slices"
	"testing"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

func viaAgent(gateway string, op history.Op) history.Op {
	op.Agent = true
	op.Via = gateway
	return op
}

// hugePut is too large for an agent to repeat.
func hugePut(from, to float64, status int) history.Op {
	op := put(from, to, status)
	op.Bytes = largestRepeated + 1
	return op
}

func TestAGatewaysFaultExcusesLittleAndOnlyUntilItServes(t *testing.T) {
	errorInBody := put(101, 102, 200)
	errorInBody.Outcome, errorInBody.Code = history.Failed, "InternalError"
	for name, c := range map[string]struct {
		op   history.Op
		want Rule
	}{
		"503":                             {put(101, 102, 503), ""},
		"a broken connection":             {put(101, 102, 0), ""},
		"500":                             {put(101, 102, 500), RuleExcuse},
		"500 after a 200":                 {errorInBody, RuleExcuse},
		"403":                             {get(101, 102, 403), RuleExcuse},
		"503 while it recovers":           {put(116, 118, 503), ""},
		"503 after it has served":         {put(118, 119, 503), RuleWritesSucceed},
		"a stall after it has served":     {put(118, 122, 200), RuleStall},
		"an agent's 503 for a small PUT":  {viaAgent("gateway-0", put(101, 102, 503)), RuleWritesSucceed},
		"an agent's 503 in time":          {viaAgent("gateway-0", hugePut(101, 104.9, 503)), ""},
		"an agent's 503 too late":         {viaAgent("gateway-0", hugePut(101, 105.1, 503)), RuleAgentGivesUp},
		"an agent's 503 after all served": {viaAgent("gateway-0", hugePut(118, 119, 503)), RuleWritesSucceed},
		"an agent's 503 for another":      {viaAgent("gateway-1", hugePut(101, 102, 503)), RuleWritesSucceed},
		"an agent's 503 for nobody":       {viaAgent("", hugePut(101, 102, 503)), RuleWritesSucceed},
	} {
		h := run(fault(labapi.RoleGateway, labapi.Pause, "gateway-0"), c.op)
		h.Phases = append(h.Phases, history.Phase{Kind: history.Recovery, From: at(115), To: at(117)})
		wantRule(t, name, h, c.want)
	}
}

// The fault begins at 100 s.
func TestAnAgentsTimeToRefuseAnOlderWriteCountsFromTheFault(t *testing.T) {
	for name, c := range map[string]struct {
		op   history.Op
		want Rule
	}{
		"in time":                   {hugePut(98, 103.9, 503), ""},
		"too late":                  {hugePut(99.9, 104.1, 503), RuleAgentGivesUp},
		"after a long stall before": {hugePut(95, 102.1, 503), RuleAgentGivesUp},
		"as the fault is undone":    {hugePut(113, 117.1, 503), RuleAgentGivesUp},
	} {
		wantRule(t, name, run(fault(labapi.RoleGateway, labapi.Pause, "gateway-0"), viaAgent("gateway-0", c.op)), c.want)
	}
}

func TestALinkedKeyMayBeRefusedAfterAnAgentsWriteOnlyIfTheVictimHadIt(t *testing.T) {
	conditional := put(99, 101, 412)
	conditional.IfAbsent = true
	for name, c := range map[string]struct {
		write history.Op
		want  Rule
	}{
		"the victim had it":       {viaAgent("gateway-0", put(99, 101, 200)), ""},
		"the victim refused it":   {viaAgent("gateway-0", ending(conditional, history.Refused)), ""},
		"another gateway had it":  {viaAgent("gateway-1", put(99, 101, 200)), RuleWritesSucceed},
		"nobody knows who had it": {viaAgent("", put(99, 101, 200)), RuleWritesSucceed},
		"it ended before the cut": {viaAgent("gateway-0", put(98, 99, 200)), RuleWritesSucceed},
	} {
		refused := put(102, 104, 503)
		refused.Gateway = 1
		refused.Code = "SlowDown"
		refused.Key = history.LinkedPrefix + "k"
		c.write.Key = refused.Key
		earlier, audit := put(0, 1, 200), get(1000, 1001, 200)
		earlier.Key, audit.Key = refused.Key, refused.Key
		wantRule(t, name, run(fault(labapi.RoleGateway, labapi.Cut, "gateway-0"), earlier, c.write, refused, audit), c.want)
	}
}

func TestOnlyAnEntryThatIsLostWithItsCopyExcusesARefusedWrite(t *testing.T) {
	gap := fault(labapi.RoleBacking, history.Lose, "log/7", "log-copies/7")
	lasting := fault(labapi.RoleBacking, history.Lose, "log/7", "log-copies/7")
	lasting[0].Undone = at(500)
	for name, c := range map[string]struct {
		faults []history.Fault
		op     history.Op
		want   Rule
	}{
		"a write":          {gap, put(101, 102, 503), ""},
		"another error":    {gap, put(101, 102, 500), RuleWritesSucceed},
		"a read":           {gap, get(101, 102, 503), RuleReadsSucceed},
		"after the repair": {gap, put(116, 117, 503), RuleWritesSucceed},
		"a slow repair":    {lasting, put(121, 122, 503), RuleWritesSucceed},
		"the copy is left": {fault(labapi.RoleBacking, history.Lose, "log/7"), put(101, 102, 503), RuleWritesSucceed},
		"a checkpoint":     {fault(labapi.RoleBacking, history.Lose, "checkpoints/7"), put(101, 102, 503), RuleWritesSucceed},
	} {
		c.op.Code = "ServiceUnavailable"
		wantRule(t, name, run(c.faults, c.op), c.want)
	}
}

func TestAMemberIsLostOnlyUntilItServes(t *testing.T) {
	second := fault(labapi.RoleCatalog, labapi.Cut, "catalog-1")
	second[0].Asked, second[0].Began, second[0].Undoing, second[0].Undone = at(120), at(120), at(125), at(125)
	for rejoined, want := range map[float64]Rule{119: RuleReadsSucceed, 121: ""} {
		h := run(slices.Concat(fault(labapi.RoleCatalog, labapi.Kill, "catalog-0"), second), get(122, 123, 503))
		h.Phases = append(h.Phases,
			history.Phase{Kind: history.Recovery, From: at(115), To: at(116)}, history.Phase{Kind: history.Rejoin, From: at(115), To: at(rejoined)})
		wantRule(t, at(rejoined).String(), h, want)
	}
}

func TestSomeFaultsExcuseNobodyElse(t *testing.T) {
	linkedAlone := fault(labapi.RoleBacking, labapi.Errors, "backing")
	linkedAlone[0].LinkedOnly = true
	wantRule(t, "a linked bucket fails", run(linkedAlone, put(101, 102, 503)), RuleWritesSucceed)
	wantRule(t, "hang-ups are lost", run(fault(labapi.RoleGateway, labapi.LoseHangUps, "gateway-0"), put(101, 102, 503)), RuleWritesSucceed)
	drained := run(fault(labapi.RoleGateway, labapi.Drain, "gateway-0"), put(101, 102, 0), viaAgent("gateway-0", put(101, 102, 503)))
	wantRule(t, "a gateway drains", drained, RuleWritesSucceed)
}

func TestOnlyItsVictimShowsThatAFaultBit(t *testing.T) {
	elsewhere := put(101, 116, 200)
	elsewhere.Gateway = 1
	for name, c := range map[string]struct {
		op   history.Op
		felt bool
	}{
		"a failure":               {put(101, 102, 503), true},
		"a stall until the end":   {put(110, 116, 200), true},
		"a stall that ends early": {put(101, 103, 200), false},
		"a stall elsewhere":       {elsewhere, false},
	} {
		h := run(fault(labapi.RoleGateway, labapi.Pause, "gateway-0"), c.op)
		if felt := len(unfelt(h, []string{"gateway pause"})) == 0; felt != c.felt {
			t.Errorf("%s: felt is %v", name, felt)
		}
	}
}

func TestAfterAWrongClockOnlyAMisdatedRequestMayGet403(t *testing.T) {
	const tooSkewed = "RequestTimeTooSkewed"
	skew := fault(labapi.RoleGateway, labapi.Skew, "gateway-0")
	skew[0].ByS = 3 * 24 * 3600
	for name, c := range map[string]struct {
		faults   []history.Fault
		op       history.Op
		code     string
		misdated bool
		want     Rule
	}{
		"misdated":       {skew, put(116, 117, 403), tooSkewed, true, ""},
		"rightly dated":  {skew, put(116, 117, 403), tooSkewed, false, RuleExcuse},
		"another error":  {skew, put(116, 117, 403), "AccessDenied", true, RuleExcuse},
		"another fault":  {fault(labapi.RoleGateway, labapi.Kill, "gateway-0"), put(101, 102, 403), tooSkewed, true, RuleExcuse},
		"once it serves": {skew, put(200, 201, 403), tooSkewed, true, RuleWritesSucceed},
	} {
		c.op.Code = c.code
		c.op.Misdated = c.misdated
		wantRule(t, name, run(c.faults, c.op), c.want)
	}
}

func TestAClientWithAnExpiringKeyMayBeMisledForOneMoreRequest(t *testing.T) {
	skew := fault(labapi.RoleGateway, labapi.Skew, "gateway-0")
	skew[0].ByS = 3 * 24 * 3600
	key := &history.Grant{Expires: at(3600)}
	for name, c := range map[string]struct {
		grant  *history.Grant
		before float64
		want   Rule
	}{
		"its last answer had the wrong date": {key, 114, ""},
		"its last answer had the right one":  {key, 116, RuleWritesSucceed},
		"it has the lasting key":             {nil, 114, RuleWritesSucceed},
	} {
		misdated := put(118, 119, 403)
		misdated.Code, misdated.Misdated, misdated.Grant = "RequestTimeTooSkewed", true, c.grant
		h := run(skew, get(c.before, c.before+0.5, 200), misdated)
		h.Phases = append(h.Phases, history.Phase{Kind: history.Recovery, From: at(115), To: at(117)})
		wantRule(t, name, h, c.want)
	}
}

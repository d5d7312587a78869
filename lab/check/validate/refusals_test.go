package validate

import (
	"testing"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

func TestAWriteMayFailOnlyIfItsKeyExpiresMeanwhile(t *testing.T) {
	for expires, rule := range map[float64]Rule{0.9: RuleWritesSucceed, 1.5: "", 2.1: RuleWritesSucceed} {
		op := put(1, 2, 503)
		op.Code, op.Grant = "ServiceUnavailable", &history.Grant{Expires: at(expires)}
		wantRule(t, at(expires).String(), run(nil, op), rule)
	}
}

func TestACopyInPartsMayFailOnlyOntoItselfAndBesideAChange(t *testing.T) {
	part, complete := request(history.CopyPart, 2, 3, 200), request(history.Complete, 4, 5, 412)
	part.Upload, part.Source = "u", part.Key
	complete.Upload, complete.Outcome, complete.Code = "u", history.Failed, "ConditionalRequestConflict"
	begin := request(history.Begin, 1.2, 1.3, 200)
	begin.Upload = "u"
	excused := func(change history.Op) bool {
		ops := []history.Op{complete, begin, part, change}
		return overtakenCopies(ops)[&ops[0]]
	}
	if !excused(put(3, 4, 200)) || !excused(put(1.5, 1.6, 200)) || excused(put(0, 1, 200)) || excused(put(6, 7, 200)) || excused(get(3, 4, 200)) {
		t.Error("only a change during the copy is an excuse")
	}
	done := request(history.Complete, 4, 5, 200)
	done.Upload = "u"
	undoes := func(change history.Op) bool { return len(undoingCopies([]history.Op{done, begin, part, change})) > 0 }
	if !undoes(put(1.5, 1.6, 200)) || undoes(put(0, 1.6, 200)) || undoes(put(3, 4.5, 200)) {
		t.Error("the copy must fail just if a write surely came after its beginning")
	}
	part.Source = "other"
	if excused(put(3, 4, 200)) {
		t.Error("a copy of another key was excused")
	}
}

func TestOnlyALongCopyMayBeRefusedInTheBodyOfA200(t *testing.T) {
	var (
		hangs     = fault(labapi.RoleBacking, labapi.Hangs, "backing")
		away      = fault(labapi.RoleBacking, labapi.Pause, "backing")
		throttled = fault(labapi.RoleBacking, labapi.Throttle, "backing")
	)
	const own, linked = "k", history.LinkedPrefix + "k"
	for name, c := range map[string]struct {
		faults    []history.Fault
		kind      history.Kind
		key, code string
		took      float64
		logged    int
		want      Rule
	}{
		"a copy":                    {hangs, history.Copy, linked, "SlowDown", 15, 503, ""},
		"a part":                    {hangs, history.CopyPart, own, "ServiceUnavailable", 15, 503, ""},
		"a linked Complete":         {hangs, history.Complete, linked, "ServiceUnavailable", 15, 503, ""},
		"a copy that breaks off":    {hangs, history.Copy, linked, "", 15, 503, ""},
		"beside a slow bucket":      {throttled, history.Copy, own, "SlowDown", 15, 503, ""},
		"a short copy":              {hangs, history.Copy, linked, "SlowDown", 9, 503, RuleRefusal},
		"a short part":              {hangs, history.CopyPart, own, "SlowDown", 9, 503, RuleRefusal},
		"short, and broken off":     {hangs, history.Copy, linked, "", 9, 503, RuleRefusal},
		"short, beside a slow one":  {throttled, history.Copy, own, "SlowDown", 9, 503, RuleSlowDown},
		"an own Complete":           {hangs, history.Complete, own, "SlowDown", 15, 503, RuleRefusal},
		"a PUT":                     {hangs, history.Put, linked, "SlowDown", 15, 503, RuleRefusal},
		"another error":             {hangs, history.Copy, linked, "InternalError", 15, 500, RuleRefusal},
		"logged as a success":       {hangs, history.Copy, linked, "SlowDown", 15, 200, RuleLogged},
		"late for a bucket's death": {away, history.Copy, linked, "ServiceUnavailable", 11, 503, RuleQuickRefusal},
		"with no fault":             {nil, history.Copy, own, "ServiceUnavailable", 15, 503, RuleWritesSucceed},
	} {
		op := ending(request(c.kind, 101, 101+c.took, 200), history.Failed)
		op.Key, op.Code, op.RequestID = c.key, c.code, "id"
		audit := ending(get(1000, 1001, 404), history.Absent)
		audit.Key, audit.Version = linked, history.Version{}
		h := run(c.faults, op, audit)
		h.Logged = map[string]int{"id": c.logged}
		wantRule(t, name, h, c.want)
	}
}

func TestTheTimeToRefuseAWriteLeavesOutWhatItsOwnProxyHeld(t *testing.T) {
	for answered, want := range map[float64]Rule{114.9: "", 115.1: RuleQuickRefusal} {
		op := put(101, answered, 503)
		op.Late, op.Held = true, at(4)
		away := fault(labapi.RoleBacking, labapi.Pause, "backing")
		away[0].Undoing, away[0].Undone = at(120), at(120)
		wantRule(t, at(answered).String(), run(away, op), want)
	}
}

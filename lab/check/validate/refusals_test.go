package validate

import (
	"testing"

	"mayfly/lab/check/history"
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
	complete.Upload, complete.Outcome, complete.Code = "u", history.Failed, "PreconditionFailed"
	excused := func(change history.Op) bool {
		ops := []history.Op{complete, part, change}
		return overtakenCopies(ops)[&ops[0]]
	}
	if !excused(put(3, 4, 200)) || excused(put(0, 1, 200)) || excused(put(6, 7, 200)) || excused(get(3, 4, 200)) {
		t.Error("only a change during the copy is an excuse")
	}
	part.Source = "other"
	if excused(put(3, 4, 200)) {
		t.Error("a copy of another key was excused")
	}
}

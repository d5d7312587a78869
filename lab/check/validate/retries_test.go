package validate

import (
	"slices"
	"testing"

	"mayfly/lab/check/history"
)

func TestARepeatedWriteIsJudgedByWhatItsCallerSaw(t *testing.T) {
	try := func(n int, op history.Op) history.Op {
		op.Key, op.Try = "retried", n
		return op
	}
	deletion := try(1, request(history.Delete, 105, 106, 200))
	deletion.Version = history.Version{}
	revived := try(0, get(1000, 1001, 200))
	absent := revived
	absent.Outcome, absent.Version = history.Absent, history.Version{}
	unsent := try(2, put(103, 104, 0))
	unsent.Outcome = history.Unsent
	failed, repeated := try(1, put(101, 103, 503)), try(2, put(103, 104, 200))
	for name, c := range map[string]struct {
		ops  []history.Op
		want []Rule
	}{
		"the delete stands":                  {[]history.Op{failed, repeated, deletion, absent}, nil},
		"the first try undoes the delete":    {[]history.Op{failed, repeated, deletion, revived}, []Rule{RuleNotUndone}},
		"a delete instead of a retry stands": {[]history.Op{failed, deletion, absent}, nil},
		"a delete is lost to a failed put":   {[]history.Op{failed, deletion, revived}, []Rule{RuleNotUndone}},
		"a call that failed may have acted":  {[]history.Op{failed, unsent, revived}, nil},
	} {
		if got := broken(run(nil, c.ops...), Demands{SafetyOnly: true}); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

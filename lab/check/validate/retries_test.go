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

func TestAPartThatWasGivenUpMayNotReplaceALaterOne(t *testing.T) {
	onUpload := func(kind history.Kind, from float64, status int, parts uint32) history.Op {
		op := request(kind, from, from+1, status)
		op.Key, op.Upload, op.Parts, op.Try = "quit-part-1", "upload", history.Version{Write: parts}, 1
		return op
	}
	for listed, want := range map[uint32][]Rule{2: {RuleNotUndone}, 3: nil} {
		listing, object := get(1000, 1001, 200), get(1000, 1001, 404)
		listing.Key, listing.Version = "upload", history.Version{Write: listed}
		object.Key, object.Version, object.Outcome = "quit-part-1", history.Version{}, history.Absent
		h := run(nil, onUpload(history.Begin, 100, 200, 1), onUpload(history.Part, 102, 0, 2), onUpload(history.Part, 104, 200, 3), listing, object)
		if got := broken(h, Demands{SafetyOnly: true, Quits: []string{"part"}}); !slices.Equal(got, want) {
			t.Errorf("parts %d: got %q, want %q", listed, got, want)
		}
	}
}

package catalog

import (
	"testing"

	"mayfly/internal/object"
)

func TestReplaceNoteHasFormatFive(t *testing.T) {
	e := Entry{Number: 9, Commands: []Command{{NotesACL: true, Op: Delete{Key: "k"}}, {Op: ReplaceNote{"name", "old", "new"}}}}
	compareWithStored(t, "testdata/entry-v5.hex", e)
	if first := e.Seal()[0]; first != 5 {
		t.Errorf("the entry has format %d", first)
	}
}

func TestANoteIsReplacedOnlyIfItHasTheGivenText(t *testing.T) {
	s := newState(t.Context(), emptyKV{})
	for i, step := range []struct {
		op   Op
		want error
	}{
		{ReplaceNote{"n", "a", ""}, nil},
		{ReplaceNote{"n", "a", "b"}, object.ErrPreconditionFailed},
		{SetLinkedSource{"n", "a"}, nil},
		{ReplaceNote{"n", "", "b"}, object.ErrPreconditionFailed},
		{ReplaceNote{"n", "a", "b"}, nil},
		{ReplaceNote{"n", "a", "b"}, nil},
		{ReplaceNote{"n", "a", ""}, object.ErrPreconditionFailed},
		{ReplaceNote{"n", "b", ""}, nil},
		{ReplaceNote{"n", "", "c"}, nil},
		{SetLinkedSource{"n", "d"}, object.ErrPreconditionFailed},
	} {
		if err := s.perform(Command{Op: step.op}); err != step.want {
			t.Errorf("step %d, %+v: %v", i, step.op, err)
		}
	}
}

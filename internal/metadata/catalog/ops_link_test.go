package catalog

import (
	"context"
	"testing"

	"mayfly/internal/object"
)

type emptyKV struct{ KV }

func (emptyKV) Peek(_ context.Context, keys ...string) ([][]byte, int64, error) {
	return make([][]byte, len(keys)), 1, nil
}

func emptyState(t *testing.T) *state { return newState(t.Context(), newView(emptyKV{}, Head{})) }

func TestANoteIsReplacedOnlyIfItHasTheGivenText(t *testing.T) {
	s := emptyState(t)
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
		if err := step.op.apply(s); err != step.want {
			t.Errorf("step %d, %+v: %v", i, step.op, err)
		}
	}
}

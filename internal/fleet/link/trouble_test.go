package link

import (
	"testing"

	"mayfly/internal/fleet/wire"
)

func TestFunctionsThatKeepFailingAreNotHiddenByTheOthers(t *testing.T) {
	h := &Hub{}
	call := func(slot wire.Slot, err error) {
		h.trouble.invoked(wire.Wake{Instance: wire.Instance{Slot: slot}}, err)
		h.trouble.served(slot, err == nil)
	}
	for round, want := range []int{0, 0, 4} {
		for slot := range wire.Slot(4) {
			call(slot, ErrExited)
			call(100, nil)
		}
		if got := h.Trouble(); got.Crashed.Functions != want || got.Unlinked.Functions != want {
			t.Errorf("after round %d: %+v, want %d functions", round, got, want)
		}
	}
	call(0, nil)
	if got := h.Trouble().Crashed.Functions; got != 3 {
		t.Errorf("%d are broken after one has recovered", got)
	}
}

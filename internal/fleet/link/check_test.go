package link

import (
	"context"
	"testing"

	"mayfly/internal/fleet/wire"
)

// dryRuns gives every check the same outcome.
type dryRuns struct {
	Invoker
	outcome error
}

func (d *dryRuns) Check(context.Context, wire.Slot) error { return d.outcome }

func TestADryRunEndsOnlyTheRefusalsOfDryRuns(t *testing.T) {
	platform := &dryRuns{outcome: ErrPlatform}
	hub := New(Config{Invoker: platform})
	refusedAfterACheck := func() bool {
		hub.Check(t.Context(), wire.NewSlot(0, 0))
		return hub.Trouble().Refused.Functions > 0
	}
	if !refusedAfterACheck() {
		t.Error("a refused dry run is not reported")
	}
	platform.outcome = nil
	if refusedAfterACheck() {
		t.Error("it is still reported after one that passed")
	}
	hub.trouble.invoked(wire.Wake{}, ErrPlatform)
	if !refusedAfterACheck() {
		t.Error("a dry run hides the refusal of a real call")
	}
	hub.trouble.invoked(wire.Wake{}, nil)
	if refusedAfterACheck() {
		t.Error("that is still reported after a call that ran")
	}
}

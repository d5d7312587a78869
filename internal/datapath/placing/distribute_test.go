package placing

import (
	"slices"
	"testing"
	"time"

	"mayfly/internal/fleet/wire"
)

func TestABatchLeavesAsSteadilyAsItWasGathered(t *testing.T) {
	for _, c := range []struct {
		name             string
		gathered, leaves time.Duration
		hurry            bool
	}{
		{name: "full early", gathered: BatchAge / 2, leaves: BatchAge / 2},
		{name: "after a late timer", gathered: 2 * BatchAge, leaves: BatchAge},
		{name: "in a hurry", gathered: BatchAge, leaves: BatchAge / 4, hurry: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := batch{start: time.Now(), spread: spreadOf(c.gathered, c.hurry)}
			const steps = 8
			woken := make([]int, steps)
			for slot := range wire.Slot(wire.SlotsPerShard) {
				after := b.turnOf(slot).Sub(b.start)
				if after < 0 || after >= c.leaves {
					t.Fatalf("slot %d has its turn after %v", slot, after)
				}
				woken[after*steps/c.leaves]++
			}
			if slices.Max(woken) > wire.SlotsPerShard/steps+2 {
				t.Errorf("instances woken in each eighth of %v: %v", c.leaves, woken)
			}
		})
	}
}

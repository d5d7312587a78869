package directory

import (
	"testing"
	"time"

	"mayfly/internal/fleet/pool"
)

func TestEveryVacantSlotIsCalledWithinTwoWeeksEvenIfTheStoreIdlesAtNight(t *testing.T) {
	const slots, twoWeeks = 128, 14 * 24 * time.Hour
	start := time.Date(2027, 1, 5, 0, 7, 0, 0, time.UTC)
	called := map[int]bool{}
	for now := start; now.Sub(start) < twoWeeks; now = now.Add(keepActiveEvery) {
		var instances []pool.Known
		if now.Hour() >= 8 && now.Hour() < 18 {
			instances = []pool.Known{{Index: 0}}
		}
		index, due := vacantSlotDue(now, slots, instances)
		if due && (instances == nil || index == 0) {
			t.Fatalf("at %v slot %d was called, with the instances %v", now, index, instances)
		}
		if due {
			called[index] = true
		}
	}
	if len(called) != slots-1 {
		t.Errorf("only %d of %d vacant slots were called", len(called), slots-1)
	}
}

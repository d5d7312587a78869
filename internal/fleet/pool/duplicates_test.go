package pool_test

import (
	"testing"
	"time"

	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/pool/pooltest"
)

func loadedWorld(t *testing.T, fleet pool.Fleet) *world {
	fleet.InstanceMemory, fleet.Data, fleet.Parity = 256<<20, 10, 4
	w := newWorld(t, fleet.Shard(0), 1)
	for i := range 50 {
		w.write(pooltest.Stripe("a", i, 10))
	}
	w.advance(5 * time.Second)
	return w
}

func TestSlotsWithDuplicatesRestAFewAtATimeUntilNoneIsLeft(t *testing.T) {
	for name, fleet := range map[string]pool.Fleet{
		"with free slots": {MaxInstances: 128, MinInstances: 48},
		"at the cap":      {MaxInstances: 32},
	} {
		w := loadedWorld(t, fleet)
		for _, c := range w.platform.Copies()[:10] {
			w.platform.Start(c.Instance.Slot)
		}
		for minute := range 120 {
			w.advance(time.Minute)
			w.check()
			for _, s := range w.known {
				if !w.read(s) {
					t.Fatalf("%s: after %d minutes a read missed", name, minute)
				}
			}
			if n := len(w.pool.Snapshot(w.now()).Instances); n < max(30, fleet.MinInstances-8) {
				t.Fatalf("%s: after %d minutes only %d instances are left", name, minute, n)
			}
		}
		copies := w.platform.Copies()
		for i := 1; i < len(copies); i++ {
			if copies[i].Instance.Slot == copies[i-1].Instance.Slot {
				t.Errorf("%s: slot %v still has two copies", name, copies[i].Instance.Slot)
			}
		}
	}
}

func TestTheAccountsRateLimitCostsNoInstance(t *testing.T) {
	w := loadedWorld(t, pool.Fleet{MaxInstances: 32})
	for range 600 { // only one call in ten gets through
		w.platform.OverLimit = true
		w.advance(900 * time.Millisecond)
		w.platform.OverLimit = false
		w.advance(100 * time.Millisecond)
	}
	if lost := w.pool.Snapshot(w.now()).Counters.Lost; lost > 0 {
		t.Errorf("%d instances were given up", lost)
	}
}

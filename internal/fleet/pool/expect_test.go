package pool_test

import (
	"testing"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/pool/pooltest"
)

func TestAnExpectedStripeFindsInstancesReadyUnlessItIsDeletedFirst(t *testing.T) {
	w := newWorld(t, pool.Fleet{MaxInstances: 128, InstanceMemory: 256 << 20, Data: 10, Parity: 4}.Shard(0), 1)
	kept, deleted := pooltest.Stripe("kept", 0, 10), pooltest.Stripe("deleted", 0, 10)
	w.pool.Expect(w.now(), kept)
	w.pool.Expect(w.now(), deleted)
	w.pool.Forget(w.now(), deleted.ID)
	w.advance(time.Second)

	if w.pool.Locate(w.now(), kept, fleet.WholeRead(kept)).Refill || !w.pool.Arriving(kept.ID) {
		t.Error("the pool does not wait for the stripe's gateway")
	}
	if targets, wait := w.pool.Place(w.now(), kept, fleet.Written, true); wait || len(targets) != 14 {
		t.Errorf("got %d targets, and wait is %t", len(targets), wait)
	}
	if targets, _ := w.pool.Place(w.now(), deleted, fleet.Written, true); len(targets) > 0 {
		t.Errorf("the deleted stripe got %d targets", len(targets))
	}
}

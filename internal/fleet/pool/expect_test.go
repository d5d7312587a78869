package pool_test

import (
	"testing"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/pool/pooltest"
	"mayfly/internal/stripe"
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

func TestRecoveryLoadsTheLaterStripesOfAnObjectOnlyOnceItsGatewayHasRoom(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 64, InstanceMemory: 256 << 20}, 10)
	start, later := pooltest.Stripe("large", 0, 10), pooltest.Stripe("large", 8, 10)
	start.ID.Attempt, later.ID.Attempt = 1, 1 // of the first part
	isInMemory := func(s stripe.Stripe) bool { return len(w.pool.Locate(w.now(), s, fleet.Use{}).Holders) >= 10 }
	w.pool.Unplaced(w.now(), start)
	w.pool.Unplaced(w.now(), later)
	for range 20 {
		w.pool.YieldGateway(w.now())
		w.advance(time.Second)
	}
	if !isInMemory(start) || isInMemory(later) {
		t.Errorf("during the overload, the start is in memory: %t, and the later stripe: %t", isInMemory(start), isInMemory(later))
	}
	w.advance(5 * time.Second)
	if !isInMemory(later) {
		t.Error("the later stripe is not in memory after the overload")
	}
}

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

func TestRecoveryMendsStripesAtOnceButLoadsThemOnlyOnceItsGatewayHasRoom(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 64, InstanceMemory: 256 << 20}, 100)
	unplaced := pooltest.Stripe("unplaced", 0, 10)
	holders := func() int { return len(w.pool.Locate(w.now(), unplaced, fleet.Use{}).Holders) }
	w.killKnown(w.platform.Copies()[0])
	w.pool.Unplaced(w.now(), unplaced)
	for range 20 {
		w.pool.YieldGateway(w.now())
		w.advance(time.Second)
	}
	if holders() > 0 || len(w.rebuilds()) == 0 || w.degraded() > 1 {
		t.Errorf("during the overload, the stripe has %d holders, and %d rebuilds leave %d stripes degraded", holders(), len(w.rebuilds()), w.degraded())
	}
	w.advance(5 * time.Second)
	if holders() < 10 {
		t.Errorf("after the overload, the stripe has %d holders", holders())
	}
}

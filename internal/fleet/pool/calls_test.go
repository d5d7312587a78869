package pool_test

import (
	"testing"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/pool/pooltest"
)

func TestALaterPartHasHalfTheParityAndGetsItBack(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 40, InstanceMemory: 256 << 20}, 0)
	part, tail := pooltest.Stripe("part", 0, 5), pooltest.Stripe("tail", 0, 5)
	part.Size, tail.Size = 8<<20, 1<<20
	if a, b := w.write(part), w.write(tail); a != 7 || b != 9 {
		t.Fatalf("a part got %d chunks, and a small last one %d", a, b)
	}
	for _, h := range w.pool.Locate(w.now(), part, fleet.Use{}).Holders[4:6] {
		w.killKnown(w.platform.Find(h.Instance))
	}
	if !w.read(part) {
		t.Error("two losses made it miss")
	}
	w.advance(2 * time.Second)
	w.check()
	if s := w.pool.Stat(w.now(), part); s.Columns != 7 || w.degraded() > 0 {
		t.Errorf("%d columns after recovery, and %d stripes degraded", s.Columns, w.degraded())
	}
}

func TestRecoveryLeavesAPeaksInvocationsToUsers(t *testing.T) {
	// A shard of 5,000 instances may make 1,250 calls a second, and a read makes 14.
	restores := func(readsASecond int) (n int) {
		w := filled(t, pool.Fleet{MaxInstances: 5000, InstanceMemory: 256 << 20}, 1500)
		traffic := func(seconds int) {
			for i := range seconds * readsASecond {
				w.pool.Locate(w.now(), w.known[i], fleet.WholeRead(w.known[i]))
				w.advance(time.Second / time.Duration(readsASecond))
			}
		}
		traffic(1)
		w.killKnown(w.platform.Copies()[0])
		traffic(2)
		for _, a := range w.rebuilds() {
			if a.Kind == pool.Restore {
				n++
			}
		}
		if w.advance(10 * time.Second); w.degraded() > 0 {
			t.Errorf("beside %d reads a second, %d stripes stay degraded", readsASecond, w.degraded())
		}
		return n
	}
	if quiet, peak := restores(5), restores(80); quiet < 20 || peak > 0 {
		t.Errorf("%d restores beside few reads, and %d at a peak", quiet, peak)
	}
}

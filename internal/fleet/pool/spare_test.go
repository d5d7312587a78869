package pool_test

import (
	"testing"
	"time"

	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/pool/pooltest"
	"mayfly/internal/stripe"
)

func firstStripe(i int) stripe.Stripe {
	s := pooltest.Stripe("first", 0, 10)
	s.ID.Attempt = uint64(i)<<16 | 1
	return s
}

func TestOnlyTheNewestFirstStripesHaveSpareParity(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 40, InstanceMemory: 256 << 20, Spare: 4}, 0)
	second, laterPart := firstStripe(1000), firstStripe(1001)
	second.ID.Index, laterPart.ID.Attempt = 1, laterPart.ID.Attempt+1
	if a, b := w.write(second), w.write(laterPart); a != 14 || b != 14 {
		t.Fatalf("stripes inside an object got %d and %d chunks", a, b)
	}
	const objects = 300
	for i := range objects {
		if n := w.write(firstStripe(i)); n != 18 {
			t.Fatalf("object %d got %d chunks", i, n)
		}
	}
	holders := func(i int) int { return len(w.pool.Locate(w.now(), firstStripe(i), true).Holders) }
	for _, when := range []string{"under the first owner", "under the next"} {
		w.advance(time.Minute)
		w.check()
		var spare int64
		for i := range objects {
			if holders(i) < 14 {
				t.Fatalf("%s: object %d has %d chunks", when, i, holders(i))
			}
			spare += int64((holders(i) - 14) * firstStripe(i).ChunkSize())
		}
		if share := float64(spare) / float64(40*w.cfg.Capacity); share < 0.04 || share > 0.05 {
			t.Fatalf("%s: spare parity takes %.3f of the pool", when, share)
		}
		if w.term == 1 && (holders(0) != 14 || holders(objects-1) != 18) {
			t.Fatalf("the oldest has %d chunks and the newest %d", holders(0), holders(objects-1))
		}
		w.takeOver(w.pool.Handoff(), 2)
	}
}

func TestSpareParityMakesDoWithTheInstancesThereAre(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 15, InstanceMemory: 256 << 20, Spare: 4}, 0)
	if n := w.write(firstStripe(0)); n != 15 {
		t.Fatalf("got %d chunks", n)
	}
}

package pool_test

import (
	"fmt"
	"testing"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/pool/pooltest"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// holding counts the copies that have a chunk of a stripe.
func (w *world) holding(s stripe.Stripe) (n int) {
	for _, c := range w.platform.Copies() {
		for id := range c.Chunks {
			if id.Stripe == s.ID {
				n++
			}
		}
	}
	return n
}

// evict reports whether the eviction was complete within 20 s.
func (w *world) evict(s stripe.Stripe) bool {
	w.pool.Evict(w.now(), s.ID)
	for range 800 {
		if w.pool.Evicted(w.now(), s) {
			return true
		}
		w.advance(25 * time.Millisecond)
	}
	return false
}

func (w *world) pauseAll(paused bool) {
	for _, c := range w.platform.Copies() {
		c.Paused = paused
	}
}

func TestAnEvictionIsCompleteOnlyWhenNoInstanceHoldsTheStripe(t *testing.T) {
	for name, before := range map[string]func(*testing.T, *world){
		"as it is":          func(*testing.T, *world) {},
		"under a new owner": func(_ *testing.T, w *world) { w.takeOver(w.pool.Handoff(), 2) },
		"after it was forgotten": func(_ *testing.T, w *world) {
			w.pool.Forget(w.now(), w.known[0].ID)
			w.advance(8200 * time.Millisecond)
		},
		"after a pause": func(t *testing.T, w *world) {
			w.pauseAll(true)
			if w.evict(w.known[0]) {
				t.Error("paused instances were taken to have dropped it")
			}
			w.pauseAll(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := filled(t, pool.Fleet{MaxInstances: 32, InstanceMemory: 64 << 20}, 3)
			before(t, w)
			if complete := w.evict(w.known[0]); !complete || w.holding(w.known[0]) > 0 {
				t.Errorf("complete is %v, and %d instances hold it", complete, w.holding(w.known[0]))
			}
		})
	}
}

func TestNoLaterOwnerTakesAnEvictedStripeFromAStray(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 14, InstanceMemory: 64 << 20}, 2)
	evicted, other := w.known[0], w.known[1]
	before := w.pool.Handoff()
	for _, c := range w.platform.Copies()[:4] {
		c.Paused = true
	}
	if !w.evict(evicted) || w.holding(evicted) == 0 {
		t.Fatalf("the eviction is incomplete, or has left no stray: %d hold the stripe", w.holding(evicted))
	}
	saved := w.pool.Handoff()
	if w.pool.IsOnRecord(before) || !w.pool.IsOnRecord(saved) {
		t.Error("a record from before the eviction is enough, or one from after it is not")
	}
	saved.Complete = false
	w.pauseAll(false)
	w.takeOver(saved, 2)
	w.advance(time.Minute)
	if w.holding(evicted) > 0 || w.holding(other) < 10 {
		t.Errorf("%d instances hold the evicted stripe, and %d the other", w.holding(evicted), w.holding(other))
	}
}

func TestNoOwnerOfARebuiltCatalogTakesAnEvictedStripeFromAStray(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 14, InstanceMemory: 64 << 20}, 1)
	for _, c := range w.platform.Copies()[:4] {
		c.Paused = true
	}
	if !w.evict(w.known[0]) {
		t.Fatal("the eviction is incomplete")
	}
	w.pauseAll(false)
	w.takeOver(pool.Handoff{Evicted: w.pool.DistrustsStrays()}, 2) // which is all that the bucket keeps
	w.advance(time.Minute)
	if n := w.holding(w.known[0]); n > 0 {
		t.Errorf("%d instances hold the evicted stripe", n)
	}
}

func TestARestoreThatAnEvictionOvertakesPlacesNothing(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 32, InstanceMemory: 64 << 20}, 3)
	s := w.known[0]
	if !w.evict(s) {
		t.Fatal("the eviction is not complete")
	}
	w.restore(pool.Action{Kind: pool.Restore, Chunk: stripe.Chunk{Stripe: s}})
	w.advance(time.Minute)
	if n := w.holding(s); n > 0 {
		t.Errorf("%d instances hold it again", n)
	}
	w.read(s)
	if w.holding(s) == 0 {
		t.Error("a reader does not bring it back")
	}
}

func TestAnInventoryCannotSwellTheDirectory(t *testing.T) {
	inventory := make([]stripe.Chunk, 300_000)
	for i := range inventory {
		inventory[i].Stripe = stripe.Stripe{ID: stripe.ID{Attempt: 1, Index: uint32(i)}, Size: 1, Data: 1}
	}
	config := pool.Fleet{MinInstances: 1, MaxInstances: 32, InstanceMemory: 128 << 20, Data: 10, Parity: 4}.Shard(0)
	p := pool.New(config, wire.Generation{Epoch: 1, Term: 1}, pool.Handoff{}, 1)
	p.Tick(0)
	p.Done(0, p.Actions()[0], pool.Result{Boot: 1, Capacity: 1 << 60, Inventory: inventory})
	if s := p.Snapshot(0); s.Stripes > 100_000 || s.Capacity > 10<<30 {
		t.Errorf("one instance added %d stripes, and room for %d bytes", s.Stripes, s.Capacity)
	}
}

func TestInstancesOfALaterEpochAreDismissedOnceTheClaimIsSeenToStand(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 16, InstanceMemory: 64 << 20}, 1)
	for _, c := range w.platform.Copies() {
		c.Instance.Generation.Epoch = 5 // and then the store was restored from a backup
	}
	w.takeOver(pool.Handoff{}, 2)
	w.advance(time.Second)
	w.pool.Confirm(0) // a check that began before they answered proves nothing
	w.advance(time.Second)
	if !w.pool.Deposed() || w.holding(w.known[0]) == 0 {
		t.Fatal("a pool that may have a successor went on")
	}
	w.pool.Confirm(w.now())
	w.advance(2 * time.Second)
	if n := w.write(pooltest.Stripe("new", 1, 10)); n < 14 {
		t.Errorf("a stripe was put on %d instances", n)
	}
}

func TestAStripeWhoseWriterWaitedAndLeftIsLoaded(t *testing.T) {
	w := newWorld(t, pool.Fleet{MaxInstances: 16, InstanceMemory: 64 << 20, Data: 10, Parity: 4}.Shard(0), 1)
	s := pooltest.Stripe("data", 1, 10)
	if _, wait := w.pool.Place(w.now(), s, fleet.Written, true); !wait {
		t.Fatal("the writer was not told to wait")
	}
	w.advance(20 * time.Second)
	if w.degraded() > 0 || w.holding(s) == 0 {
		t.Errorf("%d stripes stay degraded", w.degraded())
	}
}

func TestAnInstanceThatIsAdoptedDropsUselessChunksPromptly(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 16, InstanceMemory: 64 << 20}, 1)
	c, unknown := w.platform.Copies()[0], pooltest.Stripe("unknown", 1, 10)
	slot := c.Instance.Slot
	w.killKnown(c)
	w.platform.Put(w.platform.Start(slot), stripe.Chunk{Stripe: unknown}, nil)
	w.advance(time.Second)
	if w.holding(unknown) > 0 {
		t.Error("the chunk is still held")
	}
}

func TestTheColdestStripeOfAFullPoolDoesNotWaitForRoomForEver(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 14, InstanceMemory: 64 << 20}, 0)
	w.swamped, w.platform.Bucket = true, pool.Failed
	w.pool.Unplaced(w.now(), pooltest.Stripe("cold", 0, 10))
	w.advance(2 * time.Minute)
	for i := range 29 { // exactly as many as fit
		w.write(pooltest.Stripe("hot", i, 10))
	}
	w.swamped, w.platform.Bucket = false, pool.OK
	w.advance(10 * time.Minute)
	if s := w.pool.Snapshot(w.now()); s.Degraded > 0 || s.Backlog > 0 {
		t.Errorf("%d stripes stay degraded, backlog %d", s.Degraded, s.Backlog)
	}
}

func TestFillsThatFailTogetherDoNotPutRecoveryOffForMinutes(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 16, InstanceMemory: 64 << 20}, 0)
	w.platform.Bucket = pool.Failed
	w.pool.Unplaced(w.now(), pooltest.Stripe("data", 0, 10))
	w.advance(5 * time.Second)
	w.platform.Bucket = pool.OK
	w.advance(20 * time.Second)
	if w.degraded() > 0 {
		t.Error("an outage of 5 s is not made good after 20 s")
	}
}

func TestTheTailOfAnObjectThatIsReadEvery25SecondsReturnsToAFullPool(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 14, InstanceMemory: 64 << 20}, 40)
	tail, inMemory := pooltest.Stripe("large", 20, 10), false
	for second := range 80 {
		if second%3 == 0 {
			w.write(pooltest.Stripe(fmt.Sprint("new", second), 0, 10))
		}
		if second%25 == 0 {
			inMemory = w.read(tail)
		}
		w.advance(time.Second)
	}
	if !inMemory {
		t.Error("the fourth read came from the bucket")
	}
}

func TestATailThatWasReadAndThenEvictedReturnsAtItsNextRead(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 14, InstanceMemory: 64 << 20}, 0)
	for i := range 40 { // starts of objects, which outlast a tail that is used later
		start := pooltest.Stripe("old", 0, 10)
		start.ID = stripe.ID{Content: stripe.ContentID{1, byte(i)}}
		w.write(start)
	}
	tail := pooltest.Stripe("large", 20, 10)
	w.write(tail)
	w.advance(time.Second)
	w.read(tail)
	w.advance(25 * time.Second)
	holders := func() int { return len(w.pool.Locate(w.now(), tail, fleet.Use{}).Holders) }
	for i := 0; i < 100 && holders() > 0; i++ {
		w.write(pooltest.Stripe(fmt.Sprint("new", i), 0, 10))
	}
	hit := w.read(tail)
	w.advance(time.Second)
	if hit || holders() == 0 {
		t.Errorf("its read came from memory: %v, and %d instances hold it afterwards", hit, holders())
	}
}

func TestAnEvictionReachesInstancesThatTheOwnerDoesNotKnowOf(t *testing.T) {
	for owners := 1; owners <= 2; owners++ {
		w := filled(t, pool.Fleet{MaxInstances: 32, InstanceMemory: 64 << 20}, 3)
		w.takeOver(pool.Handoff{}, 2) // as after a rebuild of the catalog
		if owners == 2 {
			w.takeOver(w.pool.Handoff(), 3)
		}
		if complete := w.evict(w.known[0]); !complete || w.holding(w.known[0]) > 0 {
			t.Errorf("%d owners later, complete is %v, and %d instances hold the stripe", owners, complete, w.holding(w.known[0]))
		}
	}
}

func TestANewOwnerCanEvictAllThatItsShardHolds(t *testing.T) {
	for _, handedOver := range []bool{true, false} {
		w := filled(t, pool.Fleet{MaxInstances: 32, InstanceMemory: 64 << 20}, 3)
		var handoff pool.Handoff
		if handedOver {
			handoff = w.pool.Handoff()
		}
		w.cfg.Floor = 0
		w.takeOver(handoff, 2)
		w.advance(time.Second)
		for _, s := range w.known {
			w.pool.Evict(w.now(), s.ID)
		}
		for i, s := range w.known {
			if complete := w.evict(s); !complete || w.holding(s) > 0 {
				t.Errorf("handed over: %v. For stripe %d, complete is %v, and %d instances hold it", handedOver, i, complete, w.holding(s))
			}
		}
		w.advance(time.Minute)
		if left := len(w.pool.Handoff().Instances); left > 0 {
			t.Errorf("handed over: %v. The empty pool keeps %d instances", handedOver, left)
		}
	}
}

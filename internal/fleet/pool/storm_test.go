package pool_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/pool/pooltest"
	"mayfly/internal/stripe"
)

// filled returns one shard of a fleet, at its cap, holding n stripes.
func filled(t *testing.T, fleet pool.Fleet, n int) *world {
	fleet.MinInstances, fleet.Data, fleet.Parity = fleet.MaxInstances, 10, 4
	w := newWorld(t, fleet.Shard(0), 1)
	w.advance(2 * time.Second)
	for i := range n {
		w.write(pooltest.Stripe("data", i, 10))
	}
	w.advance(time.Minute)
	w.started, w.bucketReads = nil, 0
	return w
}

// killKnown kills a copy, and lets the pool hear of it.
func (w *world) killKnown(c *pooltest.Copy) {
	w.platform.Kill(c)
	w.pool.Report(w.now(), stripe.ID{}, fleet.Holder{Instance: c.Instance}, fleet.Unreachable)
}

func (w *world) degraded() int { return w.pool.Snapshot(w.now()).Degraded }

func (w *world) rebuilds() []pool.Action {
	return slices.DeleteFunc(slices.Clone(w.started), func(a pool.Action) bool { return a.Kind != pool.Fill && a.Kind != pool.Restore })
}

func TestAFullInstanceIsRebuiltByManyAtOnce(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 64, InstanceMemory: 512 << 20}, 2200)
	before := w.pool.Snapshot(w.now())
	if before.Counters.Evicted == 0 {
		t.Fatal("the pool is not full")
	}
	w.killKnown(w.platform.Copies()[0])
	w.advance(2 * time.Second)
	w.check()
	helpers := map[uint32]bool{}
	for _, a := range w.rebuilds() {
		helpers[uint32(a.Instance.Slot)] = true
	}
	after := w.pool.Snapshot(w.now())
	if after.Degraded > 0 || len(helpers) < 20 || after.Stripes < before.Stripes*95/100 {
		t.Errorf("%d stripes degraded, %d instances helped, %d of %d stripes left", after.Degraded, len(helpers), after.Stripes, before.Stripes)
	}
}

func TestTheMostEndangeredStripesGoFirst(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 64, InstanceMemory: 256 << 20, RecoveryReads: 100, RecoverySource: pool.FromBucket}, 400)
	for _, c := range w.platform.Copies()[:8] {
		w.killKnown(c)
	}
	w.advance(50 * time.Millisecond)
	columns := map[stripe.ID]int{}
	for _, s := range w.known {
		columns[s.ID] = w.pool.Stat(w.now(), s).Columns
	}
	for _, a := range w.rebuilds() {
		delete(columns, a.Chunk.Stripe.ID) // begun before all losses were known
	}
	w.started = nil
	w.advance(30 * time.Second)
	var order []int
	for _, a := range w.rebuilds() {
		if n, ok := columns[a.Chunk.Stripe.ID]; ok {
			order = append(order, max(n, 9))
			delete(columns, a.Chunk.Stripe.ID)
		}
	}
	if !slices.IsSorted(order) || len(slices.Compact(slices.Clone(order))) < 3 || w.degraded() > 0 {
		t.Errorf("%d stripes degraded; columns left, in order of repair: %v", w.degraded(), order)
	}
}

// One shard's part of 400 deaths among 2,000 instances that hold 20 GB, as traffic
// returns. Victims are drawn from the living, so recovery instances die too.
func TestAStormStaysInsideTheBudget(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 2000, InstanceMemory: 64 << 20}, 125)
	rng, data, hits := rand.New(rand.NewPCG(1, 1)), w.known, 0
	for second := range 60 {
		if second*25/60 != (second+1)*25/60 {
			copies := w.platform.Copies()
			w.platform.Kill(copies[rng.IntN(len(copies))])
		}
		w.bucketReads = 0
		for range 10 {
			if w.read(data[rng.IntN(len(data))]) {
				hits++
			}
			w.advance(100 * time.Millisecond)
		}
		if share := w.cfg.RecoveryReads / float64(w.cfg.Shards); float64(w.bucketReads) > share {
			t.Errorf("%d bucket reads in second %d, over the share of %.0f", w.bucketReads, second, share)
		}
	}
	w.advance(25 * time.Second)
	w.check()
	s := w.pool.Snapshot(w.now())
	if s.Degraded > 0 || s.Stripes != 125 || s.Counters.Lost != 25 || hits != 600 {
		t.Errorf("%d of 600 reads from memory; afterwards %d stripes, %d degraded, %d losses", hits, s.Stripes, s.Degraded, s.Counters.Lost)
	}
}

func TestRecoveryYieldsToUsersAndToSlowDown(t *testing.T) {
	reads := func(meanwhile func(w *world, i int)) int {
		w := filled(t, pool.Fleet{MaxInstances: 64, InstanceMemory: 256 << 20, RecoveryReads: 200, RecoverySource: pool.FromBucket}, 600)
		for _, c := range w.platform.Copies()[:8] {
			w.killKnown(c)
		}
		for i := range 100 {
			meanwhile(w, i)
			w.advance(50 * time.Millisecond)
		}
		return w.bucketReads
	}
	alone := reads(func(*world, int) {})
	missing := reads(func(w *world, i int) {
		w.pool.Locate(w.now(), pooltest.Stripe("cold", i, 10), fleet.WholeRead(pooltest.Stripe("cold", i, 10)))
	})
	throttled := reads(func(w *world, _ int) { w.platform.Bucket = pool.Throttled })
	shared := reads(func(w *world, _ int) { w.pool.Share(4) })
	if alone < 800 || alone > 1100 || max(missing, throttled, shared) > alone/2 || missing < alone/5 {
		t.Errorf("bucket reads in 5 s at 200 a second: %d alone, %d beside users, %d when throttled, %d as one of four", alone, missing, throttled, shared)
	}
}

func TestHalfThePoolAnHourCostsNoMiss(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 128, InstanceMemory: 128 << 20}, 300)
	rng, data := rand.New(rand.NewPCG(2, 2)), w.known
	for i := range 128 { // two hours
		copies := w.platform.Copies()
		w.platform.Kill(copies[rng.IntN(len(copies))])
		for j := range 10 {
			if !w.read(data[(i*10+j)%len(data)]) {
				t.Fatalf("a miss after %v", w.clock)
			}
		}
		w.advance(time.Hour / 64)
	}
	if w.check(); w.degraded() > 0 {
		t.Errorf("%d stripes are degraded", w.degraded())
	}
}

// Whatever happens, in whatever order, the pool keeps its guarantees, heals once it
// stops, holds nothing that it does not know of, and in the end holds nothing.
func TestAnyHistoryConverges(t *testing.T) {
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 3))
		w := newWorld(t, pool.Fleet{MaxInstances: 6 + rng.IntN(20), InstanceMemory: 64 << 20, Data: 4, Parity: 2}.Shard(0), seed)
		for range 400 {
			w.doAnything(rng)
			w.advance(time.Duration(rng.ExpFloat64() * float64(300*time.Millisecond)))
		}
		w.platform.Down, w.platform.Bucket = false, pool.OK
		for _, c := range w.platform.Copies() {
			c.Paused = false
		}
		// An instance that missed its drops discards chunks by itself, and only a
		// reader finds that out.
		w.advance(time.Minute)
		for i := range max(len(w.known), 150) {
			s := pooltest.Stripe("any", i, 4)
			w.get(s, w.pool.Locate(w.now(), s, fleet.Use{}))
		}
		w.platform.Overflows = 0
		w.advance(8 * time.Minute)
		w.check()
		s := w.pool.Snapshot(w.now())
		for _, in := range s.Instances {
			if held := w.platform.Find(in.Instance).Used(); held != in.Bytes {
				t.Errorf("seed %d: %v holds %d bytes, and is thought to hold %d", seed, in.Instance, held, in.Bytes)
			}
		}
		if s.Degraded > 0 || s.Backlog > 0 {
			t.Errorf("seed %d: %d stripes stay degraded, backlog %d", seed, s.Degraded, s.Backlog)
		}
		if w.advance(80 * time.Minute); len(w.platform.Copies()) > 0 {
			t.Errorf("seed %d: %d instances outlive the traffic", seed, len(w.platform.Copies()))
		}
	}
}

func (w *world) doAnything(rng *rand.Rand) {
	s := pooltest.Stripe("any", rng.IntN(150), 4)
	victim := &pooltest.Copy{}
	if copies := w.platform.Copies(); len(copies) > 0 {
		victim = copies[rng.IntN(len(copies))]
	}
	switch n := rng.IntN(100); {
	case n < 35:
		w.write(pooltest.Stripe("any", len(w.known), 4))
	case n < 70:
		w.read(s)
	case n < 76:
		w.pool.Forget(w.now(), s.ID)
	case n < 78:
		w.pool.Evict(w.now(), s.ID)
	case n < 80:
		w.pool.Pin(w.now(), s, time.Minute)
	case n < 84:
		w.platform.Kill(victim)
	case n < 86:
		victim.Paused = true
		w.after(5*time.Second, func() { victim.Paused = false })
	case n < 88:
		w.platform.Start(victim.Instance.Slot)
	case n < 89:
		w.pool.Report(w.now(), s.ID, fleet.Holder{Instance: victim.Instance}, fleet.Corrupt)
	case n < 91:
		w.place(s, fleet.Restored) // by a gateway that dies at once
	case n < 95:
		w.platform.Down = rng.IntN(4) == 0
	case n < 99:
		w.platform.Bucket = []pool.Outcome{pool.OK, pool.OK, pool.Throttled, pool.Failed}[rng.IntN(4)]
	default:
		w.takeOver(w.pool.Handoff(), rng.Uint64())
	}
}

func TestRecoveryLeavesABackloggedBucketToWriters(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 64, InstanceMemory: 256 << 20}, 100)
	for _, c := range w.platform.Copies()[:20] {
		w.killKnown(c)
	}
	lost := len(w.known) // a stripe that escapes all twenty is too rare to count
	for range 20 {
		w.pool.YieldBucket(w.now())
		w.advance(time.Second)
	}
	left := w.degraded()
	if w.bucketReads > 0 || left == 0 || left > lost/2 {
		t.Errorf("during the backlog: %d reads of the bucket, and %d of %d stripes still degraded", w.bucketReads, left, lost)
	}
	w.advance(20 * time.Second)
	if w.degraded() > 0 || w.bucketReads == 0 {
		t.Errorf("after the backlog: %d reads of the bucket, and %d stripes still degraded", w.bucketReads, w.degraded())
	}
}

func TestOnlyGatewaysRebuildAStripeOfAnotherKey(t *testing.T) {
	w := filled(t, pool.Fleet{MaxInstances: 64, InstanceMemory: 256 << 20, Key: 7}, 100)
	w.killKnown(w.platform.Copies()[0])
	w.advance(20 * time.Second)
	w.check()
	filledOne := slices.ContainsFunc(w.rebuilds(), func(a pool.Action) bool { return a.Kind == pool.Fill })
	if filledOne || len(w.rebuilds()) == 0 || w.degraded() > 0 {
		t.Errorf("%d rebuilds leave %d stripes degraded; an instance made one: %v", len(w.rebuilds()), w.degraded(), filledOne)
	}
}

package pool_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/pool/pooltest"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// world runs one pool against the modelled platform, with rough real latencies.
type world struct {
	t        testing.TB
	cfg      pool.Config
	pool     *pool.Pool
	platform *pooltest.Platform
	term     uint64
	born     time.Duration // of the pool, on the world's clock
	clock    time.Duration
	nextTick time.Duration
	pending  []event // by time

	started     []pool.Action // since it was last cleared
	bucketReads int           // by recovery
	swamped     bool          // gateways have no room to restore anything
	known       []stripe.Stripe
}

type event struct {
	at  time.Duration
	run func()
}

func newWorld(t testing.TB, cfg pool.Config, seed uint64) *world {
	w := &world{t: t, cfg: cfg, platform: pooltest.NewPlatform(cfg.Capacity, seed)}
	w.takeOver(pool.Handoff{}, seed)
	return w
}

func (w *world) takeOver(handoff pool.Handoff, seed uint64) {
	w.term++
	w.born, w.pending = w.clock, nil
	w.pool = pool.New(w.cfg, wire.Generation{Epoch: 1, Term: w.term}, handoff, seed)
}

func (w *world) now() time.Duration { return w.clock - w.born }

func (w *world) after(d time.Duration, run func()) {
	i, _ := slices.BinarySearchFunc(w.pending, w.clock+d+1, func(e event, at time.Duration) int { return cmp.Compare(e.at, at) })
	w.pending = slices.Insert(w.pending, i, event{w.clock + d, run})
}

func (w *world) advance(d time.Duration) {
	end := w.clock + d
	for {
		w.startActions()
		switch {
		case len(w.pending) > 0 && w.pending[0].at <= min(end, w.nextTick):
			e := w.pending[0]
			w.pending, w.clock = w.pending[1:], e.at
			e.run()
		case w.nextTick <= end:
			w.clock, w.platform.Now = w.nextTick, w.nextTick
			w.nextTick += min(max(d/500, 100*time.Millisecond), 2*time.Second)
			w.pool.Tick(w.now())
			if w.nextTick/time.Minute > w.clock/time.Minute {
				w.platform.Reclaim(10 * time.Minute)
			}
		default:
			w.clock, w.nextTick = end, min(w.nextTick, end+100*time.Millisecond)
			return
		}
	}
}

func (w *world) startActions() {
	for _, a := range w.pool.Actions() {
		w.started = append(w.started, a)
		latency := 15 * time.Millisecond
		switch {
		case a.Kind == pool.Restore:
			w.restore(a)
			continue
		case a.Kind == pool.Adopt:
			latency = 200 * time.Millisecond
		case a.Kind == pool.Fill && a.Chunk.IsParity():
			latency = 200 * time.Millisecond
			w.bucketReads += a.Chunk.Stripe.SegmentCount()
		case a.Kind == pool.Fill:
			latency = 80 * time.Millisecond
			w.bucketReads++
		}
		w.after(latency, func() { w.pool.Done(w.now(), a, w.platform.Perform(a)) })
	}
}

func (w *world) restore(a pool.Action) {
	s, outcome := a.Chunk.Stripe, pool.OK
	if w.swamped {
		outcome = pool.Failed
	} else if !w.get(s, w.pool.Locate(w.now(), s, fleet.Use{})) {
		w.bucketReads += int(s.Data)
		outcome = w.platform.Bucket
	}
	w.after(100*time.Millisecond, func() {
		if outcome == pool.OK {
			targets, _ := w.pool.Place(w.now(), s, fleet.Restored, false)
			w.put(s, targets)
		}
		w.pool.Done(w.now(), a, pool.Result{Outcome: outcome})
	})
}

func (w *world) get(s stripe.Stripe, loc fleet.Location) bool {
	return w.platform.GetAll(s, loc.Holders, func(h fleet.Holder, t fleet.Trouble) { w.pool.Report(w.now(), s.ID, h, t) })
}

func (w *world) put(s stripe.Stripe, targets []fleet.Target) {
	if len(targets) > 0 {
		stored, failed := w.platform.PutAll(s, targets)
		w.pool.Placed(w.now(), s, stored, failed)
	}
}

// place waits for cold starts as a gateway does, and returns the targets.
func (w *world) place(s stripe.Stripe, why fleet.Reason) []fleet.Target {
	w.known = append(w.known, s)
	for deadline := w.clock + 1500*time.Millisecond; ; w.advance(10 * time.Millisecond) {
		if targets, wait := w.pool.Place(w.now(), s, why, w.clock < deadline); !wait {
			return targets
		}
	}
}

func (w *world) write(s stripe.Stripe) int {
	targets := w.place(s, fleet.Written)
	w.put(s, targets)
	return len(targets)
}

func (w *world) read(s stripe.Stripe) (fromMemory bool) {
	loc := w.pool.Locate(w.now(), s, fleet.WholeRead(s))
	fromMemory = w.get(s, loc)
	if loc.Refill {
		w.put(s, w.place(s, fleet.Restored))
	}
	return fromMemory
}

// check holds the pool to what it guarantees at every moment.
func (w *world) check() {
	w.t.Helper()
	snapshot := w.pool.Snapshot(w.now())
	if len(snapshot.Instances) > w.cfg.Slots || w.platform.Overflows > 0 {
		w.t.Fatalf("%d instances in %d slots, %d puts with no room", len(snapshot.Instances), w.cfg.Slots, w.platform.Overflows)
	}
	for _, in := range snapshot.Instances {
		if in.Bytes < 0 || in.Bytes > in.Capacity {
			w.t.Fatalf("%v is given %d bytes of %d", in.Instance, in.Bytes, in.Capacity)
		}
	}
	for _, s := range w.known {
		var taken [wire.SlotsPerShard]bool
		for _, h := range w.pool.Stat(w.now(), s).Holders {
			if taken[h.Instance.Slot.Index()] {
				w.t.Fatalf("%v holds two chunks of %v", h.Instance, s.ID)
			}
			taken[h.Instance.Slot.Index()] = true
		}
	}
}

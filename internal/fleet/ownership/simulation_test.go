package ownership_test

import (
	"flag"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/stripe"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of the simulation")
	seeds     = flag.Uint64("seeds", 10_000, "how many seeds to run")
)

// simulate fills a healthy cluster, lets faults loose on it, heals them, and checks
// where it comes to rest.
func simulate(seed uint64, f flaw) (tally, error) {
	w := newWorld(seed, f)
	w.platform.Bucket = pool.Failed
	w.run(time.Second)
	for shard := range shards {
		w.write(shard, "the write that starts instances")
	}
	w.run(time.Second)
	for shard := range shards {
		if s, stored := w.write(shard, "early"); stored == 3 {
			w.stripes[shard] = append(w.stripes[shard], s)
		}
	}
	w.run(step)

	w.lossy = true
	// Memory may be lost with an instance, or with the catalog's record of it.
	gentle := w.rng.IntN(2) == 0
	for i := range 6 {
		w.strike(gentle)
		w.write(w.rng.IntN(shards), fmt.Sprint("during ", i))
		w.run(time.Duration(w.rng.IntN(12)) * step)
	}
	w.heal()
	w.run(7 * time.Second)
	w.checkOwnership()
	for shard := 0; shard < shards && w.broken == nil; shard++ {
		w.checkShard(shard, gentle)
	}
	return w.seen, w.broken
}

func (w *world) strike(gentle bool) {
	g, faults := w.gateways[w.rng.IntN(len(w.gateways))], 10
	if gentle {
		faults = 7
	}
	copies := w.platform.Copies()
	switch w.rng.IntN(faults) {
	case 0:
		g.dead = true
	case 1:
		g.boot()
	case 2, 3:
		g.paused = !g.paused
	case 4:
		g.cut = !g.cut
	case 5:
		g.draining = true
	case 6:
		w.catalog.down = !w.catalog.down
	case 7:
		w.rebuildCatalog()
		w.seen.rebuilds++
	case 8:
		w.platform.Kill(copies[w.rng.IntN(len(copies))])
	case 9:
		w.platform.Start(copies[w.rng.IntN(len(copies))].Instance.Slot)
	}
}

func (w *world) heal() {
	w.lossy, w.catalog.down = false, false
	for _, g := range w.gateways {
		if g.paused, g.cut = false, false; g.dead || g.draining {
			g.boot()
		}
	}
}

func (w *world) checkOwnership() {
	if w.now-w.lastMove < 2*time.Second {
		w.fail("shards are still moving")
	}
	load := map[*gateway]int{}
	for shard := range shards {
		claim, owners := w.catalog.claims[shard], w.owners(shard)
		if len(owners) != 1 || owners[0].shards[shard].claim != claim {
			w.fail("shard %d has %d owners, and the claim %v", shard, len(owners), claim)
			return
		}
		if load[owners[0]]++; load[owners[0]] > (shards+len(w.gateways)-1)/len(w.gateways) {
			w.fail("%s owns too many shards", claim.Owner)
		}
		for _, g := range w.gateways {
			if g.table.Claim(shard) != claim {
				w.fail("%s would take shard %d's calls to %v, not %v", g.name, shard, g.table.Claim(shard), claim)
			}
		}
	}
}

func (w *world) checkShard(shard int, warm bool) {
	r := w.owners(shard)[0].shards[shard]
	now := w.now - r.born
	if r.Deposed() {
		w.fail("the owner of shard %d is halted", shard)
	}
	for _, in := range r.Snapshot(now).Instances {
		c := w.platform.Find(in.Instance)
		if c == nil || c.Instance != in.Instance || in.Instance.Generation.Compare(r.claim.Generation()) <= 0 {
			w.fail("%v is not alive at a generation of its owner's", in.Instance)
		}
	}
	if !warm {
		return
	}
	for _, s := range w.stripes[shard] {
		if !w.inMemory(r, s) {
			w.fail("shard %d lost a stripe, though no instance died", shard)
		}
		w.seen.warm++
	}
}

func (w *world) inMemory(r *running, s stripe.Stripe) bool {
	return w.platform.GetAll(s, r.Locate(w.now-r.born, s, fleet.Use{}).Holders, func(fleet.Holder, fleet.Trouble) {})
}

func TestOwnershipSurvivesAnyFaults(t *testing.T) {
	var (
		workers sync.WaitGroup
		mu      sync.Mutex
		all     tally
		n       = uint64(runtime.GOMAXPROCS(0))
	)
	for worker := range n {
		workers.Go(func() {
			for seed := *firstSeed + worker; seed < *firstSeed+*seeds && !t.Failed(); seed += n {
				seen, err := simulate(seed, sound)
				if err != nil {
					t.Errorf("%v\nto repeat: go test ./internal/fleet/ownership -run AnyFaults -seed %d -seeds 1", err, seed)
				}
				mu.Lock()
				all = tally{
					all.takeovers + seen.takeovers, all.handovers + seen.handovers, all.lostSwaps + seen.lostSwaps,
					all.lostReplies + seen.lostReplies, all.twoOwners + seen.twoOwners, all.deposed + seen.deposed,
					all.rebuilds + seen.rebuilds, all.warm + seen.warm,
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%+v", all)
	least := min(all.takeovers, all.handovers, all.lostSwaps, all.lostReplies, all.twoOwners, all.deposed, all.rebuilds, all.warm)
	if !t.Failed() && uint64(least) < *seeds/100 {
		t.Error("some situation hardly arose, so the run proves too little")
	}
}

func TestASeedAlwaysGivesTheSameRun(t *testing.T) {
	for seed := range uint64(50) {
		first, _ := simulate(seed, sound)
		if again, _ := simulate(seed, sound); again != first {
			t.Fatalf("seed %d: %+v, then %+v", seed, first, again)
		}
	}
}

func TestPlantedFlawsAreCaught(t *testing.T) {
	for name, f := range map[string]flaw{
		"generations repeat after a rebuild": revisionsRestart,
		"instances are not put on record":    handoffNotSaved,
		"a stale owner can still write":      savedWithoutClaim,
	} {
		var err error
		for seed := uint64(0); seed < 2000 && err == nil; seed++ {
			_, err = simulate(seed, f)
		}
		if t.Logf("%s: %v", name, err); err == nil {
			t.Errorf("not caught: %s", name)
		}
	}
}

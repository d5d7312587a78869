package ownership_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/fleet/ownership"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/pool/pooltest"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// The simulation runs the product's ownership.Table and pool.Pool on several gateways.
// The clock, the network, the catalog and the instances are models, and the few
// lines that join them follow package directory.

const (
	step   = 250 * time.Millisecond
	lease  = 2 * time.Second
	shards = 3
	slots  = 5
)

// flaw is a fault planted in the catalog's model, to show that the checks can fail.
type flaw int

const (
	sound flaw = iota
	revisionsRestart
	handoffNotSaved
	savedWithoutClaim
)

type world struct {
	rng      *rand.Rand
	flaw     flaw
	now      time.Duration
	lossy    bool // messages are lost and delayed
	catalog  catalog
	platform *pooltest.Platform
	gateways []*gateway
	stripes  [shards][]stripe.Stripe

	issued   map[issue]*running
	lastMove time.Duration
	seen     tally
	broken   error
}

type issue struct {
	shard      int
	generation wire.Generation
}

// tally counts the situations that make a run worth something.
type tally struct{ takeovers, handovers, lostSwaps, lostReplies, twoOwners, deposed, rebuilds, warm int }

type catalog struct {
	down            bool
	epoch, revision uint64
	claims          map[int]ownership.Claim
	handoffs        map[int]pool.Handoff
	leases          map[string]time.Duration
}

type gateway struct {
	name                        string
	dead, paused, cut, draining bool

	table  *ownership.Table
	roster []ownership.Gateway
	shards [shards]*running
	// inbox holds what is under way. A pause delays it, and a crash loses it.
	inbox []func()
}

type running struct {
	*pool.Pool
	claim ownership.Claim
	born  time.Duration
}

func newWorld(seed uint64, f flaw) *world {
	w := &world{rng: rand.New(rand.NewPCG(seed, 0)), flaw: f, platform: pooltest.NewPlatform(64<<20, seed), issued: map[issue]*running{}}
	w.rebuildCatalog()
	for i := range 2 + w.rng.IntN(3) {
		w.gateways = append(w.gateways, &gateway{name: fmt.Sprint("gateway-", i)})
		w.gateways[i].boot()
	}
	return w
}

func (g *gateway) boot() {
	all := pool.Fleet{MaxInstances: shards * wire.SlotsPerShard}.ShardsOf(0)
	*g = gateway{name: g.name, table: ownership.NewTable(g.name, shards, all)}
}

// rebuildCatalog starts an empty one whose revisions begin again. That is harsher than a real rebuild.
func (w *world) rebuildCatalog() {
	epoch := w.catalog.epoch + 1
	if w.flaw == revisionsRestart {
		epoch = 1
	}
	w.catalog = catalog{epoch: epoch, claims: map[int]ownership.Claim{}, handoffs: map[int]pool.Handoff{}, leases: map[string]time.Duration{}}
}

func (w *world) fail(format string, args ...any) {
	if w.broken == nil {
		w.broken = fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *world) lost() bool { return w.lossy && w.rng.IntN(10) == 0 }

// soon runs f now or, on a bad network, in a later turn of the gateway.
func (w *world) soon(g *gateway, f func()) {
	if w.lossy && w.rng.IntN(3) == 0 {
		g.inbox = append(g.inbox, func() { w.soon(g, f) })
	} else {
		f()
	}
}

func (w *world) reachesCatalog(g *gateway) bool { return !g.cut && !w.catalog.down && !w.lost() }

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += step {
		for _, i := range w.rng.Perm(len(w.gateways)) {
			if g := w.gateways[i]; !g.dead && !g.paused {
				w.turn(g)
			}
		}
		for shard := range shards {
			if len(w.owners(shard)) > 1 {
				w.seen.twoOwners++
			}
		}
	}
}

func (w *world) owners(shard int) (owners []*gateway) {
	for _, g := range w.gateways {
		if !g.dead && g.shards[shard] != nil {
			owners = append(owners, g)
		}
	}
	return owners
}

func (w *world) turn(g *gateway) {
	inbox := g.inbox
	g.inbox = nil
	for _, f := range inbox {
		f()
	}
	// Pools run before the gateway hears any news, as they would after a pause.
	for shard, r := range g.shards {
		if r != nil {
			r.Tick(w.now - r.born)
			w.perform(g, shard, r)
			w.save(g, shard, r)
		}
	}
	fresh := w.reachesCatalog(g)
	if fresh {
		w.poll(g)
	}
	alive := slices.DeleteFunc(slices.Clone(g.roster), func(other ownership.Gateway) bool {
		return !g.cut && w.named(other.Name).dead // its port refuses
	})
	for _, m := range g.table.Plan(w.now, alive) {
		w.lastMove = w.now
		switch {
		case m.Verb == ownership.Yield:
			g.shards[m.Shard] = nil
			g.table.Yielded(m.Shard)
		case fresh && m.Verb == ownership.Take:
			w.soon(g, func() { w.take(g, m.Shard, m.Expect, nil) })
		case fresh:
			w.offer(g, m)
		}
	}
}

func (w *world) named(name string) *gateway {
	return w.gateways[slices.IndexFunc(w.gateways, func(g *gateway) bool { return g.name == name })]
}

func (w *world) poll(g *gateway) {
	c := &w.catalog
	c.leases[g.name] = w.now + lease
	c.revision++
	reading := ownership.Reading{Epoch: c.epoch, Revision: c.revision, Claims: maps.Clone(c.claims)}
	var roster []ownership.Gateway
	for _, other := range w.gateways {
		if c.leases[other.name] > w.now {
			roster = append(roster, ownership.Gateway{Name: other.name, Draining: other.draining})
		}
	}
	w.soon(g, func() { g.table.Observe(w.now, reading) })
	w.soon(g, func() { g.roster = roster })
}

func (w *world) take(g *gateway, shard int, expect ownership.Claim, handed *pool.Handoff) bool {
	c := &w.catalog
	if !w.reachesCatalog(g) {
		return false
	}
	previous := c.claims[shard]
	if previous.Generation() != expect.Generation() {
		w.seen.lostSwaps++
		return false
	}
	c.revision++
	claim := ownership.Claim{Owner: g.name, Epoch: c.epoch, Term: c.revision}
	c.claims[shard] = claim
	if w.lost() {
		w.seen.lostReplies++
		return false
	}
	handoff := c.handoffs[shard]
	if handed != nil {
		handoff = *handed
		w.seen.handovers++
	} else if r := g.shards[shard]; r != nil {
		handoff = r.Handoff().Merge(handoff)
	} else if previous.Owner != "" {
		w.seen.takeovers++
	}
	cfg := pool.Fleet{MaxInstances: slots, InstanceMemory: 128 << 20, Data: 2, Parity: 1}.Shard(0)
	cfg.Shard, cfg.ProbeEvery = shard, 3*time.Second
	g.shards[shard] = &running{pool.New(cfg, claim.Generation(), handoff, w.rng.Uint64()), claim, w.now}
	g.table.Took(w.now, shard, claim)
	return true
}

func (w *world) offer(from *gateway, m ownership.Move) {
	to, r := w.named(m.To.Name), from.shards[m.Shard]
	if from.cut || to.cut || to.dead || to.draining || w.lost() {
		return
	}
	handoff := r.Handoff()
	to.inbox = append(to.inbox, func() {
		to.table.Learn(w.now, m.Shard, r.claim)
		if w.take(to, m.Shard, r.claim, &handoff) && !w.lost() {
			claim := to.table.Claim(m.Shard)
			from.inbox = append(from.inbox, func() { from.table.Learn(w.now, m.Shard, claim) })
		}
	})
}

func (w *world) save(g *gateway, shard int, r *running) {
	if !w.reachesCatalog(g) || w.catalog.claims[shard].Generation() != r.claim.Generation() && w.flaw != savedWithoutClaim {
		return
	}
	if w.flaw != handoffNotSaved {
		w.catalog.handoffs[shard] = r.Handoff()
	}
	if r.Deposed() && r.claim != w.catalog.claims[shard] {
		w.fail("%s goes on with shard %d, which is no longer its own", g.name, shard)
	}
	r.Confirm(w.now - r.born)
}

func (w *world) perform(g *gateway, shard int, r *running) {
	for _, a := range r.Actions() {
		if a.Kind != pool.Restore {
			key := issue{shard, a.Instance.Generation}
			if other := w.issued[key]; other != nil && other != r {
				w.fail("generation %v of shard %d is issued by two owners", key.generation, shard)
			}
			w.issued[key] = r
		}
		w.soon(g, func() {
			// Nothing is restored from the bucket, so what is in memory at the end has stayed there.
			result := pool.Result{Outcome: pool.Failed}
			if g.cut {
				result.Outcome = pool.PlatformDown
			} else if a.Kind != pool.Restore {
				result = w.platform.Perform(a)
			}
			if result.Outcome == pool.Superseded {
				w.seen.deposed++
			}
			w.soon(g, func() { r.Done(w.now-r.born, a, result) })
		})
	}
}

// write stores a stripe through whichever gateway a caller believes to be the owner.
func (w *world) write(shard int, name string) (s stripe.Stripe, stored int) {
	s = pooltest.Stripe(name, shard, 2)
	owners := w.owners(shard)
	if len(owners) == 0 {
		return s, 0
	}
	g := owners[w.rng.IntN(len(owners))]
	if g.paused || g.cut {
		return s, 0
	}
	r := g.shards[shard]
	targets, _ := r.Place(w.now-r.born, s, fleet.Written, false)
	ok, failed := w.platform.PutAll(s, targets)
	r.Placed(w.now-r.born, s, ok, failed)
	return s, len(ok)
}

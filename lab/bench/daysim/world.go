package daysim

import (
	"math/rand/v2"
	"time"

	"mayfly/internal/fleet/function"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

const (
	dataColumns = 10
	// flagLasts is how long a shard still counts as recovering: a second, and one tick
	// because that is how often it is looked at.
	flagLasts = time.Second + tickEvery
	tickEvery = 500 * time.Millisecond
)

// world is everything that is simulated. This file is the part that package directory
// plays in a real cluster.
type world struct {
	*Command
	clock
	rng       *rand.Rand
	fleet     pool.Fleet
	pools     []*pool.Pool
	flagged   map[*pool.Pool]time.Duration // until
	instances []instance                   // by slot
	boots     wire.Boot
	objects   uint64
	young     youngGeneration
	meter     *meter
}

func newWorld(c *Command) *world {
	w := &world{Command: c, rng: rand.New(rand.NewPCG(c.Seed, 0)), meter: &meter{}, fleet: pool.Fleet{
		MaxInstances: c.MaxInstances, InstanceMemory: int64(c.InstanceMemory), Data: dataColumns, Parity: c.Parity,
		Window: c.Window, RecoverySource: c.RecoverySource,
	}}
	w.young.stripes = map[stripe.ID]bool{}
	w.flagged = map[*pool.Pool]time.Duration{}
	w.instances = make([]instance, w.fleet.Shards()*wire.SlotsPerShard)
	for shard := range w.fleet.Shards() {
		cfg := w.fleet.Shard(shard)
		cfg.TrialShare = c.TrialShare
		w.pools = append(w.pools, pool.New(cfg, wire.Generation{Epoch: 1, Term: 1}, pool.Handoff{}, c.Seed))
	}
	w.tick()
	return w
}

func (w *world) tick() {
	recovering := 0
	for _, p := range w.pools {
		if p.Recovering() {
			w.flagged[p] = w.now + flagLasts
		}
		if w.now < w.flagged[p] {
			recovering++
		}
	}
	for _, p := range w.pools {
		if w.now < w.flagged[p] {
			p.Share(recovering)
		} else {
			p.Share(len(w.pools))
		}
		p.Tick(w.now)
		w.perform(p)
	}
	w.after(tickEvery, w.tick)
}

func (w *world) poolOf(s stripe.Stripe) *pool.Pool { return w.pools[w.fleet.ShardOf(s.ID, 0)] }

func (w *world) ownerOf(shard int) caller {
	return caller{gateway: gateway(shard * w.Gateways / w.fleet.Shards()), upkeep: true}
}

// perform starts whatever a pool has decided on.
func (w *world) perform(p *pool.Pool) {
	for _, a := range p.Actions() {
		finish := func(at time.Duration, r pool.Result) {
			w.at(at, func() {
				p.Done(w.now, a, r)
				w.perform(p)
			})
		}
		switch a.Kind {
		case pool.Adopt:
			finish(w.adopt(a))
		case pool.Restore:
			w.restore(w.ownerOf(w.fleet.ShardOf(a.Chunk.Stripe.ID, 0)), a.Chunk.Stripe, func() { finish(w.now, pool.Result{}) })
		default:
			finish(w.order(a))
		}
	}
}

func (w *world) adopt(a pool.Action) (time.Duration, pool.Result) {
	in, delay := w.living(a.Instance.Slot), w.invocationDelay()
	if in == nil {
		w.boots++
		in, delay = &w.instances[a.Instance.Slot], delay+w.coldStart()
		*in = instance{boot: w.boots, demand: function.NewDemand(), awakeUntil: w.now - 1}
	}
	owner := w.ownerOf(a.Instance.Slot.Shard())
	w.meter.invoke(w.now, owner, 1)
	awake := w.wake(owner, in)
	w.hold(owner.gateway, in, awake)
	return awake + delay, pool.Result{Boot: in.boot, Capacity: wire.Capacity(int64(w.InstanceMemory)), Inventory: in.chunks.list()}
}

// order is a probe, an audit or a fill.
func (w *world) order(a pool.Action) (done time.Duration, r pool.Result) {
	owner := w.ownerOf(a.Instance.Slot.Shard())
	in := w.find(owner, a.Instance)
	if in == nil {
		// Two fresh copies must answer before the instance counts as gone.
		return w.now + w.coldStart() + w.coldStart(), pool.Result{Outcome: pool.Gone}
	}
	done = w.wake(owner, in)
	in.chunks.drop(a.Drop)
	switch a.Kind {
	case pool.Audit:
		r.Inventory = in.chunks.list()
	case pool.Fill:
		s := a.Chunk.Stripe
		requests, bytes := 1, s.ChunkSize()
		if a.Chunk.IsParity() {
			requests, bytes = s.SegmentCount(), bytes*int(s.Data)
		}
		w.meter.gets.add(w.now, requests)
		w.meter.recoveryGets.add(w.now, requests)
		in.receiving = max(in.receiving, done) + transfer(bytes, instanceRate)
		done = max(in.receiving, done+w.bucketDelay()+transfer(bytes, instanceRate))
		in.chunks.store(a.Chunk, nil)
	}
	w.hold(owner.gateway, in, done)
	return done, r
}

// Package directory runs the pool of function instances across the gateways. It
// claims shards in the catalog, performs what their pools decide, and takes every
// question about a stripe to the gateway that owns its shard.
//
// Everything that it answers is a hint, so it prefers a quick failure to a wait: a
// caller that gets an error uses the bucket. It needs the catalog only to move a
// shard; without one, the last known owners carry on. A shard that moves keeps its
// instances and their contents.
//
// The decisions are made in packages pool and ownership. This package is their I/O.
package directory

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/ownership"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/metadata/member/memberclient"
	"mayfly/internal/stripe"
)

// Hub calls function instances. Its errors are those of package link.
type Hub interface {
	Affords(link.Work) bool
	Adopt(ctx context.Context, slot wire.Slot, g wire.Generation) (in wire.Instance, capacity int64, err error)
	Inventory(ctx context.Context, in wire.Instance) ([]stripe.Chunk, error)
	Drop(ctx context.Context, in wire.Instance, chunks []stripe.ChunkID) error
	Fill(ctx context.Context, in wire.Instance, order wire.Fill) error
	Dismiss(ctx context.Context, slot wire.Slot, g wire.Generation) error
	Duplicated(in wire.Instance) bool
	KeepActive(ctx context.Context, slot wire.Slot) error
	Check(ctx context.Context, slot wire.Slot)
	HungUp() <-chan wire.Instance
}

// Restorer is the data path, as recovery sees it.
type Restorer interface {
	// Restore reads a stripe, from memory or else from the bucket, and puts the
	// columns that the directory asks for.
	Restore(ctx context.Context, s stripe.Stripe) error
	// Backlogged reports whether writers are waiting for the bucket.
	Backlogged() bool
	// IsStrained reports whether clients have long been waiting for the gateway's cores or link.
	IsStrained() bool
}

// Config is what a keeper needs. The caller runs the roster and the server.
type Config struct {
	Fleet  pool.Fleet
	Etcd   *memberclient.Client
	Roster *membership.Roster
	Server *rpc.Server
	Client *rpc.Client
	Hub    Hub
	Bucket backing.Bucket
	Logger *slog.Logger
}

// maxRestores bounds the stripes that recovery holds in this gateway's memory.
const maxRestores = 12

// Keeper is one gateway's part in running the pool. It is a fleet.Directory.
type Keeper struct {
	cfg          Config
	name         string
	zone         int
	start        time.Time
	shardRecords shardRecords
	calls        calls
	detector     *failureDetector
	outboxes     []outbox
	nudge        chan struct{}
	reshare      chan struct{}
	sharings     atomic.Pointer[[]ownership.Sharing]
	past         atomic.Pointer[pastSharings]
	offers       chan offer
	restores     chan struct{} // a semaphore

	// ctx lasts from New to the end of Run. Everything in tasks ends with it.
	ctx      context.Context
	stop     context.CancelFunc
	tasks    tasks
	restorer Restorer

	mu     sync.RWMutex
	table  *ownership.Table
	shards []*shard // nil where this gateway is not the owner
	former []*shard // given up a moment ago
}

// New returns a keeper that owns nothing until it is Run, and registers its calls
// with cfg.Server.
func New(cfg Config) *Keeper {
	n := cfg.Fleet.Shards()
	name := cfg.Roster.Self().Name
	zone := max(0, slices.Index(cfg.Fleet.Zones, cfg.Roster.Self().Zone))
	k := &Keeper{
		cfg: cfg, name: name, zone: zone, start: time.Now(), shardRecords: shardRecords{cfg.Etcd},
		outboxes: make([]outbox, n), reshare: make(chan struct{}, 1),
		nudge: make(chan struct{}, 1), offers: make(chan offer), restores: make(chan struct{}, maxRestores),
		table: ownership.NewTable(name, n, cfg.Fleet.ShardsOf(zone)), shards: make([]*shard, n), former: make([]*shard, n),
	}
	k.ctx, k.stop = context.WithCancel(context.Background())
	k.detector = newFailureDetector(k)
	k.calls = newCalls(k)
	k.past.Store(&pastSharings{})
	k.share()
	return k
}

// Run owns this gateway's share of the shards until ctx ends.
func (k *Keeper) Run(ctx context.Context, restorer Restorer) error {
	k.restorer = restorer
	defer k.tasks.wait()
	defer k.stop()
	defer context.AfterFunc(ctx, k.stop)()
	k.tasks.start(k.heedHangUps)
	k.tasks.start(k.followRoster)
	k.own()
	return nil
}

// Drain returns once other gateways have taken this one's shards and no longer need
// its directories, or once there is no one to take them. Drain the roster first.
func (k *Keeper) Drain(ctx context.Context) error {
	k.replan()
	for k.hasSuccessors() && k.needed() {
		if !sleep.For(ctx, 20*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

func (k *Keeper) hasSuccessors() bool {
	for _, g := range k.roster(k.zone) {
		if g.Name != k.name && !g.Draining && !g.Dead {
			return true
		}
	}
	return false
}

func (k *Keeper) needed() bool {
	k.mu.RLock()
	defer k.mu.RUnlock()
	for i := range k.shards {
		if k.shards[i] != nil || k.former[i] != nil {
			return true
		}
	}
	return false
}

// Snapshot describes the shards that this gateway owns.
func (k *Keeper) Snapshot() []pool.Snapshot {
	var all []pool.Snapshot
	for _, s := range k.owned() {
		s.with(func(p *pool.Pool, now time.Duration) { all = append(all, p.Snapshot(now)) })
	}
	return all
}

func (k *Keeper) owned() (owned []*shard) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	for _, s := range k.shards {
		if s != nil {
			owned = append(owned, s)
		}
	}
	return owned
}

func (k *Keeper) now() time.Duration { return time.Since(k.start) }

// tasks is a set of goroutines that takes no more once it is being waited for.
type tasks struct {
	mu     sync.RWMutex
	closed bool
	group  sync.WaitGroup
}

func (t *tasks) start(f func()) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if !t.closed {
		t.group.Go(f)
	}
}

func (t *tasks) wait() {
	t.mu.Lock()
	t.closed = true
	t.mu.Unlock()
	t.group.Wait()
}

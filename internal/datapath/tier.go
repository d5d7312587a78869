// Package datapath puts together the parts that move object bytes between clients, instances and the bucket.
//
//   - Package writing takes a body from a client to the bucket.
//   - Package placing takes durable stripes to instances.
//   - Package reading takes bytes from instances or the bucket to a client, and has the cache.
//   - Package limits has what those three share: memory, cores, the link and the scratch disk.
//
// Together they fit a fixed amount of memory, of which a slow client holds next to none.
package datapath

import (
	"cmp"
	"log/slog"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/turns"
	"mayfly/internal/datapath/admission"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/placing"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/link"
	"mayfly/internal/stripe"
)

// Config is what a Tier needs.
type Config struct {
	Bucket    backing.Bucket // with retries
	Linked    reading.Linked
	Hub       *link.Hub
	Directory fleet.Directory
	Peers     reading.Peers
	Shape     stripe.Shape
	Key       stripe.Key
	WideParts int // see writing.Shapes
	Early     writing.Early
	// ZoneInstances is the most instances that this gateway's zone can have.
	ZoneInstances int
	// MemoryLimit is for the whole process. CacheSize of it, half at most, may
	// keep bytes between requests. AllowMemory says how much of the limit is left for the tier.
	MemoryLimit int64
	CacheSize   int64
	// LinkRate is the bytes a second that the gateway's link carries each way; 0 is no limit.
	LinkRate float64
	// Spool takes the bytes of slow clients. If it is nil or full, slow readers fetch theirs
	// again, and slow writers are refused when others need their memory.
	Spool *spool.Disk
	// Cores is the line in which coding takes turns with the rest of the process's bulk work. It may be nil.
	Cores  *turns.Line
	Logger *slog.Logger
	// Gateways, if set, says how many gateways share the bucket.
	Gateways func() int
	// ReadsAreThrottled, if set, reports whether the bucket is at its rate limit.
	ReadsAreThrottled func() bool
	// HearsEvictions, if set, reports whether an eviction would reach this gateway now.
	HearsEvictions func() bool
	// Evicted, if set, is told of each stripe that an operator evicts.
	Evicted func(stripe.ID)
	// Lateness, if set, says how long the bucket takes to answer a GET, however little it is asked for.
	Lateness func() time.Duration
	// Twins is twin.Budget.Pairs for the bucket.
	Twins int64
}

// Tier is one gateway's data path.
type Tier struct {
	Writer  *writing.Writer
	Placer  *placing.Placer
	Reader  *reading.Reader
	Shedder *limits.Shedder
	Shared  *limits.Shared

	gate      *admission.Gate
	most      limits.Budgets
	cacheSize int64
}

// New returns a tier, which answers the other gateways' calls from now on.
func New(cfg Config) *Tier {
	cacheSize := min(cfg.CacheSize, cfg.MemoryLimit/2)
	memory := cfg.MemoryLimit - cacheSize
	t := &Tier{most: limits.BudgetsOf(memory), cacheSize: cacheSize}

	t.Shared = &limits.Shared{
		Buffers: cfg.Hub.Buffers(), LinkRate: cfg.LinkRate, Cores: cfg.Cores, Spool: cmp.Or(cfg.Spool, &spool.Disk{}), MemoryLimit: cfg.MemoryLimit,
	}
	t.Shared.Buffers.Limit = t.most.Reads
	t.Shared.Inbound, t.Shared.Outbound = limits.NewLinks(cfg.LinkRate)

	t.gate = admission.NewGate(t.most.Writes)
	t.gate.DiskHasRoom = t.Shared.Spool.HasRoom
	t.gate.Gateways = cfg.Gateways

	t.Reader = reading.New(t.Shared, reading.Config{
		Bucket: cfg.Bucket, Linked: cfg.Linked, Hub: cfg.Hub, Directory: cfg.Directory, Peers: cfg.Peers, Shape: cfg.Shape, Key: cfg.Key,
		ZoneInstances: cfg.ZoneInstances, CacheSize: cacheSize, Logger: cfg.Logger,
		ReadsAreThrottled: cfg.ReadsAreThrottled, HearsEvictions: cfg.HearsEvictions, Lateness: cfg.Lateness, Twins: cfg.Twins,
		Written: t.gate.Held, Refill: func(s stripe.Stripe) { t.Placer.Refill(s) },
	})
	t.Shedder = limits.NewShedder(t.Shared, t.Reader, t.gate)
	t.Placer = placing.New(t.Shared, t.Reader, placing.Config{
		Hub: cfg.Hub, Directory: cfg.Directory, Peers: cfg.Peers, Memory: memory, CacheSize: cacheSize, Backlogged: t.gate.Backlogged, Logger: cfg.Logger,
		Shedder: t.Shedder, Evicted: cfg.Evicted,
	})
	t.Writer = writing.New(t.Shared, writing.Config{
		Bucket: cfg.Bucket, Early: cfg.Early, Directory: cfg.Directory, Gate: t.gate, Key: cfg.Key,
		Shapes:   writing.Shapes{Full: cfg.Shape, WideParts: cfg.WideParts, Largest: t.most.Reads / 12},
		MakeRoom: t.Reader.MakeRoom, Keep: t.Placer.Keep,
	})
	t.AllowMemory(cfg.MemoryLimit)
	return t
}

// Stats are a tier's counters.
type Stats struct {
	reading.ReadStats
	placing.PlaceStats
	RefusedWrites int64 // answered SlowDown
	Backlog       admission.Stats
	Spool         spool.Stats
}

// Stats returns the counters.
func (t *Tier) Stats() Stats {
	return Stats{
		ReadStats: t.Reader.Stats(), PlaceStats: t.Placer.Stats(),
		RefusedWrites: t.Writer.Refused(), Backlog: t.gate.Stats(), Spool: t.Shared.Spool.Stats(),
	}
}

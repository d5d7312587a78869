// Package placing puts durable stripes into instances.
//
// A stripe comes here for one of three reasons: it was just written in this zone (young.go, handover.go), it was just
// written in another zone (load.go), or instances have lost it (restore.go). Each way ends in distribute.go.
// No client waits for any of this, and no right answer depends on it.
package placing

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mayfly/internal/base/fair"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/link"
	"mayfly/internal/stripe"
)

// Table holds the stripes that are in a gateway's memory. It is a *reading.Reader, which explains each method.
type Table interface {
	Insert(s stripe.Stripe, data stripe.Grid, guest bool) reading.Whole
	Fetch(ctx context.Context, s stripe.Stripe, need reading.Need) (reading.Whole, error)
	Evict(id stripe.ID)
	CanSpare(s stripe.Stripe, u fair.User) bool
	Moved() int64
	Report(s stripe.Stripe, h fleet.Holder, err error)
}

// Config is what a Placer needs.
type Config struct {
	Hub       *link.Hub
	Directory fleet.Directory
	Peers     reading.Peers
	// Memory is the gateway's memory beside its cache of CacheSize.
	Memory, CacheSize int64
	// Backlogged reports whether this gateway's uploads are queueing at the bucket.
	Backlogged func() bool
	Shedder    *limits.Shedder
	// Evicted, if set, is told of each stripe that an operator evicts.
	Evicted func(stripe.ID)
	Logger  *slog.Logger
}

// Placer sends one gateway's stripes to instances.
type Placer struct {
	cfg    Config
	shared *limits.Shared
	table  Table
	coder  stripe.Coder
	young  youngGeneration
	unread unreadLoads
	// restoring bounds the bytes that are being put back into instances. refills bounds the stripes that wait for that.
	restoring, refills *semaphore.Weighted
	// slowRestores bounds the restores that read a bucket which is behind.
	slowRestores *semaphore.Weighted

	restored, leftToRecovery atomic.Int64
}

// New returns a placer, which answers the other gateways' calls. Call SetMemory before the first write.
func New(shared *limits.Shared, table Table, cfg Config) *Placer {
	p := &Placer{
		cfg: cfg, shared: shared, table: table,
		young:        youngGeneration{stripes: map[stripe.ID]*youngStripe{}},
		restoring:    semaphore.NewWeighted(max(min(maxRestoring, cfg.Memory/10), stripe.MaxData*stripe.MaxChunk)),
		refills:      semaphore.NewWeighted(maxRefills),
		slowRestores: semaphore.NewWeighted(maxSlowRestores),
	}
	if cfg.CacheSize/2 >= limits.BudgetsOf(cfg.Memory).Young {
		p.young.grace = cacheGrace
	}
	p.young.timer = time.AfterFunc(time.Hour, p.sendDueBatch)
	p.young.timer.Stop()
	loadMethod.Handle(cfg.Peers.Server, p.startLoad)
	takeMethod.Handle(cfg.Peers.Server, p.take)
	evictMethod.Handle(cfg.Peers.Server, p.evictHere)
	return p
}

// SetMemory says how many bytes may be young outside the cache, and how many in it.
func (p *Placer) SetMemory(uncached, cached int64) {
	p.young.uncachedLimit.Store(uncached)
	p.young.limit.Store(max(uncached, cached))
}

// PlaceStats are a placer's counters.
type PlaceStats struct {
	YoungBytes     int64 // bytes on their way to instances now
	LeftToRecovery int64 // new stripes that found no room or no time to reach instances
	Restored       int64 // stripes put back into memory
}

// Stats returns the counters.
func (p *Placer) Stats() PlaceStats {
	return PlaceStats{YoungBytes: p.young.usage(), LeftToRecovery: p.leftToRecovery.Load(), Restored: p.restored.Load()}
}

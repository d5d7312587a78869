// Package datapath moves object bytes between clients, instances and the bucket.
//
// It guarantees that Write returns nil only when every byte is durable in the
// bucket; that a Stream yields only bytes that passed their writer's checksum or,
// if they came from memory, a tag that no instance can make;
// that no failure of instances or of the directory fails a read while the bucket
// answers; and that all of it fits a fixed amount of memory, of which a
// slow client holds next to none.
package datapath

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mayfly/internal/backing"
	"mayfly/internal/base/buffer"
	"mayfly/internal/base/pace"
	"mayfly/internal/base/turns"
	"mayfly/internal/datapath/admission"
	"mayfly/internal/datapath/entrance"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/link"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

var (
	// ErrBusy means that the gateway is full. The client should slow down.
	ErrBusy = fmt.Errorf("%w: gateway is at capacity", object.ErrBusy)
	// ErrUnavailable means that the bucket was needed and did not answer.
	ErrUnavailable = fmt.Errorf("%w: backing bucket is unavailable", object.ErrUnavailable)
	// ErrNothingSent is a part of a write's error if none of its bytes can be in the bucket.
	ErrNothingSent = errors.New("nothing was sent to the bucket")
)

// Config is what a Tier needs.
type Config struct {
	Bucket    backing.Bucket // with retries
	Linked    Linked
	Hub       *link.Hub
	Directory fleet.Directory
	Peers     Peers
	Shape     stripe.Shape
	Key       stripe.Key
	WideParts int // see Shapes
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
	// Lateness, if set, says how long the bucket takes to answer a GET, however little it is asked for.
	Lateness func() time.Duration
}

// Tier is one gateway's data path.
type Tier struct {
	cfg     Config
	most    budgets // see memory.go
	coder   stripe.Coder
	buffers *buffer.Pool
	pieces  *pieceTable
	young   youngGeneration
	// inbound and outbound are the two directions of the gateway's link.
	inbound, outbound *pace.Link
	entrance          *entrance.Entrance
	uploads           *admission.Gate
	bucketLine        *bucketLine
	linkedLines       sync.Map // a *bucketLine for each linked bucket, by name
	linkedMemory      portion
	// restoring bounds the bytes being restored, and refills the stripes that wait to be.
	restoring *semaphore.Weighted
	refills   *semaphore.Weighted
	// slowRestores bounds the restores that read a bucket which is behind.
	slowRestores *semaphore.Weighted

	unread    unreadLoads
	usualWake atomic.Int64 // a moving average, in nanoseconds

	streams, writes     atomic.Int64
	slowStreams         atomic.Int64
	loads               loads
	readRate, writeRate throughput
	// directWrites bounds the bytes of pieces that are being written to clients without a copy.
	directWrites portion

	fromBucket     [misses]atomic.Int64
	leftToRecovery atomic.Int64
	bypassed       atomic.Int64

	served, fromMemory, fromPeers             atomic.Int64
	decoded, corrupt, late, restored, refused atomic.Int64
}

// Stats are a tier's counters.
type Stats struct {
	Streams        int64 // reads under way
	SlowStreams    int64 // those of them whose clients are not keeping up
	ServedBytes    int64 // given to readers
	MemoryBytes    int64 // fetched from instances
	PeerBytes      int64 // taken from other gateways
	BypassedBytes  int64 // fetched here because another gateway's link was full
	BucketBytes    int64 // fetched from the bucket
	Decoded        int64 // pieces that needed parity
	Corrupt        int64 // replies that failed their checksum
	Late           int64 // fetches that raced the bucket against slow instances
	Restored       int64 // stripes put back into memory
	RefusedWrites  int64 // answered SlowDown
	ReadBuffers    int64 // bytes held for readers now
	CachedBytes    int64 // bytes kept between requests now
	TailBytes      int64 // those of them that the cache keeps in place of instances
	YoungBytes     int64 // bytes on their way to instances now
	LeftToRecovery int64 // new stripes that found no room or no time to reach instances
	Backlog        admission.Stats
	Spool          spool.Stats
	// MissedBytes is BucketBytes by Miss.
	MissedBytes [misses]int64
}

// New returns a tier.
func New(cfg Config) *Tier {
	cfg.CacheSize = min(cfg.CacheSize, cfg.MemoryLimit/2)
	memory := cfg.MemoryLimit - cfg.CacheSize
	most := budgetsOf(memory)
	buffers := cfg.Hub.Buffers()
	buffers.Limit = most.reads
	cfg.Spool = cmp.Or(cfg.Spool, &spool.Disk{})
	uploads := admission.NewGate(most.writes)
	uploads.DiskHasRoom = cfg.Spool.HasRoom
	uploads.Gateways = cfg.Gateways
	cores := cmp.Or(cfg.Cores, &turns.Line{})
	t := &Tier{
		cfg: cfg, buffers: buffers, most: most,
		inbound:   pace.New(usableShare*cfg.LinkRate, fetchBurst),
		outbound:  pace.New(usableShare*cfg.LinkRate, sendBurst),
		pieces:    newPieceTable(buffers, most.reads, cfg.CacheSize),
		young:     youngGeneration{stripes: map[stripe.ID]*youngStripe{}},
		entrance:  entrance.New(cores.Capacity, cores.Unordered),
		uploads:   uploads,
		restoring: semaphore.NewWeighted(max(min(maxRestoring, memory/10), stripe.MaxData*stripe.MaxChunk)),
		refills:   semaphore.NewWeighted(maxRefills),

		bucketLine:   newBucketLine(&portion{}, cfg.ReadsAreThrottled, cfg.Lateness),
		slowRestores: semaphore.NewWeighted(maxSlowRestores),
	}
	t.pieces.written = uploads.Held
	if cfg.CacheSize/2 >= most.young {
		t.young.grace = cacheGrace
	}
	t.AllowMemory(cfg.MemoryLimit)
	t.young.timer = time.AfterFunc(time.Hour, t.sendDueBatch)
	t.young.timer.Stop()
	loadMethod.Handle(cfg.Peers.Server, t.startLoad)
	piecesMethod.Handle(cfg.Peers.Server, t.sendPieces)
	takeMethod.Handle(cfg.Peers.Server, t.take)
	evictMethod.Handle(cfg.Peers.Server, t.evictHere)
	return t
}

// smallCache fills within a second under load. It is left alone, so that an idle gateway with the default settings stays small.
const smallCache = 256 << 20

// ReserveCache takes a large cache's memory from the kernel. Otherwise requests would do that, a page at a
// time and in their turns at the cores, until the cache was full. See journal/runs/the-peak-in-three-zones.md.
func (t *Tier) ReserveCache(ctx context.Context) {
	const usualColumn = pieceRows * stripe.MaxCell
	if t.cfg.CacheSize > smallCache {
		t.buffers.Reserve(ctx, usualColumn, t.cfg.CacheSize)
	}
}

// Stats returns the counters.
func (t *Tier) Stats() Stats {
	used, cached := t.pieces.usage()
	stats := Stats{
		Streams: t.openStreams(), SlowStreams: t.slowStreams.Load(), ServedBytes: t.served.Load(), MemoryBytes: t.fromMemory.Load(),
		PeerBytes: t.fromPeers.Load(), Decoded: t.decoded.Load(),
		Corrupt: t.corrupt.Load(), Late: t.late.Load(), Restored: t.restored.Load(),
		RefusedWrites: t.refused.Load(), ReadBuffers: used, CachedBytes: cached, Backlog: t.uploads.Stats(),
		Spool: t.cfg.Spool.Stats(), TailBytes: t.pieces.tailBytes(),
		YoungBytes: t.young.usage(), LeftToRecovery: t.leftToRecovery.Load(), BypassedBytes: t.bypassed.Load(),
	}
	for miss := range misses {
		stats.MissedBytes[miss] = t.fromBucket[miss].Load()
		stats.BucketBytes += stats.MissedBytes[miss]
	}
	return stats
}

// ShortOfMemory reports whether a request is waiting for memory. Writers that wait
// because the bucket is slow do not count, since more memory would not help them.
func (t *Tier) ShortOfMemory() bool { return t.pieces.hasWaiters() || t.uploads.Starved() }

// Backlogged reports whether this gateway's uploads are queueing at the bucket.
func (t *Tier) Backlogged() bool { return t.uploads.Backlogged() }

func (t *Tier) openStreams() int64 { return t.streams.Load() }

// Forget says that these blobs have left the catalog.
func (t *Tier) Forget(blobs []stripe.Blob) { t.cfg.Directory.Forget(blobs) }

// report tells the directory of an error that says something about a holder.
func (t *Tier) report(s stripe.Stripe, h fleet.Holder, err error) {
	switch {
	case errors.Is(err, errCorrupt):
		t.corrupt.Add(1)
		t.cfg.Directory.Report(s, h, fleet.Corrupt)
	case errors.Is(err, link.ErrMissing):
		t.cfg.Directory.Report(s, h, fleet.Missing)
	case errors.Is(err, link.ErrGone), errors.Is(err, link.ErrSilent):
		t.cfg.Directory.Report(s, h, fleet.Unreachable)
	}
}

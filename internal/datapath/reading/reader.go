// Package reading takes object bytes from instances, other gateways or the bucket, and gives them to clients.
//
// It guarantees that a Stream yields only bytes that passed their writer's checksum or, if they came from memory,
// a tag that no instance can make. No failure of instances or of the directory fails a read while the bucket answers.
//
// A read passes three layers:
//
//  1. A Stream (stream.go, deliver.go) decides how far to read ahead of one client, and sends it the bytes.
//  2. The piece table (pieces.go, cache.go) shares pieces between streams, bounds their memory, and is the cache.
//  3. A fetch (fetch.go) gets the pieces that the table lacks: from the stripe's home (home.go), from instances,
//     or from the bucket (cold.go, and ration.go when that is slow).
//
// Every fetch has a time at which it is due, and its slack is how long it can be put off until then (due.go). A holder is
// an instance that has one of a stripe's chunks.
//
// Package placing uses the same table, a whole stripe at a time (whole.go).
package reading

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/twin"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/link"
	"mayfly/internal/stripe"
)

// Config is what a Reader needs.
type Config struct {
	Bucket    backing.Bucket // with retries
	Linked    Linked
	Hub       *link.Hub
	Directory fleet.Directory
	Peers     Peers
	Shape     stripe.Shape
	Key       stripe.Key
	// ZoneInstances is the most instances that this gateway's zone can have.
	ZoneInstances int
	// CacheSize is how many bytes may be kept between requests.
	CacheSize int64
	Logger    *slog.Logger
	// Written says how many bytes writers hold. The cache gives way to them.
	Written func() int64
	// Refill puts a stripe that a read has missed back into instances. It must not block.
	Refill func(stripe.Stripe)
	// ReadsAreThrottled, if set, reports whether the bucket is at its rate limit.
	ReadsAreThrottled func() bool
	// HearsEvictions, if set, reports whether an eviction would reach this gateway now.
	HearsEvictions func() bool
	// Lateness, if set, says how long the bucket takes to answer a GET, however little it is asked for.
	Lateness func() time.Duration
	// Twins limits the short GETs that are sent to the bucket twice at once, for the quicker answer. It is twin.Budget.Pairs.
	Twins int64
}

// Reader is the reading side of one gateway.
type Reader struct {
	cfg    Config
	shared *limits.Shared
	coder  stripe.Coder
	pieces *pieceTable

	twins        twin.Budget
	bucketLine   *bucketLine
	linkedLines  sync.Map // a *bucketLine for each linked bucket, by name
	linkedMemory portion
	// directWrites bounds the bytes of pieces that are being written to clients without a copy.
	directWrites portion
	// usualWake is how long holders take to wake. usualAnswer is how long they take to answer a fetch that is due now, and
	// usualUnhurriedAnswer is the same for a fetch that they may put off.
	usualWake, usualAnswer, usualUnhurriedAnswer average

	slowStreams, coldSkims                  atomic.Int64
	fromBucket                              [misses]atomic.Int64
	served, fromMemory, fromPeers, bypassed atomic.Int64
	decoded, corrupt, late                  atomic.Int64
}

// New returns a reader, which answers the other gateways' requests for pieces. Call SetMemory before the first read.
func New(shared *limits.Shared, cfg Config) *Reader {
	r := &Reader{
		cfg: cfg, shared: shared,
		pieces:     newPieceTable(shared.Buffers, 0, cfg.CacheSize),
		bucketLine: newBucketLine(&portion{}, cfg.ReadsAreThrottled, cfg.Lateness),
	}
	r.twins.Pairs = cfg.Twins
	r.pieces.written = cfg.Written
	piecesMethod.Handle(cfg.Peers.Server, r.sendPieces)
	expectMethod.Handle(cfg.Peers.Server, r.takeExpectation)
	return r
}

// ReadStats are a reader's counters.
type ReadStats struct {
	Streams       int64 // reads under way
	SlowStreams   int64 // those of them whose clients are not keeping up
	ServedBytes   int64 // given to readers
	MemoryBytes   int64 // fetched from instances
	PeerBytes     int64 // taken from other gateways
	BypassedBytes int64 // fetched here because another gateway's link was full
	BucketBytes   int64 // fetched from the bucket
	Decoded       int64 // pieces that needed parity
	Corrupt       int64 // replies that failed their checksum
	Late          int64 // fetches that raced the bucket against slow instances
	ReadBuffers   int64 // bytes held for readers now
	CachedBytes   int64 // bytes kept between requests now
	TailBytes     int64 // those of them that the cache keeps in place of instances
	// MissedBytes is BucketBytes by Miss.
	MissedBytes [misses]int64
}

// Stats returns the counters.
func (r *Reader) Stats() ReadStats {
	used, cached := r.pieces.usage()
	stats := ReadStats{
		Streams: r.shared.Streams.Load(), SlowStreams: r.slowStreams.Load(), ServedBytes: r.served.Load(),
		MemoryBytes: r.fromMemory.Load(), PeerBytes: r.fromPeers.Load(), BypassedBytes: r.bypassed.Load(),
		Decoded: r.decoded.Load(), Corrupt: r.corrupt.Load(), Late: r.late.Load(),
		ReadBuffers: used, CachedBytes: cached, TailBytes: r.pieces.tailBytes(),
	}
	for miss := range misses {
		stats.MissedBytes[miss] = r.fromBucket[miss].Load()
		stats.BucketBytes += stats.MissedBytes[miss]
	}
	return stats
}

// Moved is how many bytes clients have been given since the start.
func (r *Reader) Moved() int64 { return r.served.Load() }

// Report tells the directory of an error that says something about a holder.
func (r *Reader) Report(s stripe.Stripe, h fleet.Holder, err error) {
	switch {
	case errors.Is(err, errCorrupt):
		r.corrupt.Add(1)
		r.cfg.Directory.Report(s, h, fleet.Corrupt)
	case errors.Is(err, link.ErrMissing):
		r.cfg.Directory.Report(s, h, fleet.Missing)
	case errors.Is(err, link.ErrGone), errors.Is(err, link.ErrSilent):
		r.cfg.Directory.Report(s, h, fleet.Unreachable)
	}
}

// average is a moving average of about the last 64 durations. Concurrent calls of note may start from the same old value.
type average struct{ nanoseconds atomic.Int64 }

func (a *average) get() time.Duration { return time.Duration(a.nanoseconds.Load()) }

// note adds a duration. It caps that at maxHedgeDelay, so that one paused holder cannot move the average far.
func (a *average) note(took time.Duration) {
	a.nanoseconds.Add(int64(min(took, maxHedgeDelay)-a.get()) / 64)
}

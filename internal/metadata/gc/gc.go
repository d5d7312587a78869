// Package gc takes out of the bucket what nothing needs any more, expires
// what lifecycle rules select, and audits the bucket against the catalog.
//
// A segment is deleted only when all of these hold, established in this order:
//
//  1. No commit can name its blob any more. The log says so: the blob was
//     released, or it was condemned.
//  2. No version or open upload names it, at a moment after that.
//  3. No gateway has a read of it running, or leased to an agent, asked after that.
//
// Every step is safe to repeat, to abandon, and to run on two gateways at once,
// so choosing one collector only saves work. Clocks say when to look, never
// what is garbage. The one exception concerns a gateway that has been silent for
// hours: see census and absent.go.
//
// All this trusts the catalog. In case that is wrong, a sweep stops when it has fewer objects than the
// log has made, or an implausible share of the bucket looks unreferenced: see checkCatalog and spareIfImplausible.
// What a writer has given up does not count towards that: see condemnAbandoned. Counts that may be wrong are checked first: see counts.go.
package gc

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/base/clock"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/stripe"
)

// See journal/upkeep-rates.md for the rates, and journal/garbage.md for restFactor.
const (
	// These are in segments a second. The modest rate is above what 6 GB/s of writes leave
	// behind, and fits beside those writes in a single prefix's limit.
	deleteRate, modestDeleteRate = 15_000, 2000
	deleteBatch                  = 500
	parallelDeletes              = 10

	// A scan rests this many times as long as it ran, so that on a large store
	// scans stay a small share of the load.
	restFactor = 20
)

// Log is the commit log, as the collector uses it.
type Log interface {
	// CommitAll returns each op's result, or an error if their fate is unknown.
	CommitAll(ctx context.Context, ops []catalog.Op) ([]catalog.Result, error)
	CheckUnbroken(context.Context) error
}

// Upkeep is an upkeep.Keeper, as the collector uses it.
type Upkeep interface {
	// Leads says whether this gateway should do the collecting.
	Leads() bool
	CheckNotPutBack(context.Context) error
}

// Config connects a collector to its gateway.
type Config struct {
	Catalog   *catalog.Catalog
	CommitLog Log
	Upkeep    Upkeep
	Bucket    backing.Bucket
	Roster    Roster
	Peers     *rpc.Client
	Server    *rpc.Server
	// Self is this gateway. It notes in Bucket that it runs, and its Leases.
	Self   membership.Gateway
	Leases Leases
	// InUse lists the contents that this gateway is reading or writing. It must
	// cover every read whose catalog lookup began before the call.
	InUse func(context.Context) ([]stripe.ContentID, error)
	// Abandoned yields this gateway's blobs whose writes have failed.
	Abandoned <-chan catalog.Attempt
	// MemberLacksBucket reports whether some catalog member cannot use the bucket. It may be nil.
	MemberLacksBucket func() bool
	// WritesAreThrottled reports whether Bucket is at its rate limit. It may be nil.
	WritesAreThrottled func() bool
	// Clock keeps a fast machine from expiring anything early. It may be nil.
	Clock *clock.Clock
	// TimeScale shortens the pauses between passes, and lifecycle rules' days.
	TimeScale float64
	// SweepLimit is the share of the bucket that a sweep may take for orphans. Zero is DefaultSweepLimit.
	SweepLimit float64
	Logger     *slog.Logger
}

// Stats counts what this gateway has done since it started.
type Stats struct {
	ReleasedSegments int64 // deleted after an overwrite, delete or abort
	OrphanSegments   int64 // deleted because their write never committed
	ExpiredObjects   int64
	AbortedUploads   int64
	FailedPasses     int64
	// HeldSegments is what the last sweep refused to delete, as implausibly much.
	HeldSegments int64
	// ObjectsWithoutBytes are those among the newest that lacked a segment after the last rebuild. See holes.go.
	ObjectsWithoutBytes int64
}

// Collector runs on every gateway, and works on the one that leads the log.
type Collector struct {
	cfg         Config
	census      *census
	deletes     *backing.Pace
	horizon     horizon
	lastSweep   lastSweep
	expiries    map[ruleSet]expiry // the last of each large bucket
	pause       pauseWatch
	reservation reservation
	trust       trust
	holes       holes
	standstill  standstill
	failure     atomic.Pointer[failure] // nil if the last collection succeeded
	awaited     atomic.Pointer[[]string]
	leaseRecord leaseRecord
	// withoutLeftovers is the last opening of the catalog for which no backup has left any. See leftovers.go.
	withoutLeftovers catalog.Opening
	awaitsBackup     atomic.Bool
	// abandoned has been taken from cfg.Abandoned, and is not known to be in the log yet.
	abandoned []catalog.Attempt

	released, orphans, expired, aborted, failed, held atomic.Int64
}

// New returns a collector, and has cfg.Server answer the other gateways' collectors.
func New(cfg Config) *Collector {
	inUse.Handle(cfg.Server, func(ctx context.Context, _ *struct{}) (*inUseReply, error) {
		contents, err := cfg.InUse(ctx)
		return &inUseReply{contents, cfg.Self.Boot}, err
	})
	return &Collector{
		cfg:       cfg,
		lastSweep: lastSweep{began: time.Now()},
		expiries:  map[ruleSet]expiry{},
		census:    newCensus(cfg.Roster, cfg.Peers),
		deletes:   backing.NewPace(deleteRate, modestDeleteRate, deleteBatch),
	}
}

// Stats returns the counters.
func (c *Collector) Stats() Stats {
	return Stats{
		ReleasedSegments: c.released.Load(), OrphanSegments: c.orphans.Load(), ExpiredObjects: c.expired.Load(), AbortedUploads: c.aborted.Load(),
		FailedPasses: c.failed.Load(), HeldSegments: c.held.Load(), ObjectsWithoutBytes: c.holes.count.Load(),
	}
}

// Run collects until ctx ends.
func (c *Collector) Run(ctx context.Context) error {
	var passes sync.WaitGroup
	for _, p := range []pass{
		{name: "collect", run: c.collectAndNote, pause: c.scaled(5*time.Second, 500*time.Millisecond)},
		{name: "condemn", run: c.condemnAbandoned, pause: c.scaled(time.Second, 500*time.Millisecond), everywhere: true},
		{name: "sweep", run: c.sweep, pause: c.scaled(5*time.Minute, 5*time.Second), scans: true},
		{name: "holes", run: c.findHoles, pause: holesEvery},
		{name: "pause", run: c.watchPause, pause: time.Second},
		{name: "expire", run: c.expire, pause: c.scaled(20*time.Second, time.Second)},
	} {
		passes.Go(func() { c.repeat(ctx, p) })
	}
	passes.Go(func() { stayRegistered(ctx, c.cfg.Bucket, c.cfg.Self, c.cfg.Roster, &c.standstill) })
	passes.Go(func() { c.watchForStandstill(ctx) })
	passes.Go(func() { c.keepLeasesSaved(ctx) })
	c.census.follow(ctx)
	passes.Wait()
	return nil
}

// pass is one of the collector's periodic jobs.
type pass struct {
	name  string
	run   func(context.Context) error
	pause time.Duration
	scans bool
	// everywhere says that it runs on every gateway, and not only on the one that collects.
	everywhere bool
}

func (c *Collector) repeat(ctx context.Context, p pass) {
	for pause := p.pause; sleep.For(ctx, pause); {
		pause = p.pause
		if !p.everywhere && !c.cfg.Upkeep.Leads() {
			c.held.Store(0) // the alert is the leader's to raise
			c.holes.count.Store(0)
			c.failure.Store(nil)
			c.awaited.Store(nil)
			c.awaitsBackup.Store(false)
			continue
		}
		began := time.Now()
		err := p.run(ctx)
		switch {
		case err != nil && ctx.Err() == nil:
			c.failed.Add(1)
			c.cfg.Logger.Info("garbage pass put off", "pass", p.name, "error", err)
		case p.scans:
			pause = max(pause, rest(time.Since(began)))
		}
	}
}

// rest is how long to leave the store alone after a scan. A few seconds are
// free: they are round trips, or a fault waited out, and say nothing of size.
func rest(took time.Duration) time.Duration { return restFactor * (took - 10*time.Second) }

// scaled shortens a duration by the time scale, but not below least.
func (c *Collector) scaled(d, least time.Duration) time.Duration {
	return max(time.Duration(float64(d)/c.cfg.TimeScale), least)
}

// remove deletes segments, within the budget.
func (c *Collector) remove(ctx context.Context, keys []string, count *atomic.Int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelDeletes)
	for batch := range slices.Chunk(keys, deleteBatch) {
		group.Go(func() error {
			if c.cfg.WritesAreThrottled != nil && c.cfg.WritesAreThrottled() {
				c.deletes.NoteThrottled()
			}
			if err := c.deletes.Wait(ctx, len(batch)); err != nil {
				return err
			}
			if err := c.cfg.Bucket.Delete(ctx, batch...); err != nil {
				return err
			}
			count.Add(int64(len(batch)))
			return nil
		})
	}
	return group.Wait()
}

// commit fails unless every op took effect.
func (c *Collector) commit(ctx context.Context, ops ...catalog.Op) error {
	if len(ops) == 0 {
		return nil
	}
	results, err := c.cfg.CommitLog.CommitAll(ctx, ops)
	for _, r := range results {
		if err == nil {
			err = r.Err()
		}
	}
	return err
}

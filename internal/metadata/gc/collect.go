package gc

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	// releasePage releases share one census, which takes a second.
	releasePage = 40_000
	// A round deletes about this many segments before it records its progress.
	roundSegments = 20_000
	// parallelRounds is more than a page, so that deletes go on during the next census, and while a round is recorded.
	parallelRounds = 3
	// troubleAfter outlasts the wait for a silent gateway.
	troubleAfter = time.Minute
)

// failure is a run of collections that have all failed.
type failure struct {
	since time.Time
	last  error
}

// Trouble says why nothing has been collected for a long time, or is empty.
func (c *Collector) Trouble(now time.Time) string {
	if f := c.failure.Load(); f != nil && now.Sub(f.since) > troubleAfter {
		return f.last.Error()
	}
	return ""
}

func (c *Collector) collectAndNote(ctx context.Context) error {
	err := c.collect(ctx)
	switch earlier := c.failure.Load(); {
	case err == nil:
		c.failure.Store(nil)
	case earlier == nil:
		c.failure.Store(&failure{time.Now(), err})
	default:
		c.failure.Store(&failure{earlier.since, err})
	}
	return err
}

// collect works through the catalog's queue of released blobs. Nothing names
// them or can again, so only reads that began before the release stand in the way.
func (c *Collector) collect(ctx context.Context) error {
	finishing, ctx := errgroup.WithContext(ctx)
	finishing.SetLimit(parallelRounds)
	err := c.findRounds(ctx, func(r round) {
		finishing.Go(func() error { return c.finish(ctx, r) })
	})
	return cmp.Or(finishing.Wait(), err)
}

// findRounds passes on the releases that nobody needs. Nobody can need them later either, so they may be deleted at any time.
func (c *Collector) findRounds(ctx context.Context, found func(round)) error {
	for after := uint64(0); c.cfg.Upkeep.Leads(); {
		releases, err := c.cfg.Catalog.Released(ctx, after, releasePage)
		if err == nil && len(releases) == 0 && after == 0 {
			c.awaited.Store(nil)
		}
		if err != nil || len(releases) == 0 {
			return err
		}
		if releases, err = c.withoutHeld(ctx, releases, c.cfg.Clock.Earlier()); err != nil || len(releases) == 0 {
			return err
		}
		more := len(releases) == releasePage
		after = releases[len(releases)-1].ID
		if releases, err = c.withoutNamed(ctx, releases); err != nil {
			return err
		}
		needed, err := c.needed(ctx)
		if err != nil {
			return err
		}
		for r := range rounds(releases, needed) {
			found(r)
		}
		if !more {
			break
		}
	}
	return nil
}

// finish takes releases off the queue only after their segments are gone, so a
// crash in between leaks nothing.
func (c *Collector) finish(ctx context.Context, r round) error {
	// In a bucket that was put back to before the release, these bytes are a key's only version.
	if err := c.cfg.CommitLog.CheckUnbroken(ctx); err != nil {
		return err
	}
	if err := c.remove(ctx, r.segments, &c.released); err != nil {
		return err
	}
	return c.dequeue(ctx, r.releases)
}

func (c *Collector) dequeue(ctx context.Context, releases []uint64) error {
	var ops []catalog.Op
	for ids := range slices.Chunk(releases, object.MaxPage) {
		ops = append(ops, catalog.Collected{IDs: ids})
	}
	return c.commit(ctx, ops...)
}

// round is some whole releases, and their segments.
type round struct {
	releases []uint64
	segments []string
}

// rounds groups the releases that are not in use.
func rounds(releases []catalog.Release, needed func(stripe.Blob) bool) iter.Seq[round] {
	return func(yield func(round) bool) {
		var r round
		for _, release := range releases {
			if slices.ContainsFunc(release.Blobs, needed) {
				continue
			}
			r.releases = append(r.releases, release.ID)
			for _, b := range release.Blobs {
				r.segments = append(r.segments, b.SegmentKeys()...)
			}
			if len(r.segments) >= roundSegments {
				if !yield(r) {
					return
				}
				r = round{}
			}
		}
		if len(r.releases) > 0 {
			yield(r)
		}
	}
}

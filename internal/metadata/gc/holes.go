package gc

// A bucket that was copied while its store ran looks whole, but the tool passed the segments before it reached
// the log. So the objects that were written meanwhile have no bytes, and instances may hide that for an hour.
// Those are the newest objects, and so after each rebuild of the catalog the collector looks for the segments of
// the newest. Only `mayfly fsck` looks at all of them, since that costs a listing of the whole bucket.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	// holesEvery also leaves a catalog that has just opened to the clients that have waited for it.
	holesEvery = 10 * time.Second
	// holeLooks bounds the segments that are looked for after one rebuild, at $0.004.
	holeLooks         = 10_000
	parallelHoleLooks = 16
)

// holes belongs to the pass that looks for them, but for count.
type holes struct {
	opening catalog.Opening // of the catalog that was last checked
	found   []recentKey
	count   atomic.Int64
}

type recentKey struct {
	bucket   object.BucketRef
	key      string
	stamp    uint64
	segments int
}

// findHoles checks a catalog once. After that it only sees whether the keys that it found have been mended or deleted.
func (c *Collector) findHoles(ctx context.Context) error {
	h := &c.holes
	snapshot, err := c.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	opening, keys := snapshot.Head.Opening, h.found
	if opening != h.opening && opening.Number > 0 {
		if keys, err = newestKeys(ctx, c.cfg.Catalog, snapshot, holeLooks); err != nil {
			return err
		}
	} else if len(keys) > 0 {
		// One hole keeps the problem up, so the others need no look while it lasts.
		if still, err := c.hasHole(ctx, keys[0]); still || err != nil {
			h.count.Store(int64(len(keys)))
			return err
		}
	}
	found, err := c.withHoles(ctx, keys)
	if err != nil {
		return err
	}
	if len(found) > 0 && opening != h.opening {
		c.cfg.Logger.Error("the bucket lacks the bytes of some objects: run mayfly fsck", "objects", len(found), "example", found[0].bucket.Name+"/"+found[0].key)
	}
	h.opening = opening
	h.found = found
	h.count.Store(int64(len(found)))
	return nil
}

// newestKeys returns the keys that were last written, until they have the given number of segments.
func newestKeys(ctx context.Context, c *catalog.Catalog, snapshot *catalog.Snapshot, segments int) (keys []recentKey, _ error) {
	var oldest uint64 // stamp that can still be among them
	trim := func() {
		slices.SortFunc(keys, func(a, b recentKey) int { return cmp.Compare(b.stamp, a.stamp) })
		left := segments
		for i, k := range keys {
			if left -= k.segments; left <= 0 {
				keys = keys[:i+1]
				oldest = k.stamp
				return
			}
		}
	}
	err := snapshot.Buckets(ctx, func(b object.Bucket) error {
		return c.RecentVersions(ctx, b.Name, func() uint64 { return oldest }, func(v object.Version) error {
			// A segment holds about 4 MiB at most, and the exact count would cost more than the scan.
			keys = append(keys, recentKey{b.BucketRef, v.Key, v.Stamp, len(v.Blobs) + int(v.Size>>22)})
			if len(keys) > 2*segments {
				trim()
			}
			return nil
		})
	})
	trim()
	return keys, err
}

func (c *Collector) withHoles(ctx context.Context, keys []recentKey) (found []recentKey, _ error) {
	lacks := make([]bool, len(keys))
	looks, ctx := errgroup.WithContext(ctx)
	looks.SetLimit(parallelHoleLooks)
	for i, k := range keys {
		looks.Go(func() (err error) {
			lacks[i], err = c.hasHole(ctx, k)
			return err
		})
	}
	err := looks.Wait()
	for i, k := range keys {
		if lacks[i] {
			found = append(found, k)
		}
	}
	return found, err
}

// hasHole reports whether the bucket lacks a segment of what a key holds now. Of a huge object it looks only at the end.
func (c *Collector) hasHole(ctx context.Context, k recentKey) (bool, error) {
	v, err := c.current(ctx, k)
	if v == nil {
		return false, err
	}
	first := len(v.Blobs)
	for segments := 0; first > 0 && segments < holeLooks; first-- {
		segments += stripe.CountSegments(v.Blobs[first-1 : first])
	}
	lacking, err := backing.Lacking(ctx, c.cfg.Bucket, v.Blobs[first:], backing.ListingWeight)
	if len(lacking) == 0 {
		return false, err
	}
	// It may have been replaced and collected since the lookup.
	now, err := c.current(ctx, k)
	return object.SameBytes(now, v), err
}

// current returns nil if the key or its bucket is gone.
func (c *Collector) current(ctx context.Context, k recentKey) (*object.Version, error) {
	found, err := c.cfg.Catalog.Lookup(ctx, k.bucket, k.key)
	if _, gone := errors.AsType[object.Refusal](err); gone {
		return nil, nil
	}
	return found.Version, err
}

package gc

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// See journal/full-catalog.md for sweepListings. See journal/garbage.md for orphanAge, leastOrphanAge, longestWrite and
// leastLongestWrite.
const (
	// maxSuspects bounds the segments that one sweep holds, and deletes.
	maxSuspects = 200_000
	// A sweep has few listings under way at once, since they take a gateway's cores.
	sweepListings = 4
	// Younger segments mostly belong to writes that are about to commit.
	orphanAge      = time.Minute
	leastOrphanAge = 2 * time.Second // at any time scale
	// longestWrite is how long a single PUT or part may take.
	longestWrite      = 24 * time.Hour
	leastLongestWrite = 30 * time.Second // at any time scale

	// DefaultSweepLimit is the share of the bucket's segments that a sweep may take for orphans.
	// One crash on a nearly empty store can exceed any share, so fewer blobs than
	// alwaysPlausible are always swept. See journal/lost-history.md.
	DefaultSweepLimit = 0.1
	alwaysPlausible   = 200
)

// suspects are blobs that the catalog did not name, with their segments' keys.
type suspects map[catalog.Attempt][]string

func (s suspects) segments() (count int) {
	for _, keys := range s {
		count += len(keys)
	}
	return count
}

func attemptOf(b stripe.Blob) catalog.Attempt {
	return catalog.Attempt{Content: b.Content, Attempt: b.Attempt}
}

// sweep deletes the segments of writes that never committed.
//
// Finding suspects is guesswork, and asking the gateways only spares slow
// writers a failure. What makes deleting safe is the rest: once the suspects are
// condemned no commit can name them, so any that a later snapshot does not name
// were never committed, or have been collected already.
func (c *Collector) sweep(ctx context.Context) error {
	if err := c.dropTombstones(ctx, time.Now()); err != nil {
		return err
	}
	snapshot, err := c.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	switch left, err := c.hasLeftovers(ctx, snapshot.Head.Opening); {
	case err != nil:
		return err
	case left:
		return c.sweepLeftovers(ctx, snapshot)
	}
	began := time.Now()
	minutes, due := c.lastSweep.next(began, snapshot.Head.Position)
	if !due {
		return nil
	}
	if err := c.sweepMinutes(ctx, snapshot, minutes); err != nil {
		return err
	}
	c.lastSweep = lastSweep{began, snapshot.Head.Stamp}
	return nil
}

func (c *Collector) sweepMinutes(ctx context.Context, snapshot *catalog.Snapshot, minutes stripe.Minutes) error {
	found, listed, err := c.findOrphans(ctx, snapshot, minutes)
	if err != nil {
		return err
	}
	if err := c.spareIfImplausible(ctx, found, listed); err != nil {
		return err
	}
	return c.removeOrphans(ctx, found, minutes)
}

// findOrphans is findSuspects, less those that are being written. It fails if the catalog is known to be damaged.
// It also returns how many segments the bucket has: as listed, or else as estimated.
func (c *Collector) findOrphans(ctx context.Context, snapshot *catalog.Snapshot, minutes stripe.Minutes) (suspects, int, error) {
	began := time.Now()
	cutoff := c.cfg.Clock.Earlier().Add(-c.scaled(orphanAge, leastOrphanAge))
	named, err := namedIn(ctx, snapshot, minutes)
	if pieces := named.counts.cut(minutes, mostFilteredBlobs); err == nil && len(pieces) > 1 {
		// An overfull filter would hide every orphan, so this sweep takes one piece, and leaves the others to later ones.
		minutes = pieces[rand.IntN(len(pieces))]
		named, err = namedIn(ctx, snapshot, minutes)
	}
	if err != nil {
		return nil, 0, err
	}
	scanned := time.Now()
	found, listed, err := c.findSuspects(ctx, named.blobFilter, minutes, cutoff)
	if err == nil && rest(time.Since(began)) > 0 {
		c.cfg.Logger.Info("looked for orphans", "objects", snapshot.Head.Objects, "scanning", scanned.Sub(began),
			"segments", listed, "listing", time.Since(scanned), "suspects", len(found))
	}
	if minutes != stripe.AllMinutes() {
		listed = max(listed, int(segmentsOf(snapshot.Head.Position)))
	}
	if err == nil && len(found) > 0 {
		err = c.spareInUse(ctx, found)
	}
	if err == nil {
		err = c.checkCatalog(found, named.lostRecords)
	}
	return found, listed, err
}

func (c *Collector) removeOrphans(ctx context.Context, found suspects, minutes stripe.Minutes) error {
	if len(found) == 0 {
		return nil
	}
	if err := c.cfg.Upkeep.CheckNotPutBack(ctx); err != nil {
		return err
	}
	if err := c.condemn(ctx, found); err != nil {
		return err
	}
	if err := c.spareCommitted(ctx, found, minutes); err != nil {
		return err
	}
	return c.remove(ctx, slices.Concat(slices.Collect(maps.Values(found))...), &c.orphans)
}

func (c *Collector) spareInUse(ctx context.Context, found suspects) error {
	count, err := c.census.take(ctx)
	maps.DeleteFunc(found, func(a catalog.Attempt, _ []string) bool { return count.used[a.Content] })
	return err
}

// checkCatalog fails, and raises the alert, if the catalog has lost the record of even one object or part.
// Any suspect may then be that object's, also one that was condemned just after its commit.
func (c *Collector) checkCatalog(found suspects, lost int64) error {
	if len(found) == 0 || lost <= 0 {
		return nil
	}
	c.held.Store(int64(found.segments()))
	c.cfg.Logger.Error("the sweep has stopped, because the catalog lacks objects or parts that its log has made: restart all members, which rebuilds it", "records", lost)
	return errors.New("the catalog has lost references")
}

// spareIfImplausible spares the suspects if they are too many to believe, and raises or clears the alert.
// Crashes leave few orphans. So many more likely mean that the catalog has lost references.
// Those that the log has condemned already are not in doubt: they neither count nor are spared.
func (c *Collector) spareIfImplausible(ctx context.Context, found suspects, listed int) error {
	doubtful := maps.Clone(found)
	if len(doubtful) >= alwaysPlausible {
		snapshot, err := c.cfg.Catalog.Snapshot(ctx)
		if err != nil {
			return err
		}
		err = snapshot.Tombstones(ctx, math.MaxUint64, func(a catalog.Attempt) error {
			listed -= len(doubtful[a])
			delete(doubtful, a)
			return nil
		})
		if err != nil {
			return err
		}
	}
	segments := doubtful.segments()
	limit := cmp.Or(c.cfg.SweepLimit, DefaultSweepLimit)
	if len(doubtful) < alwaysPlausible || float64(segments) <= limit*float64(listed) {
		c.held.Store(0)
		return nil
	}
	for a := range doubtful {
		delete(found, a)
	}
	c.held.Store(int64(segments))
	c.cfg.Logger.Error("the sweep has stopped, because too much of the bucket looks unreferenced: run mayfly fsck, and raise --sweep-limit if it is all garbage",
		"unreferenced_segments", segments, "listed_segments", listed)
	return nil
}

// condemnAbandoned records in the log which blobs this gateway's writers have given up. An outage
// makes many, and the brake could not otherwise tell them from objects that the catalog has lost.
func (c *Collector) condemnAbandoned(ctx context.Context) error {
	for len(c.cfg.Abandoned) > 0 && len(c.abandoned) < object.MaxPage {
		c.abandoned = append(c.abandoned, <-c.cfg.Abandoned)
	}
	if len(c.abandoned) == 0 {
		return nil
	}
	if err := c.commit(ctx, catalog.Condemn{Attempts: c.abandoned}); err != nil {
		return err
	}
	c.abandoned = nil
	return nil
}

// findSuspects returns the segments that are older than cutoff and not named, and how many it has listed.
func (c *Collector) findSuspects(ctx context.Context, named *blobFilter, minutes stripe.Minutes, cutoff time.Time) (suspects, int, error) {
	listed := 0
	found := suspects{}
	segments := 0
	enough := errors.New("enough for one sweep")
	err := WalkSegments(ctx, c.cfg.Bucket, minutes, sweepListings, func(a catalog.Attempt, e backing.Entry) error {
		listed++
		if e.Modified.After(cutoff) || isPlug(e) || named.mayHave(a) {
			return nil
		}
		found[a] = append(found[a], e.Key)
		segments++
		if segments >= maxSuspects {
			return enough
		}
		return nil
	})
	if errors.Is(err, enough) {
		err = nil
	}
	return found, listed, err
}

// isPlug reports whether a rebuild has taken a segment's key, so that a cancelled write can never be whole. It must stay for good.
func isPlug(e backing.Entry) bool { return e.Size == 0 }

func (c *Collector) condemn(ctx context.Context, found suspects) error {
	for attempts := range slices.Chunk(slices.Collect(maps.Keys(found)), object.MaxPage) {
		if err := c.commit(ctx, catalog.Condemn{Attempts: attempts}); err != nil {
			return err
		}
	}
	return nil
}

// spareCommitted drops the suspects that were committed before they were condemned.
func (c *Collector) spareCommitted(ctx context.Context, found suspects, minutes stripe.Minutes) error {
	snapshot, err := c.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	c.horizon.note(time.Now(), snapshot.Head.Number)
	lost, err := snapshot.BlobsIn(ctx, minutes, func(b stripe.Blob) error { delete(found, attemptOf(b)); return nil })
	if err != nil {
		return err
	}
	return c.checkCatalog(found, lost)
}

// blobFilter is a Bloom filter, since a full catalog names too many blobs to
// hold. A false "yes" hides an orphan from one sweep; the next has another seed.
type blobFilter struct {
	seed  maphash.Seed
	words []uint64
}

// A filter has 128 MiB at most.
const blobsPerWord, mostFilteredBlobs = 4, 64 << 20

// names is what one scan of the catalog has found.
type names struct {
	*blobFilter
	counts      minuteCounts
	lostRecords int64
}

// mayName also goes by a blob's minute, since the filter of a very large catalog is so full that it says yes to all.
func (n names) mayName(b stripe.Blob) bool { return n.counts[runOf(b)] > 0 && n.mayHave(attemptOf(b)) }

func namedIn(ctx context.Context, snapshot *catalog.Snapshot, minutes stripe.Minutes) (named names, err error) {
	named = names{blobFilter: newBlobFilter(snapshot.Head.Objects + snapshot.Head.Bytes/object.MinPartSize), counts: minuteCounts{}}
	named.lostRecords, err = snapshot.BlobsIn(ctx, minutes, func(b stripe.Blob) error {
		named.add(attemptOf(b))
		named.counts.add(b)
		return nil
	})
	return named, err
}

func newBlobFilter(blobs int64) *blobFilter {
	const leastWords = 1 << 16
	return &blobFilter{maphash.MakeSeed(), make([]uint64, max(min(blobs, mostFilteredBlobs)/blobsPerWord, leastWords))}
}

// bits picks a word, and three bits in it. Neighbouring parts of an object get
// neighbouring words, because cache misses were half of a scan's time.
func (f *blobFilter) bits(a catalog.Attempt) (word *uint64, mask uint64) {
	h := maphash.Comparable(f.seed, a)
	const near = 16 // words, for 32 parts
	group := maphash.Comparable(f.seed, catalog.Attempt{Content: a.Content, Attempt: uint64(uint16(a.Attempt) / 32)})
	return &f.words[group%uint64(len(f.words)-near)+(h>>18)%near], 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63)
}

func (f *blobFilter) add(a catalog.Attempt) {
	word, mask := f.bits(a)
	*word |= mask
}

func (f *blobFilter) mayHave(a catalog.Attempt) bool {
	word, mask := f.bits(a)
	return *word&mask == mask
}

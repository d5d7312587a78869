// Package continuity checks that the log in the bucket has no gap.
//
// No rebuild applies an entry that lies beyond a gap. The appender leaves none, but its entries may go to a copy of the
// bucket for a while, or the bucket may be restored to an earlier state. So before a write is acknowledged, or what it
// has released is deleted, some node finds every entry up to there.
//
// Each search begins with the last entry that the one before found, which a restored bucket would lack. A short search
// reads the entries, and a long one lists them. A gap ends once a checkpoint covers it.
// See journal/bugs/acknowledged-beyond-a-gap.md.
package continuity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
)

const (
	// MaxReads is the most entries that a short search reads. It reads them all at once.
	MaxReads = 32
	// LateAfter is when a short search counts as slow.
	LateAfter = time.Second

	// joinWithin is less than a trip to S3 takes.
	joinWithin = 10 * time.Millisecond

	longSearchTimeout  = time.Minute
	shortSearchTimeout = 18 * time.Second // three requests in a row, each as long as a commit may take
	rescanInterval     = 10 * time.Second
	// rescanRest times the length of a full search must pass before the next.
	rescanRest = 5
)

var (
	errGap     = errors.New("is missing with its copy: it is lost, the bucket was put back, or a node is led to a copy of it")
	errCovered = errors.New("a checkpoint covers the entry")
	errHasCopy = errors.New("the entry's copy has been read")
)

// Checker searches for gaps, and remembers how far the log was whole. It is safe for concurrent use.
type Checker struct {
	Bucket backing.Bucket
	// ReadsBoth has a search read each entry and its copy at once. That doubles the reads, but the search then ends
	// before the new entry beside it is stored. Only the leader does so, since its search serves all gateways.
	ReadsBoth bool

	searches  singleflight.Group
	readings  singleflight.Group // by the entry's key
	latencies backing.Latencies  // of the readings
	rounds    rounds

	mu      sync.Mutex
	found   uint64       // the log is known to be whole up to this entry
	missing uint64       // an entry that was found missing, until a later search gets past it; or 0
	latest  *shortSearch // the short search that has begun last
}

// shortSearch is one search by reads.
type shortSearch struct {
	first, last uint64
	began       time.Time
	done        chan struct{}
	err         error // valid once done is closed
}

func (s *shortSearch) ended() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

// start returns the first entry to look for on the way to last, and whether they are too many to read.
func (c *Checker) start(last uint64) (first uint64, far bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	first = max(1, min(c.found, last))
	return first, last >= first+MaxReads
}

// noteFound records that the entries from first to last are there. It ignores that if another search has meanwhile found a
// gap before first.
func (c *Checker) noteFound(first, last uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if first <= max(1, c.found) {
		c.found = max(c.found, last)
		if last >= c.missing {
			c.missing = 0
		}
	}
}

func (c *Checker) noteGap(missing uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.found = min(c.found, missing)
	c.missing = missing
}

// Verified returns how far the log has been found whole, and false if a gap is known.
func (c *Checker) Verified() (found uint64, whole bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.found, c.missing == 0
}

// Adopt takes another node's word for how far the log is whole, unless this one knows of a gap.
func (c *Checker) Adopt(found uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.missing == 0 {
		c.found = max(c.found, found)
	}
}

// Run searches the whole log now and then until ctx ends, so that a gap among entries that were found earlier is noticed too.
func (c *Checker) Run(ctx context.Context) {
	searched := uint64(1)
	for pause := rescanInterval; sleep.For(ctx, pause); {
		last, _ := c.start(math.MaxUint64)
		if last == searched {
			continue
		}
		began := time.Now()
		if c.CheckAll(ctx, last) == nil {
			searched = last
		}
		pause = max(rescanInterval, rescanRest*time.Since(began))
	}
}

// CheckAll fails if the bucket lacks any entry between the checkpoint and last. It trusts no earlier search, since a
// bucket that is restored object by object can lose entries that were found.
func (c *Checker) CheckAll(ctx context.Context, last uint64) error {
	return c.search(ctx, 1, last, c.lastUnlisted)
}

// CheckNew fails if the bucket lacks any entry between the last that was found and last.
func (c *Checker) CheckNew(ctx context.Context, last uint64) error {
	first, far := c.start(last)
	for far {
		if err := c.searchLong(ctx, first, last); err != nil {
			return err
		}
		first, far = c.start(last)
		if first == last {
			return nil
		}
	}
	return c.searchShort(ctx, first, last)
}

// searchShort reads the entries. It goes on if its caller gives up. Past a checkpoint it takes
// three requests in a row, so at a slow bucket every write would otherwise give up at the same place.
func (c *Checker) searchShort(ctx context.Context, first, last uint64) error {
	this := c.joinShort(ctx, first, last)
	select {
	case <-this.done:
		return this.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// joinShort begins a short search, unless one for the same entries has only just begun. Its reads would be shared anyway.
func (c *Checker) joinShort(ctx context.Context, first, last uint64) *shortSearch {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.latest
	if before != nil && before.first <= first && before.last == last && !before.ended() && time.Since(before.began) < joinWithin {
		return before
	}
	this := &shortSearch{first: first, last: last, began: time.Now(), done: make(chan struct{})}
	c.latest = this
	go func() {
		defer close(this.done)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shortSearchTimeout)
		defer cancel()
		this.err = c.search(ctx, first, last, func(ctx context.Context, first, last uint64) (uint64, error) {
			return c.lastUnreadAfter(ctx, before, first, last)
		})
	}()
	return this
}

// lastUnreadAfter is lastUnread, but does not read again the entries that the search before is still reading. Any read
// may be slow, and a slow one holds up the commits of all later entries.
func (c *Checker) lastUnreadAfter(ctx context.Context, before *shortSearch, first, last uint64) (uint64, error) {
	if before == nil || before.ended() || first < before.first || before.last < first || last < before.last {
		return c.lastUnread(ctx, first, last)
	}
	if missing, err := c.lastUnread(ctx, before.last, last); missing != 0 || err != nil {
		return missing, err
	}
	<-before.done
	if before.err == nil {
		return 0, nil
	}
	return c.lastUnread(ctx, first, before.last)
}

// searchLong starts a long search, which lists the entries, or joins the one under way. The search goes on if its caller
// gives up, since with slow listings none would otherwise ever finish.
func (c *Checker) searchLong(ctx context.Context, first, last uint64) error {
	_, err := detach(ctx, &c.searches, "", longSearchTimeout, func(ctx context.Context) (any, error) {
		return nil, c.search(ctx, first, last, c.lastUnlisted)
	})
	return err
}

// detach starts some work, or joins that of the same name, and waits until ctx ends. The work then goes on, up to its limit.
func detach(ctx context.Context, shared *singleflight.Group, name string, limit time.Duration, work func(context.Context) (any, error)) (any, error) {
	result := shared.DoChan(name, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), limit)
		defer cancel()
		return work(ctx)
	})
	select {
	case done := <-result:
		return done.Val, done.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// search looks for the entries from first to last by means of lastMissing, and records the result.
func (c *Checker) search(ctx context.Context, first, last uint64, lastMissing func(ctx context.Context, first, last uint64) (uint64, error)) error {
	missing, err := lastMissing(ctx, first, last)
	whole := missing == 0
	if err == nil && !whole {
		whole, err = history.Covered(ctx, history.Insistent{Bucket: c.Bucket}, missing)
	}
	switch {
	case err != nil:
		return err
	case !whole:
		c.noteGap(missing)
		return fmt.Errorf("%s %w", history.Numbered(history.LogPrefix, missing), errGap)
	}
	c.noteFound(first, last)
	return nil
}

// lastUnread returns the highest number from first to last that has neither a sound entry nor a sound copy, or 0.
// It may pass over those that a checkpoint covers.
func (c *Checker) lastUnread(ctx context.Context, first, last uint64) (uint64, error) {
	var missing [MaxReads]uint64
	var reads errgroup.Group
	var giveUp []context.CancelCauseFunc
	for number := first; number <= last; number++ {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		giveUp = append(giveUp, cancel)
		reads.Go(func() error {
			held, err := c.Holds(ctx, number, c.ReadsBoth)
			if held || context.Cause(ctx) == errCovered {
				return nil
			}
			missing[number-first] = number
			return err
		})
	}
	// At a slow bucket a write cannot wait for an entry, then for its copy, and only then for the checkpoint.
	late := time.AfterFunc(LateAfter, func() {
		newest, err := history.NewestKey(ctx, c.Bucket)
		for number := first; err == nil && number <= last && newest >= history.Numbered(history.ManifestPrefix, number); number++ {
			giveUp[number-first](errCovered)
		}
	})
	defer late.Stop()
	err := reads.Wait()
	return slices.Max(missing[:]), err
}

// lastUnlisted is lastUnread for many entries, and believes the listings.
func (c *Checker) lastUnlisted(ctx context.Context, first, last uint64) (uint64, error) {
	return history.LastUnlisted(ctx, c.Bucket, first, last)
}

// Holds reports whether the bucket has an entry or its copy. Either will do, so it asks for the copy well before the
// original is late, or at once if told to read both.
func (c *Checker) Holds(ctx context.Context, number uint64, readBoth bool) (bool, error) {
	c.rounds.await(ctx)
	ctx, finish := context.WithCancelCause(ctx)
	defer finish(nil)
	readCopy := func() {
		if s, _ := c.readShared(ctx, history.Numbered(history.CopyPrefix, number), number); s.Entry != nil { // readEither reports failures
			finish(errHasCopy)
		}
	}
	switch {
	case c.Throttled(): // the original is late for the rate limit, which its copy shares
	case readBoth:
		go readCopy()
	default:
		defer time.AfterFunc(history.ReadHedgeDelay(&c.latencies)*2/3, readCopy).Stop()
	}
	e, err := c.readEither(ctx, number)
	return e != nil || context.Cause(ctx) == errHasCopy, err
}

// ReadEntry returns an entry from whichever of its two objects is sound. If neither is, it returns nil, with an error
// if one of them could not be read.
func (c *Checker) ReadEntry(ctx context.Context, number uint64) (*catalog.Entry, error) {
	c.rounds.await(ctx)
	return c.readEither(ctx, number)
}

func (c *Checker) readEither(ctx context.Context, number uint64) (_ *catalog.Entry, failure error) {
	for _, key := range history.EntryKeys(number) {
		s, err := c.readShared(ctx, key, number)
		if s.Entry != nil {
			return s.Entry, nil
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
}

// readShared reads an object once for all the commits that are answered together.
func (c *Checker) readShared(ctx context.Context, key string, number uint64) (history.Stored, error) {
	read, err := detach(ctx, &c.readings, key, history.RequestLimit, func(ctx context.Context) (any, error) {
		began := time.Now()
		defer func() { c.latencies.Note(time.Since(began)) }()
		return history.ReadStored(ctx, watched{c.Bucket, &c.rounds}, key, number, history.ReadHedgeDelay(&c.latencies))
	})
	if err != nil {
		return history.Stored{}, err
	}
	return read.(history.Stored), nil
}

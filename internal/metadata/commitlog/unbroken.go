package commitlog

// An entry beyond a gap is in the bucket, and yet no rebuild applies it. The appender leaves no gap, but its entries
// may go to a copy of the bucket for a while, or the bucket may be put back to an earlier state. So before a write is
// acknowledged, or what it has released is deleted, some node finds every entry up to there. Each search begins with
// the last entry that the one before found, which a bucket that was put back would lack. A gap ends with the checkpoint
// that repairs it. See journal/bugs/acknowledged-beyond-a-gap.md.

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
	"mayfly/internal/metadata/history"
)

const (
	longestSearch = time.Minute
	longestStep   = 3 * commitLimit
	lateStep      = time.Second
	retraceEvery  = 10 * time.Second
	retraceRest   = 5 // times as long as a search took
)

var (
	errCovered = errors.New("a checkpoint covers the entry")
	errHasCopy = errors.New("the entry's copy has been read")
)

// trail is how far a node has followed the log in the bucket.
type trail struct {
	bucket backing.Bucket
	// readsBoth has a search read each entry and its copy at once. That doubles the reads, but the search then ends
	// before the new entry beside it is stored. Only the leader does so, since its search serves all gateways.
	readsBoth bool
	searches  singleflight.Group
	readings  singleflight.Group // by the entry's key
	latencies backing.Latencies  // of the readings

	mu      sync.Mutex
	found   uint64 // the log is known to be whole up to this entry
	missing uint64 // an entry that was found missing, until a later search gets past it; or 0
	latest  *step  // the short search that has begun last
}

// step is a short search.
type step struct {
	first, last uint64
	done        chan struct{}
	err         error // valid once done is closed
}

// start returns the first entry to look for on the way to last, and whether they are too many to read.
func (t *trail) start(last uint64) (first uint64, far bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	first = max(1, min(t.found, last))
	return first, last >= first+entriesPerSearch
}

// reach records that the entries from first to last are there. It ignores that if another search has meanwhile found a
// gap before first.
func (t *trail) reach(first, last uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if first <= max(1, t.found) {
		t.found = max(t.found, last)
		if last >= t.missing {
			t.missing = 0
		}
	}
}

func (t *trail) fallBack(missing uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.found = min(t.found, missing)
	t.missing = missing
}

// end returns how far the log has been found whole, and false if a gap is known.
func (t *trail) end() (found uint64, whole bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.found, t.missing == 0
}

// adopt takes another node's word for how far the log is whole, unless this one knows of a gap.
func (t *trail) adopt(found uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.missing == 0 {
		t.found = max(t.found, found)
	}
}

// retrace searches the whole log now and then, so that a gap behind the trail stops this gateway's writes too.
func (l *Log) retrace(ctx context.Context) {
	searched := uint64(1)
	for pause := retraceEvery; sleep.For(ctx, pause); {
		last, _ := l.trail.start(math.MaxUint64)
		if last == searched {
			continue
		}
		began := time.Now()
		if l.trail.follow(ctx, 1, last, l.trail.lastUnlisted) == nil {
			searched = last
		}
		pause = max(retraceEvery, retraceRest*time.Since(began))
	}
}

// CheckUnbroken fails if the bucket lacks any entry that the catalog has applied since the checkpoint.
// It does not go by the trail: a bucket that is put back object by object can lose entries behind that.
func (l *Log) CheckUnbroken(ctx context.Context) error {
	head, err := l.cfg.Catalog.Head(ctx)
	if err != nil {
		return err
	}
	return l.trail.follow(ctx, 1, head.Number, l.trail.lastUnlisted)
}

func (t *trail) checkUnbrokenTo(ctx context.Context, last uint64) error {
	first, far := t.start(last)
	for far {
		if err := t.catchUp(ctx, first, last); err != nil {
			return err
		}
		first, far = t.start(last)
		if first == last {
			return nil
		}
	}
	return t.stepAhead(ctx, first, last)
}

// stepAhead is a short search, which reads the entries. It goes on if its caller gives up. Past a checkpoint it takes
// three requests in a row, so at a slow bucket every write would otherwise give up at the same place.
func (t *trail) stepAhead(ctx context.Context, first, last uint64) error {
	_, err := outlast(ctx, new(singleflight.Group), "", longestStep, func(ctx context.Context) (any, error) {
		this := &step{first: first, last: last, done: make(chan struct{})}
		defer close(this.done)
		t.mu.Lock()
		before := t.latest
		t.latest = this
		t.mu.Unlock()
		this.err = t.follow(ctx, first, last, func(ctx context.Context, first, last uint64) (uint64, error) {
			return t.lastUnreadAfter(ctx, before, first, last)
		})
		return nil, this.err
	})
	return err
}

// lastUnreadAfter is lastUnread, but does not read again the entries that the search before is still reading. Any read
// may be slow, and a slow one holds up the commits of all later entries.
func (t *trail) lastUnreadAfter(ctx context.Context, before *step, first, last uint64) (uint64, error) {
	if before == nil || closed(before.done) || first < before.first || before.last < first || last < before.last {
		return t.lastUnread(ctx, first, last)
	}
	if missing, err := t.lastUnread(ctx, before.last, last); missing != 0 || err != nil {
		return missing, err
	}
	<-before.done
	if before.err == nil {
		return 0, nil
	}
	return t.lastUnread(ctx, first, before.last)
}

// catchUp starts a long search, which lists the entries, or joins the one under way. The search goes on if its caller
// gives up, since with slow listings none would otherwise ever finish.
func (t *trail) catchUp(ctx context.Context, first, last uint64) error {
	_, err := outlast(ctx, &t.searches, "", longestSearch, func(ctx context.Context) (any, error) {
		return nil, t.follow(ctx, first, last, t.lastUnlisted)
	})
	return err
}

// outlast starts some work, or joins that of the same name, and waits until ctx ends. The work then goes on, up to its limit.
func outlast(ctx context.Context, shared *singleflight.Group, name string, limit time.Duration, work func(context.Context) (any, error)) (any, error) {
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

func (t *trail) follow(ctx context.Context, first, last uint64, lastMissing func(ctx context.Context, first, last uint64) (uint64, error)) error {
	missing, err := lastMissing(ctx, first, last)
	whole := missing == 0
	if err == nil && !whole {
		whole, err = history.Covered(ctx, history.Insistent{Bucket: t.bucket}, missing)
	}
	switch {
	case err != nil:
		return err
	case !whole:
		t.fallBack(missing)
		return fmt.Errorf("%s is missing with its copy: it is lost, the bucket was put back, or a node is led to a copy of it", history.Numbered(history.LogPrefix, missing))
	}
	t.reach(first, last)
	return nil
}

// lastUnread returns the highest number from first to last that has neither a sound entry nor a sound copy, or 0.
// It may pass over those that a checkpoint covers.
func (t *trail) lastUnread(ctx context.Context, first, last uint64) (uint64, error) {
	var missing [entriesPerSearch]uint64
	var reads errgroup.Group
	var giveUp []context.CancelCauseFunc
	for number := first; number <= last; number++ {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		giveUp = append(giveUp, cancel)
		reads.Go(func() error {
			held, err := t.holds(ctx, number)
			if held || context.Cause(ctx) == errCovered {
				return nil
			}
			missing[number-first] = number
			return err
		})
	}
	// At a slow bucket a write cannot wait for an entry, then for its copy, and only then for the checkpoint.
	late := time.AfterFunc(lateStep, func() {
		newest, err := history.NewestKey(ctx, t.bucket)
		for number := first; err == nil && number <= last && newest >= history.Numbered(history.ManifestPrefix, number); number++ {
			giveUp[number-first](errCovered)
		}
	})
	defer late.Stop()
	err := reads.Wait()
	return slices.Max(missing[:]), err
}

// lastUnlisted is lastUnread for many entries, and believes the listings.
func (t *trail) lastUnlisted(ctx context.Context, first, last uint64) (uint64, error) {
	return history.LastUnlisted(ctx, t.bucket, first, last)
}

// holds reports whether the bucket has an entry or its copy. Either will do, so it asks for the copy well before the
// original is late.
func (t *trail) holds(ctx context.Context, number uint64) (bool, error) {
	ctx, finish := context.WithCancelCause(ctx)
	defer finish(nil)
	readCopy := func() {
		if s, _ := t.readShared(ctx, history.Numbered(history.CopyPrefix, number), number); s.Entry != nil { // entryOrCopy reports failures
			finish(errHasCopy)
		}
	}
	if t.readsBoth {
		go readCopy()
	} else {
		defer time.AfterFunc(history.ReadHedgeDelay(&t.latencies)*2/3, readCopy).Stop()
	}
	e, err := t.entryOrCopy(ctx, number)
	return e != nil || context.Cause(ctx) == errHasCopy, err
}

// entryOrCopy returns an entry from whichever of its two objects is sound. If neither is, it returns nil, with an error
// if one of them could not be read.
func (t *trail) entryOrCopy(ctx context.Context, number uint64) (_ *catalog.Entry, failure error) {
	for _, key := range history.EntryKeys(number) {
		s, err := t.readShared(ctx, key, number)
		if s.Entry != nil {
			return s.Entry, nil
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
}

// readShared reads an object once for all the commits that are answered together.
func (t *trail) readShared(ctx context.Context, key string, number uint64) (history.Stored, error) {
	read, err := outlast(ctx, &t.readings, key, history.RequestLimit, func(ctx context.Context) (any, error) {
		began := time.Now()
		defer func() { t.latencies.Note(time.Since(began)) }()
		return history.ReadStored(ctx, t.bucket, key, number, history.ReadHedgeDelay(&t.latencies))
	})
	if err != nil {
		return history.Stored{}, err
	}
	return read.(history.Stored), nil
}

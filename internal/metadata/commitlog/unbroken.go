package commitlog

// An entry beyond a gap is in the bucket, and yet no rebuild applies it. The appender leaves no gap, but its
// entries may go to a copy of the bucket for a while, or the bucket may be put back to an earlier state.
// So before a gateway acknowledges a write, or deletes what a write has released, it finds every entry up to there.
// It begins with the last one that it found before, since a bucket that was put back lacks that too.
// A gap ends with the checkpoint that repairs it. See journal/bug-acknowledged-beyond-a-gap.md.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
)

// lookBack is how far a gateway goes back that has looked at no entry for long. It fits one page of a listing.
// An older gap is the upkeep's to find, and later entries show it to a rebuild.
const lookBack = 900

// trail is how far a gateway has followed the log in the bucket.
type trail struct {
	mu     sync.Mutex
	found  uint64 // the last entry before which none was missing
	broken bool   // a later one is, so the search must not skip it
}

// start returns the first entry to look for, on the way to last.
func (t *trail) start(last uint64) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	first := max(1, min(t.found, last))
	if t.broken {
		return first
	}
	return max(first, last-min(last, lookBack))
}

func (t *trail) note(first, last uint64, whole bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case whole && last >= t.found:
		t.found = last
		t.broken = false
	case !whole:
		t.found = first
		t.broken = true
	}
}

// CheckUnbroken fails if the bucket lacks one of the latest entries that the catalog has applied.
func (l *Log) CheckUnbroken(ctx context.Context) error {
	head, err := l.cfg.Catalog.Head(ctx)
	if err != nil {
		return err
	}
	return l.checkUnbrokenTo(ctx, head.Number)
}

func (l *Log) checkUnbrokenTo(ctx context.Context, last uint64) error {
	first := l.trail.start(last)
	search := l.lastUnread
	if last >= first+entriesPerSearch {
		search = l.lastUnlisted
	}
	missing, err := search(ctx, first, last)
	whole := missing == 0
	if err == nil && !whole {
		whole, err = covered(ctx, insistent{l.witness()}, missing)
	}
	if err != nil {
		return err
	}
	l.trail.note(first, last, whole)
	if !whole {
		return fmt.Errorf("%s is missing with its copy: it is lost, the bucket was put back, or a node is led to a copy of it", numbered(logPrefix, missing))
	}
	return nil
}

func (l *Log) witness() backing.Bucket { return cmp.Or(l.cfg.Witness, l.cfg.Bucket) }

// lastUnread returns the highest number from first to last that has neither a sound entry nor a sound copy, or 0.
func (l *Log) lastUnread(ctx context.Context, first, last uint64) (uint64, error) {
	var missing [entriesPerSearch]uint64
	var reads errgroup.Group
	for number := first; number <= last; number++ {
		reads.Go(func() (failure error) {
			for _, key := range entryKeys(number) {
				s, err := l.readShared(ctx, key, number)
				if s.entry != nil {
					return nil
				}
				failure = cmp.Or(failure, err)
			}
			missing[number-first] = number
			return failure
		})
	}
	err := reads.Wait()
	return slices.Max(missing[:]), err
}

// lastUnlisted is lastUnread for many entries, and believes the listings.
func (l *Log) lastUnlisted(ctx context.Context, first, last uint64) (uint64, error) {
	listed := map[uint64]bool{}
	for _, prefix := range []string{logPrefix, copyPrefix} {
		err := backing.Walk(ctx, insistent{l.witness()}, prefix, numbered(prefix, first-1), func(e backing.Entry) error {
			if number, ok := numberIn(e.Key, prefix); ok && e.Size > 0 {
				listed[number] = true
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
		for last >= first && listed[last] {
			last--
		}
		if last < first {
			return 0, nil
		}
	}
	return last, nil
}

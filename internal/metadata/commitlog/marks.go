package commitlog

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
)

// A missing entry is usually just the end of the log. Even later entries do not prove a
// loss: an appender sends several at once, and may die when only the later ones have landed.
// A rebuild must refuse only if the missing entry was applied, since then a client may have
// been told so. Three things in the bucket can show that:
//
//   - a mark, which an appender writes just after it has applied entries;
//   - a later entry whose judge had seen the missing one applied;
//   - the parts of a checkpoint that was taken at or after it.
//
// For example, the log holds entries 1 to 7 and 9. With a mark at 7, entry 8 never landed,
// and the rebuild ends at 7. With a mark at 8 or 9, entry 8 is lost.
//
// No commit waits for its mark. The appender dies with the catalog, so the gateway that sent a
// commit writes a spare mark if the catalog falls silent just afterwards. Until an entry has a mark,
// it is its copy that shows it (see entries.go).
// See journal/lost-history.md.

// These are round numbers that were not measured. See journal/lost-history.md.
const (
	// markEvery bounds the bill at four marks, of two requests each, a second.
	markEvery = 250 * time.Millisecond
	// lastMarkLimit is how long a process puts off its exit for a mark.
	lastMarkLimit = 500 * time.Millisecond
	// A gateway gives the appender spareMarkAfter to write a mark, and then gives the
	// catalog spareProbeLimit to show that it has lived that long.
	spareMarkAfter  = markEvery + 150*time.Millisecond
	spareProbeLimit = 200 * time.Millisecond
	// witnesses is how many of the log's last entries are asked what they had seen applied.
	witnesses = 16
)

// mark says that the log has been applied up to a number, and which hash the catalog then had.
type mark struct {
	number uint64
	hash   catalog.Hash
}

func markAt(p catalog.Position) mark { return mark{number: p.Number, hash: p.Hash} }

// key holds all that the mark says. It counts down, so that a listing opens with the newest.
func (m mark) key() string {
	return fmt.Sprintf("%s-%x", numbered(markPrefix, math.MaxUint64-m.number), m.hash)
}

// write stores the mark, and the note of it that a sync brings first (see whole.go).
func (m mark) write(ctx context.Context, bucket backing.Bucket) error {
	var requests errgroup.Group
	requests.Go(func() error { return bucket.Put(ctx, numbered(appliedPrefix, m.number)) })
	return errors.Join(bucket.Put(ctx, m.key()), requests.Wait())
}

// newestMark returns the zero mark if the bucket has none.
func newestMark(ctx context.Context, bucket backing.Bucket) (mark, error) {
	for after := ""; ; {
		page, err := bucket.List(ctx, markPrefix, after)
		for _, e := range page.Entries {
			if m, ok := parseMark(e.Key); ok {
				return m, nil
			}
			after = e.Key
		}
		if err != nil || !page.More {
			return mark{}, err
		}
	}
}

func parseMark(key string) (m mark, ok bool) {
	countdown, rest, ok := cutNumber(key, markPrefix)
	hash, _ := hex.DecodeString(strings.TrimPrefix(rest, "-"))
	m.number = math.MaxUint64 - countdown
	copy(m.hash[:], hash)
	return m, ok && key == m.key()
}

// contradicts returns ErrIncomplete if entries, applied from a position, would reach the mark with
// another hash. Then an entry was lost, and a paused appender has since won its number.
func (m mark) contradicts(from catalog.Position, entries []catalog.Entry) error {
	for _, e := range entries {
		from = from.After(e)
		if e.Number == m.number && from.Hash != m.hash {
			return fmt.Errorf("%w: an entry up to %s is not the one that was applied", ErrIncomplete, numbered(logPrefix, m.number))
		}
	}
	return nil
}

// checkEnd returns ErrIncomplete if the bucket shows that a missing entry had been applied.
func checkEnd(ctx context.Context, bucket backing.Bucket, missing uint64) error {
	applied, err := lastKnownApplied(ctx, bucket, missing)
	if err != nil || applied < missing {
		return err
	}
	cause := ""
	if missing == 1 {
		cause = ", and so is the manifest of any checkpoint that replaced it"
	}
	return fmt.Errorf("%w: %s is missing%s, but the log was applied up to entry %d", ErrIncomplete, numbered(logPrefix, missing), cause, applied)
}

// lastKnownApplied returns the highest number that the bucket shows to have been applied.
// It reads no entry before the number from.
func lastKnownApplied(ctx context.Context, bucket backing.Bucket, from uint64) (uint64, error) {
	var newest mark
	var checkpoints, noted, later []uint64
	var listings errgroup.Group
	listings.Go(func() (err error) {
		newest, err = newestMark(ctx, bucket)
		return err
	})
	listings.Go(func() (err error) {
		checkpoints, err = listNumbers(ctx, bucket, partPrefix, from)
		return err
	})
	listings.Go(func() (err error) {
		later, err = listEntries(ctx, bucket, from)
		return err
	})
	listings.Go(func() (err error) {
		noted, err = listNumbers(ctx, bucket, appliedPrefix, from)
		return err
	})
	if err := listings.Wait(); err != nil {
		return 0, err
	}
	applied := slices.Max(slices.Concat(checkpoints, noted, []uint64{newest.number}))
	for _, number := range later[max(0, len(later)-witnesses):] {
		e, err := fetchOne(ctx, bucket, number, applied)
		if err != nil && !errors.Is(err, ErrIncomplete) {
			return 0, err
		}
		if e != nil {
			applied = max(applied, e.Applied)
		}
	}
	return applied, nil
}

func listMarks(ctx context.Context, bucket backing.Bucket) (marks []mark, err error) {
	err = backing.Walk(ctx, bucket, markPrefix, "", func(e backing.Entry) error {
		if m, ok := parseMark(e.Key); ok {
			marks = append(marks, m)
		}
		return nil
	})
	return marks, err
}

// listNumbers returns, in order, the numbers of the keys under prefix, starting at from > 0.
func listNumbers(ctx context.Context, bucket backing.Bucket, prefix string, from uint64) (numbers []uint64, err error) {
	err = backing.Walk(ctx, bucket, prefix, numbered(prefix, from-1), func(e backing.Entry) error {
		if number, ok := numberIn(e.Key, prefix); ok && number >= from {
			numbers = append(numbers, number)
		}
		return nil
	})
	return numbers, err
}

// marker writes a mark as soon as it hears of an applied entry, but at most one in markEvery.
// It needs nothing but the bucket, so a gateway's is written even if the catalog is lost first.
type marker struct {
	bucket backing.Bucket
	news   chan struct{}
	// needless, if set, is asked first whether another marker has had time to write this mark.
	needless func(context.Context, mark) bool

	mu     sync.Mutex
	latest mark
}

func newMarker(bucket backing.Bucket) *marker {
	return &marker{bucket: bucket, news: make(chan struct{}, 1)}
}

// newSpareMarker returns a marker that writes only what may have died with the appender.
func newSpareMarker(bucket backing.Bucket, c *catalog.Catalog) *marker {
	m := newMarker(bucket)
	m.needless = func(ctx context.Context, due mark) bool {
		sleep.For(ctx, spareMarkAfter)
		ctx, cancel := context.WithTimeout(ctx, spareProbeLimit)
		defer cancel()
		head, err := c.Head(ctx)
		return err == nil && head.Ready && head.Number >= due.number
	}
	return m
}

func (m *marker) newest() mark {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.latest
}

func (m *marker) note(due mark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if due.number > m.latest.number {
		m.latest = due
		signal(m.news)
	}
}

func (m *marker) run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-m.news:
			next := time.Now().Add(markEvery)
			if m.needless == nil || !m.needless(ctx, m.newest()) {
				m.write(ctx)
			}
			sleep.For(ctx, time.Until(next))
		case <-ctx.Done():
		}
	}
	// A process that is told to stop leaves no entry without a mark.
	if len(m.news) > 0 {
		last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastMarkLimit)
		defer cancel()
		m.write(last)
	}
}

func (m *marker) write(ctx context.Context) {
	if err := m.newest().write(ctx, m.bucket); err != nil {
		signal(m.news)
	}
}

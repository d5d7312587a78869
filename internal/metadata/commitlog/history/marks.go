package history

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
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

// entriesAsked is how many of the log's last entries are asked what they had seen applied.
const entriesAsked = 16

// Mark says that the log has been applied up to a number, and which hash the catalog then had.
type Mark struct {
	Number uint64
	Hash   catalog.Hash
}

// MarkAt returns the mark of a position.
func MarkAt(p catalog.Position) Mark { return Mark{Number: p.Number, Hash: p.Hash} }

// Key holds all that the mark says. It counts down, so that a listing opens with the newest.
func (m Mark) Key() string {
	return fmt.Sprintf("%s-%x", Numbered(MarkPrefix, math.MaxUint64-m.Number), m.Hash)
}

// Write stores the mark, and the note of it that a sync brings first (see whole.go).
func (m Mark) Write(ctx context.Context, bucket backing.Bucket) error {
	var requests errgroup.Group
	requests.Go(func() error { return bucket.Put(ctx, Numbered(AppliedPrefix, m.Number), backing.AnyEncryption) })
	return errors.Join(bucket.Put(ctx, m.Key(), backing.AnyEncryption), requests.Wait())
}

// NewestMark returns the zero mark if the bucket has none.
func NewestMark(ctx context.Context, bucket backing.Bucket) (Mark, error) {
	for entries, err := range backing.Pages(ctx, bucket, MarkPrefix, "") {
		if err != nil {
			return Mark{}, err
		}
		for _, e := range entries {
			if m, ok := parseMark(e.Key); ok {
				return m, nil
			}
		}
	}
	return Mark{}, nil
}

// NumberOfMark returns the entry that a mark's key names, or the key of its copy.
func NumberOfMark(key string) (uint64, bool) {
	m, ok := parseMark(strings.TrimSuffix(key, checkpoint.CopySuffix))
	return m.Number, ok
}

func parseMark(key string) (m Mark, ok bool) {
	countdown, rest, ok := cutNumber(key, MarkPrefix)
	hash, _ := hex.DecodeString(strings.TrimPrefix(rest, "-"))
	m.Number = math.MaxUint64 - countdown
	copy(m.Hash[:], hash)
	return m, ok && key == m.Key()
}

// Contradicts returns ErrIncomplete if entries, applied from a position, would reach the mark with
// another hash. Then an entry was lost, and a paused appender has since won its number.
func (m Mark) Contradicts(from catalog.Position, entries []catalog.Entry) error {
	for _, e := range entries {
		from = from.After(e)
		if e.Number == m.Number && from.Hash != m.Hash {
			return fmt.Errorf("%w: an entry up to %s is not the one that was applied", checkpoint.ErrIncomplete, Numbered(LogPrefix, m.Number))
		}
	}
	return nil
}

// CheckEnd returns ErrIncomplete if the bucket shows that a missing entry had been applied.
func CheckEnd(ctx context.Context, bucket backing.Bucket, missing uint64) error {
	applied, err := LastKnownApplied(ctx, bucket, missing)
	if err != nil || applied < missing {
		return err
	}
	cause := ""
	if missing == 1 {
		cause = ", and so is the manifest of any checkpoint that replaced it"
	}
	return fmt.Errorf("%w: %s is missing%s, but the log was applied up to entry %d", checkpoint.ErrIncomplete, Numbered(LogPrefix, missing), cause, applied)
}

// LastKnownApplied returns the highest number that the bucket shows to have been applied.
// It reads no entry before the number from.
func LastKnownApplied(ctx context.Context, bucket backing.Bucket, from uint64) (uint64, error) {
	var newest Mark
	var checkpoints, noted, later []uint64
	var listings errgroup.Group
	listings.Go(func() (err error) {
		newest, err = NewestMark(ctx, bucket)
		return err
	})
	listings.Go(func() (err error) {
		checkpoints, err = ListNumbers(ctx, bucket, PartPrefix, from)
		return err
	})
	listings.Go(func() (err error) {
		later, err = ListEntries(ctx, bucket, from)
		return err
	})
	listings.Go(func() (err error) {
		noted, err = ListNumbers(ctx, bucket, AppliedPrefix, from)
		return err
	})
	if err := listings.Wait(); err != nil {
		return 0, err
	}
	applied := slices.Max(slices.Concat(checkpoints, noted, []uint64{newest.Number}))
	for _, number := range later[max(0, len(later)-entriesAsked):] {
		e, err := FetchOne(ctx, bucket, number, applied)
		if err != nil && !errors.Is(err, checkpoint.ErrIncomplete) {
			return 0, err
		}
		if e != nil {
			applied = max(applied, e.Applied)
		}
	}
	return applied, nil
}

// ListMarks returns them all, the newest first.
func ListMarks(ctx context.Context, bucket backing.Bucket) (marks []Mark, err error) {
	err = backing.Walk(ctx, bucket, MarkPrefix, "", func(e backing.Entry) error {
		if m, ok := parseMark(e.Key); ok {
			marks = append(marks, m)
		}
		return nil
	})
	return marks, err
}

// ListNumbers returns, in order, the numbers of the keys under prefix, starting at from > 0.
func ListNumbers(ctx context.Context, bucket backing.Bucket, prefix string, from uint64) (numbers []uint64, err error) {
	err = backing.Walk(ctx, bucket, prefix, Numbered(prefix, from-1), func(e backing.Entry) error {
		if number, ok := NumberIn(e.Key, prefix); ok && number >= from {
			numbers = append(numbers, number)
		}
		return nil
	})
	return numbers, err
}

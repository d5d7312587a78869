package lineage

// This file holds all that the package needs only for the notes, starts and restores of release 505ead59.

import (
	"context"
	"errors"
	"slices"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
)

// Unvouched is like Parting, for the notes of all members together.
//
// A note of 505ead59 does not name its catalog in terms that the bucket keeps. So once a later catalog's checkpoint has
// replaced its entry, a copy that has gone its own way looks like the right bucket under an old disk. But most members
// serve each catalog. If most have such notes, and none has another, these are not the members that went on in this bucket.
func Unvouched(ctx context.Context, bucket backing.Bucket, notes []Note, majority int) (string, error) {
	if len(notes) < majority || slices.ContainsFunc(notes, func(n Note) bool { return n.Epoch > 0 }) {
		return "", nil
	}
	for _, n := range notes {
		if saver, err := n.saverBeyond(ctx, bucket); err != nil || !saver.Ready || saver.Opening == n.Opening {
			return "", err
		}
	}
	return "its checkpoint is of a catalog that none of the members has served", nil
}

// attribute gives an epoch to the starts that an earlier release has left, which name none, and returns it. That is the last one
// after the noted epoch that no start names. If there is none, they are a deposed leader's, and get the noted one, which means nothing.
func attribute(starts []history.Start, noted, opened uint64) (unnamed uint64) {
	numbers, epochs := map[uint64]bool{}, map[uint64]bool{}
	for _, s := range starts {
		numbers[s.Number] = numbers[s.Number] || s.Epoch > 0
		epochs[s.Epoch] = true
	}
	for unnamed = opened; unnamed > noted && epochs[unnamed]; {
		unnamed--
	}
	for i, s := range starts {
		if !numbers[s.Number] {
			starts[i].Epoch = unnamed
		}
	}
	return unnamed
}

// saverBeyond returns the head of the catalog whose checkpoint has replaced the noted entry, if that can be read.
// It shows even a catalog of an earlier release that began just where the note's did, and so has left no start.
func (n Note) saverBeyond(ctx context.Context, bucket backing.Bucket) (head catalog.Head, _ error) {
	m, err := history.NewestCheckpoint(ctx, bucket)
	if err == nil && m.Position.Number > n.Number {
		head, err = tables.SaverOf(ctx, bucket, m)
	}
	if errors.Is(err, checkpoint.ErrIncomplete) { // which the rebuild reports
		return catalog.Head{}, nil
	}
	return head, err
}

// rebuiltSince goes by the bucket's dates, which are all that shows an earlier release's use of a restore.
// If a copy of the bucket has changed them, the operator may have to record the restore again.
func (rs Restores) rebuiltSince(ctx context.Context, r identity.Restore) (_ use, used bool, _ error) {
	recorded, _, err := backing.Find(ctx, rs.Bucket, r.Key())
	if err != nil {
		return use{}, false, err
	}
	starts, err := history.ListStarts(ctx, rs.Bucket)
	used = slices.ContainsFunc(starts, func(s history.Start) bool { return s.Noted.After(recorded.Modified) })
	return use{Time: recorded.Modified.Add(time.Second).UnixMilli()}, used, err // dates are cut to the second
}

package rebuild

// This file keeps and reports the writes that a log of level 0 may have cancelled after they were acknowledged.
// See catalog/nameless.go.

import (
	"context"
	"slices"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
)

// cancellationsBetween reads again what an interrupted rebuild has applied.
func (r recovery) cancellationsBetween(ctx context.Context, at catalog.Position, applied uint64) (*catalog.Cancellations, error) {
	found := catalog.NewCancellations()
	if r.trial { // whose rounds share what they find, until one begins at a checkpoint
		if at.Number == applied {
			*r.cancellations = *found
		}
		return r.cancellations, nil
	}
	if at.Level > 0 {
		return found, nil
	}
	for entries, err := range history.ReadApplied(ctx, r.bucket, at.Number+1, applied) {
		if err == nil {
			err = found.Note(at, entries)
		}
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(entries, func(e catalog.Entry) bool { return e.Nameless() }) {
			break // or on a slow bucket, a rebuild from this release's log would lose its progress
		}
		for _, e := range entries {
			at = at.After(e)
		}
	}
	return found, nil
}

func dropWithdrawn(ctx context.Context, bucket backing.Bucket, found *catalog.Cancellations) error {
	return found.DropWithdrawn(func(entry uint64) (time.Time, error) {
		stored, _, err := backing.Find(ctx, bucket, history.Numbered(history.LogPrefix, entry))
		return stored.Modified, err
	})
}

// entryForLevelZero returns the bytes of the next entry that such writes need, if they need one.
func (r recovery) entryForLevelZero(ctx context.Context, head catalog.Head, found *catalog.Cancellations) ([][]byte, error) {
	data, err := r.keepAside(ctx, head, found)
	if err == nil && data == nil {
		data, err = r.mendCounts(ctx, head)
	}
	if err != nil || data == nil {
		return nil, err
	}
	return [][]byte{data}, nil
}

// keepAside returns the bytes of the entry that deals with the next such write, if there is one.
func (r recovery) keepAside(ctx context.Context, head catalog.Head, found *catalog.Cancellations) ([]byte, error) {
	if err := dropWithdrawn(ctx, r.bucket, found); err != nil {
		return nil, err
	}
	kept, data, err := found.KeepAside(ctx, r.catalog, head, r.finder.isWhole)
	if data != nil {
		r.logger.Error("an earlier release has cancelled a write that it may have acknowledged, so check its key",
			"bucket", kept.Bucket, "key", kept.Key, "in_doubt", kept.InDoubt)
	}
	return data, err
}

// mendCounts returns the bytes of the next entry that counts what such writes have left uncounted, if one is needed.
func (r recovery) mendCounts(ctx context.Context, head catalog.Head) ([]byte, error) {
	lacking, data, err := r.catalog.MendCounts(ctx, head)
	if data != nil {
		r.logger.Warn("counting acknowledged writes that an earlier release had left out of the log",
			"objects", lacking.Head.Objects, "bytes", lacking.Head.Bytes, "copies", len(lacking.Copies))
	}
	return data, err
}

// Cancelled returns the writes for which a rebuild would change or doubt what the view shows.
func (v *View) Cancelled(ctx context.Context) (cancelled []catalog.Intent, _ error) {
	if err := dropWithdrawn(ctx, v.bucket, v.cancellations); err != nil {
		return nil, err
	}
	finder := newFinder(v.bucket)
	for _, in := range v.cancellations.Found() {
		whole, err := finder.isWhole(ctx, &in)
		if err != nil {
			return nil, err
		}
		if (whole || !in.Fresh) && slices.ContainsFunc(in.Written(), v.wanted.Contains) {
			cancelled = append(cancelled, in)
		}
	}
	return cancelled, nil
}

package rebuild

// This file keeps and reports the writes that a log of level 0 may have cancelled after they were acknowledged.
// See catalog/nameless.go.

import (
	"context"
	"slices"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/history"
)

// cancellationsBetween reads again what an interrupted rebuild has applied, for as long as that has nameless entries.
func (r recovery) cancellationsBetween(ctx context.Context, at catalog.Position, applied uint64) (*catalog.Cancellations, error) {
	found := catalog.NewCancellations()
	for more := !r.trial && at.Level == 0; more && at.Number < applied; {
		run, err := history.Fetch(ctx, r.bucket, at.Number+1, int(min(applied-at.Number, firstReplayBatch)), applied)
		if err == nil {
			err = found.Note(at, run.Entries)
		}
		if err != nil {
			return nil, err
		}
		for _, e := range run.Entries {
			at = at.After(e)
		}
		more = slices.ContainsFunc(run.Entries, func(e catalog.Entry) bool { return e.Nameless() })
	}
	return found, nil
}

// keepAside returns the bytes of the entry that deals with the next such write, if there is one.
func (r recovery) keepAside(ctx context.Context, head catalog.Head, found *catalog.Cancellations) ([]byte, error) {
	kept, data, err := found.KeepAside(ctx, r.catalog, head, verdicts{bucket: r.bucket}.isWhole)
	if data != nil {
		r.logger.Error("an earlier release has cancelled a write that it may have acknowledged, so check its key; the candidate, if there is one, has the version",
			"bucket", kept.Bucket, "key", kept.Key, "candidate", kept.Candidate)
	}
	return data, err
}

package rebuild

// A member may come back only after the others have rebuilt the catalog without its note. If that has a claim for a write which
// the rebuild has cancelled for lack of bytes, the write was acknowledged after all, and its key must not pass for absent.

import (
	"context"
	"errors"
	"slices"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
)

// DoubtsFor returns the commands that put such keys in doubt, as the rebuild would have done. The claims are the tokens of
// intents that were open after an entry. Each command does nothing if its key has been written or deleted since this call.
//
// It finds none once a checkpoint has replaced that entry, since only the log says which key a claim is for.
func DoubtsFor(ctx context.Context, c *catalog.Catalog, bucket backing.Bucket, after uint64, claims []string) (doubts []catalog.Command, _ error) {
	live, err := c.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	missing, err := live.MissingKeys(ctx, catalog.AllRecords())
	if err != nil || len(missing) == 0 {
		return nil, err
	}
	cancelled, err := cancelledAmong(ctx, bucket, after, live.Head.Opening.Number, claims)
	if err != nil {
		return nil, err
	}
	for _, in := range cancelled {
		if !slices.Contains(missing, catalog.MissingKey{Bucket: in.Bucket, Key: in.Key}) {
			continue
		}
		b, err := c.Bucket(ctx, in.Bucket)
		if errors.Is(err, object.ErrNoSuchBucket) {
			continue
		}
		if err != nil {
			return nil, err
		}
		at := live.Head.Number
		doubts = append(doubts, catalog.Command{
			ID: catalog.NewCommandID(at), Fence: &catalog.Fence{Began: at, Wanted: at},
			Op: catalog.Put{Bucket: b.BucketRef, Version: object.Placeholder(in.Key, time.Now()), If: object.Condition{NoneMatch: []string{object.Any}}, Began: at},
		})
	}
	return doubts, nil
}

// cancelledAmong returns those of the claimed intents whose keys an entry up to last has named as missing.
func cancelledAmong(ctx context.Context, bucket backing.Bucket, after, last uint64, claims []string) (cancelled []catalog.Intent, _ error) {
	view, err := newView(ctx, bucket)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	if err := view.reach(ctx, after, true); err != nil || view.lastEntry != after {
		return nil, err
	}
	snapshot, err := view.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	open, err := snapshot.Undecided(ctx)
	if err != nil {
		return nil, err
	}
	open = slices.DeleteFunc(open, func(in catalog.Intent) bool { return !slices.Contains(claims, in.ID.Token()) })
	at := snapshot.Head.Position
	for entries, err := range history.ReadApplied(ctx, view.bucket, after+1, last) {
		if err != nil || len(open) == 0 {
			return cancelled, err
		}
		for _, e := range entries {
			counts := e.Previous == at.Hash
			at = at.After(e)
			open = slices.DeleteFunc(open, func(in catalog.Intent) bool {
				if counts && e.NamesAsMissing(in) {
					cancelled = append(cancelled, in)
				}
				return counts && e.Ends(in.ID)
			})
		}
	}
	return cancelled, nil
}

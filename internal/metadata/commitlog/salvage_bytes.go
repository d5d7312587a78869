package commitlog

import (
	"context"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/stripe"
)

// Most bytes that no key has after a salvage were collected before the catalog was lost. That shows
// that no key had them the first time either, so only the others are kept or reported.

func (s *Salvaged) keepStrays(ctx context.Context) error {
	strays, err := s.salvager.Strays(ctx)
	if err != nil {
		return err
	}
	strays, err = stillStored(ctx, s.bucket, strays, func(stray catalog.Stray) []stripe.Blob { return stray.Version.Blobs })
	if err != nil {
		return err
	}
	s.Kept, err = s.salvager.Keep(ctx, strays)
	return err
}

func discards(ctx context.Context, bucket backing.Bucket, dropped []catalog.Dropped) ([]Discard, error) {
	dropped, err := stillStored(ctx, bucket, dropped, func(d catalog.Dropped) []stripe.Blob { return []stripe.Blob{d.Blob} })
	all := make([]Discard, len(dropped))
	for i, d := range dropped {
		all[i] = Discard{Bucket: d.Bucket, Key: d.Key, Bytes: d.Blob.Size, Segment: d.Blob.SegmentKeys()[0]}
	}
	return all, err
}

// stillStored returns the items whose blobs the bucket holds whole.
func stillStored[T any](ctx context.Context, bucket backing.Bucket, items []T, blobs func(T) []stripe.Blob) (left []T, err error) {
	gone := make([]bool, len(items))
	looks, ctx := errgroup.WithContext(ctx)
	looks.SetLimit(maxReplayBatch)
	for i, item := range items {
		looks.Go(func() error {
			stored, err := storedIn(bucket)(ctx, blobs(item))
			gone[i] = !stored
			return err
		})
	}
	if err := looks.Wait(); err != nil {
		return nil, err
	}
	for i, item := range items {
		if !gone[i] {
			left = append(left, item)
		}
	}
	return left, nil
}

// storedIn looks for every segment, since the collector may have died halfway through a blob.
// It lists one folder at a time: stillStored has many looks under way.
func storedIn(bucket backing.Bucket) catalog.Stored {
	return func(ctx context.Context, blobs []stripe.Blob) (bool, error) {
		gone, err := lacking(ctx, bucket, blobs, 1)
		return err == nil && len(gone) == 0, err
	}
}

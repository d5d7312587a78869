package gc

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/stripe"
)

const parallelReads = 32

// hasWrongSize reports whether a listed segment of a blob is not as long as its writer made it.
func hasWrongSize(b stripe.Blob, e backing.Entry) bool {
	id, _ := stripe.ParseSegmentKey(e.Key)
	if int(id.Index) >= b.Stripes() {
		return false
	}
	return slices.ContainsFunc(b.Stripe(int(id.Index)).Segments(), func(s stripe.Segment) bool { return s.Key == e.Key && s.Size != e.Size })
}

// verify reads the blobs that the first snapshot named, and counts their spoilt segments afresh.
func (l ledger) verify(ctx context.Context, bucket backing.Bucket) error {
	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelReads)
	for _, a := range l {
		if !a.namedBefore || ctx.Err() != nil {
			continue
		}
		a.spoilt = 0
		for i := range a.blob.Stripes() {
			reads.Go(func() error {
				spoilt, absent, err := badSegments(ctx, bucket, a.blob.Stripe(i))
				mu.Lock()
				defer mu.Unlock()
				a.spoilt += spoilt
				a.absent += absent
				return err
			})
		}
	}
	return reads.Wait()
}

// badSegments counts the absent ones apart, since their blob may have been collected since the listing.
func badSegments(ctx context.Context, bucket backing.Bucket, s stripe.Stripe) (spoilt, absent int64, _ error) {
	for _, segment := range s.Segments() {
		data, err := readSegment(ctx, bucket, segment.Key)
		switch {
		case errors.Is(err, backing.ErrNotFound):
			absent++
		case err != nil:
			return spoilt, absent, err
		case !s.VerifySegment(segment, data):
			spoilt++
		}
	}
	return spoilt, absent, nil
}

// readSegment returns no bytes and no error for a segment that the server cannot read, although it answers otherwise.
func readSegment(ctx context.Context, bucket backing.Bucket, key string) ([]byte, error) {
	for range 2 {
		data, err := bucket.Get(ctx, key)
		// A refusal is more likely to be of this user than of this segment.
		if err == nil || errors.Is(err, backing.ErrNotFound) || errors.Is(err, backing.ErrRejected) || !backing.MayBeDamage(ctx, err) {
			return data, err
		}
		if _, _, err := backing.Find(ctx, bucket, key); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

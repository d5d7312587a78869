package backing

// This file is the one test of a stored segment, for fsck and for backups: by its entry in a listing, and by its bytes.

import (
	"context"
	"errors"

	"mayfly/internal/stripe"
)

// ErrSpoilt means that a segment's bytes have arrived, and are not those that its writer stored.
var ErrSpoilt = errors.New("the segment fails its checksums")

// SegmentOf returns which of a blob's segments a listing's entry is, if it is any.
func (e Entry) SegmentOf(b stripe.Blob) (index int, _ stripe.Segment, ok bool) {
	id, _ := stripe.ParseSegmentKey(e.Key)
	if index = int(id.Index); index < b.Stripes() {
		for _, segment := range b.Stripe(index).Segments() {
			if segment.Key == e.Key {
				return index, segment, true
			}
		}
	}
	return 0, stripe.Segment{}, false
}

// GetSegment returns a segment's bytes only if they are sound. It reads spoilt ones twice, since they may have been changed on the way.
func GetSegment(ctx context.Context, b Bucket, s stripe.Stripe, segment stripe.Segment) ([]byte, error) {
	for range 2 {
		if data, err := b.Get(ctx, segment.Key); err != nil || s.VerifySegment(segment, data) {
			return data, err
		}
	}
	return nil, ErrSpoilt
}

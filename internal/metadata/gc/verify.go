package gc

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/stripe"
)

const parallelReads = 32

// verify reads the blobs that the first snapshot named, and counts their spoilt segments afresh.
//
// A read that fails says nothing about the bytes, since the bucket may only be in trouble. So such
// a blob is read again at the end, and if that fails too, it is reported apart from the damaged ones.
func (l ledger) verify(ctx context.Context, bucket backing.Bucket) error {
	if err := l.read(ctx, bucket, func(a *account) bool { return a.namedBefore }); err != nil {
		return err
	}
	return l.read(ctx, bucket, func(a *account) bool { return a.unread != nil })
}

func (l ledger) read(ctx context.Context, bucket backing.Bucket, chosen func(*account) bool) error {
	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelReads)
	for _, a := range l {
		if !chosen(a) || ctx.Err() != nil {
			continue
		}
		a.spoilt = 0
		a.absent = 0
		a.unread = nil
		for i := range a.blob.Stripes() {
			s := a.blob.Stripe(i)
			for _, segment := range s.Segments() {
				reads.Go(func() error {
					fault, err := faultOf(ctx, bucket, s, segment)
					mu.Lock()
					defer mu.Unlock()
					a.note(fault)
					return err
				})
			}
		}
	}
	return reads.Wait()
}

func (a *account) note(fault error) {
	switch {
	case errors.Is(fault, backing.ErrNotFound):
		a.absent++ // its blob may have been collected since the listing
	case errors.Is(fault, backing.ErrSpoilt):
		a.spoilt++
	case fault != nil:
		a.unread = fault
	}
}

// faultOf returns what is wrong with one segment, or an error if the audit cannot go on.
func faultOf(ctx context.Context, bucket backing.Bucket, s stripe.Stripe, segment stripe.Segment) (fault, err error) {
	_, fault = backing.GetSegment(ctx, bucket, s, segment)
	switch {
	case fault == nil, errors.Is(fault, backing.ErrNotFound), errors.Is(fault, backing.ErrSpoilt):
		return fault, nil
	case errors.Is(fault, backing.ErrRejected), !backing.MayBeDamage(ctx, fault): // a refusal is more likely to be of this user than of this segment
		return nil, fault
	}
	_, _, err = backing.Find(ctx, bucket, segment.Key)
	return fault, err
}

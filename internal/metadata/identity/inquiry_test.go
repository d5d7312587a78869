package identity_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/identity"
)

// rejectsAtFirst rejects so many listings.
type rejectsAtFirst struct {
	backing.Bucket
	left int
}

func (r *rejectsAtFirst) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	if r.left > 0 {
		r.left--
		return backing.Page{}, backing.ErrRejected
	}
	return r.Bucket.List(ctx, prefix, after)
}

func TestAStartingGatewayFailsOnlyIfTheBucketKeepsRejectingIt(t *testing.T) {
	for rejections, want := range map[int]error{2: nil, 1000: backing.ErrRejected} {
		synctest.Test(t, func(t *testing.T) {
			bucket := &rejectsAtFirst{newStore(t), rejections}
			way := identity.NewWay(bucket, identity.Store{}, func(err error) { t.Error(err) })
			store, err := identity.Inquiry{Way: way, Bucket: bucket, Logger: slog.New(slog.DiscardHandler)}.AwaitBucket(t.Context())
			if !errors.Is(err, want) || want == nil && store.ID == "" {
				t.Errorf("after %d rejections the store is %q (%v), want the error %v", rejections, store.ID, err, want)
			}
		})
	}
}

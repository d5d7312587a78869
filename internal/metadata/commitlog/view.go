package commitlog

import (
	"context"
	"errors"
	"math"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
)

// View is the catalog that the bucket alone gives: the newest checkpoint, and the entries after it.
// It is checked as a rebuild would check it, but needs no cluster, and writes nothing to the bucket.
// It reads tables only as they are needed, in a few hundred megabytes of memory at any size.
//
// It gives no verdicts on intents. So a staged write that was acknowledged a moment ago, or just
// before the store stopped, may show only in Snapshot.Unsettled.
//
// A running store deletes the tables that it has replaced, and a read that needs one fails with
// ErrIncomplete. Then call Advance, and go on from the key that was reached. If the head has not moved, the table is really lost.
type View struct {
	// Catalog may be read by many at once, but not during Advance. What is written to it stays private.
	*catalog.Catalog
	kv     *tables.Scratch
	bucket backing.Bucket
	rounds uint64
}

// OpenView returns a view of all that was logged before the call. It works until ctx ends, and must be closed.
func OpenView(ctx context.Context, bucket backing.Bucket) (*View, error) {
	v, err := newView(ctx, bucket)
	if err != nil {
		return nil, err
	}
	if err := v.Advance(ctx); err != nil {
		return nil, errors.Join(err, v.Close())
	}
	return v, nil
}

func newView(ctx context.Context, bucket backing.Bucket) (*View, error) {
	kv, err := tables.NewScratch(ctx, bucket)
	return &View{Catalog: catalog.New(kv), kv: kv, bucket: bucket}, err
}

// Advance moves the view to the present end of the log. Earlier snapshots of it can no longer be read.
func (v *View) Advance(ctx context.Context) error { return v.advanceTo(ctx, math.MaxUint64) }

// advanceTo stops after the entry last, unless a checkpoint is beyond that.
func (v *View) advanceTo(ctx context.Context, last uint64) error {
	v.rounds++
	return recovery{catalog: v.Catalog, bucket: v.bucket, epoch: v.rounds, last: last, trial: true}.run(ctx)
}

// Close removes the view's temporary files.
func (v *View) Close() error { return v.kv.Close() }

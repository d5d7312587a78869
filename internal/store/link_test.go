package store_test

import (
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

func TestANameIsEitherLinkedOrABuckets(t *testing.T) {
	run(t, func(f fixture) {
		ctx := f.t.Context()
		commit := func(op catalog.Op) error {
			_, err := f.CommitLog.Commit(ctx, op)
			return err
		}
		create := func() error { return f.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "linked"}}) }
		reservation := func() (op catalog.UnlinkName) {
			snapshot, err := f.Catalog.Snapshot(ctx)
			f.want(err, nil)
			f.want(snapshot.LinkedNames(ctx, func(found catalog.UnlinkName) { op = found }), nil)
			return op
		}
		f.want(commit(catalog.LinkName{Name: f.b.Name}), object.ErrBucketExists)
		f.want(commit(catalog.LinkName{Name: "linked"}), nil)
		f.want(create(), object.ErrBucketExists)

		stale := reservation()
		f.want(commit(catalog.LinkName{Name: "linked"}), nil)
		f.want(commit(stale), object.ErrPreconditionFailed)
		f.want(commit(reservation()), nil)
		f.want(create(), nil)
	})
}

package store_test

import (
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func (f fixture) recount() catalog.Recount {
	snapshot, err := f.Catalog.Snapshot(f.t.Context())
	f.want(err, nil)
	lacking, err := snapshot.Recount(f.t.Context(), catalog.ManyContents)
	f.want(err, nil)
	return lacking
}

func TestCountsThatWereLeftWrongAreMendedOnceBesideOtherWrites(t *testing.T) {
	run(t, func(f fixture) {
		ctx, source := f.t.Context(), f.write("source", large(1))
		copying, ended := f.upload(), f.upload()
		_, err := f.Borrow(ctx, f.b, "k", copying.id, "source", object.Part{Number: 1, Size: source.Size})
		f.want(err, nil)
		stray := ended.send(1, large(2))
		time.Sleep(time.Second) // of the test's own clock, for its intent to be settled
		// A salvage has not counted the loan, and an Abort has closed an upload with the parts of another.
		f.plant(catalog.Pair{Key: "s" + string(source.Content[:])}, catalog.Pair{Key: catalog.UploadRecord(f.b.Name, object.Upload{Key: "k", ID: ended.id}).Key})

		lacking := f.recount()
		if len(lacking.Accounts) != 2 || len(lacking.Copies) != 1 || len(lacking.Strays) != 1 {
			f.t.Fatalf("a recount finds %q", lacking.Faults())
		}
		f.write("meanwhile", large(3))
		for _, want := range []error{nil, object.ErrPreconditionFailed} { // as by two operators at once
			results, err := f.CommitLog.CommitAll(ctx, lacking.Mends())
			f.want(err, nil)
			f.want(results[0].Err(), want)
		}
		if left := f.recount().Faults(); len(left) > 0 {
			f.t.Errorf("it has left %q", left)
		}
		f.want(f.Abort(ctx, f.b, "k", copying.id), nil)
		f.released(stray.Blob)
		snapshot, err := f.Catalog.Snapshot(ctx)
		f.want(err, nil)
		f.want(storetest.CheckAccounts(ctx, snapshot), nil)
	})
}

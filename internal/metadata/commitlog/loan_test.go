package commitlog_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

// If the loan's share stayed, the source's bytes would never be released.
func TestASalvageEndsALoanAndKeepsItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r := t.Context(), storetest.New(t)
		must(t, r.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
		b, err := r.Bucket(ctx, "b")
		must(t, err)
		put := func(key string) {
			_, err := r.Put(ctx, b.BucketRef, key, object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, 9000)))
			must(t, err)
			time.Sleep(time.Second)
		}
		put("source")
		id, err := r.CreateUpload(ctx, b.BucketRef, object.Upload{Key: "copy"})
		must(t, err)
		_, err = r.Borrow(ctx, b.BucketRef, "copy", id, "source", object.Part{Number: 1, Size: 9000})
		must(t, err)
		put("lost")
		lost := slices.Max(under(r, "log/"))
		put("after")

		bucket := without(t, r, lost)
		salvaged := acceptLoss(t, bucket, expectRefusal(t, bucket, lost), lost)
		spared, err := salvaged.SparedByCopies(ctx)
		must(t, err)
		if keys := keysOf(t, salvaged, "b"); !slices.Contains(keys, "source") || spared["b"] != 0 || salvaged.Head.Parts != 0 {
			t.Errorf("the keys are %q, with %d parts, and %d bytes count as shared", keys, salvaged.Head.Parts, spared["b"])
		}
	})
}

func TestAnOpenCopyIsBilledForItsShareOfTheSourceAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r := t.Context(), storetest.New(t)
		must(t, r.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
		b, err := r.Bucket(ctx, "b")
		must(t, err)
		_, err = r.Put(ctx, b.BucketRef, "source", object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, 9000)))
		must(t, err)
		for _, key := range []string{"one", "two"} {
			id, err := r.CreateUpload(ctx, b.BucketRef, object.Upload{Key: key})
			must(t, err)
			_, err = r.Borrow(ctx, b.BucketRef, key, id, "source", object.Part{Number: 1, Size: 5000})
			must(t, err)
		}
		for _, when := range []string{"beside their source", "after its delete"} {
			snapshot, err := r.Catalog.Snapshot(ctx)
			must(t, err)
			accounts, err := snapshot.Accounts(ctx)
			must(t, err)
			spared, err := snapshot.SparedByCopies(ctx)
			must(t, err)
			used := accounts[slices.IndexFunc(accounts, func(a catalog.Account) bool { return a.Bucket == "b" })].Used.Bytes
			if billed := used - spared["b"]; billed != 9000 {
				t.Errorf("%s, %d bytes are billed for 9000", when, billed)
			}
			must(t, r.Delete(ctx, b.BucketRef, "source", object.Condition{}))
		}
	})
}

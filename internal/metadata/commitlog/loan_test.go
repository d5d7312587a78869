package commitlog_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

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

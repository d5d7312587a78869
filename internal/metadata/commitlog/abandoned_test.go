package commitlog_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func TestNoReplayAppliesAWriteThatWasOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		must(t, r.CreateBucket(t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
		b, err := r.Bucket(t.Context(), "b")
		must(t, err)
		put := func(key string, meanwhile func() error) {
			_, err := r.WriteWhile(meanwhile).Put(t.Context(), b.BucketRef, key, object.Attributes{}, object.Condition{}, storetest.Body([]byte(key)))
			must(t, err)
			time.Sleep(time.Second)
		}
		put("lost", func() error { return nil })
		lost := slices.Max(under(r, "log/"))
		put("deleted", func() error { return r.Delete(t.Context(), b.BucketRef, "deleted", object.Condition{}) })
		put("after", func() error { return nil })

		whole, err := rebuilt(t, without(t, r)).Snapshot(t.Context())
		must(t, err)
		bucket := without(t, r, lost)
		salvaged := acceptLoss(t, bucket, expectRefusal(t, bucket, lost), lost)
		var served []string
		must(t, salvaged.Versions(t.Context(), "b", "", func(v object.Version) error {
			if !v.InDoubt() {
				served = append(served, v.Key)
			}
			return nil
		}))
		if got := fmt.Sprint(keysOf(t, whole, "b"), served); got != "[after lost] [.salvaged/after/1]" {
			t.Error(got)
		}
	})
}

package store_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func TestARenameAndAWriteOfEitherKeyUndoNeitherOnceItIsGivenUp(t *testing.T) {
	for _, key := range []string{"from", "to"} {
		for _, renameIsLate := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				ctx, r := t.Context(), storetest.New(t)
				err := r.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "b"}})
				b, _ := r.Bucket(ctx, "b")
				put := func(client storetest.Client, key, body string) error {
					_, err := r.WriteWhile(client).Put(ctx, b.BucketRef, key, object.Attributes{}, object.Condition{}, storetest.Body([]byte(body)))
					return err
				}
				waits := func() error { return nil }
				if err := errors.Join(err, put(waits, "from", "old")); err != nil {
					t.Fatal(err)
				}
				late := func(c storetest.Client) error { return put(c, key, "newer") }
				next := func(c storetest.Client) error {
					return r.WriteWhile(c).Rename(ctx, b.BucketRef, object.Rename{From: "from", To: "to"})
				}
				want := int64(len("old"))
				if renameIsLate {
					late, next = next, late
					want = int64(len("newer"))
				}
				asked := 0
				err = late(func() error { // the client is seen waiting, and then gives up and sends its next write
					if asked++; asked > 1 {
						return errors.New("the client has left")
					}
					return next(waits)
				})
				now, _ := r.Head(ctx, b.BucketRef, key)
				if !renameIsLate && key == "from" {
					want = 0
				}
				if !errors.Is(err, object.ErrUnavailable) || now.Size != want {
					t.Errorf("%s has %d bytes, want %d; the late write got %v", key, now.Size, want, err)
				}
			})
		}
	}
}

package store_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func TestNeitherDeleteBucketNorCreateBucketWaitsForAllOpenUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r, named := t.Context(), storetest.New(t), object.Bucket{BucketRef: object.BucketRef{Name: "b"}}
		must(t, r.CreateBucket(ctx, named))
		b, err := r.Bucket(ctx, "b")
		must(t, err)
		var creates errgroup.Group
		creates.SetLimit(500)
		for i := range 4500 {
			creates.Go(func() error {
				_, err := r.CreateUpload(ctx, b.BucketRef, object.Upload{Key: fmt.Sprint(i)})
				return err
			})
		}
		must(t, creates.Wait())
		time.Sleep(3 * time.Second)
		r.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "create" && strings.HasPrefix(c.Key, "log/") {
				time.Sleep(4 * time.Second)
			}
			return backingtest.None
		})
		defer time.Sleep(time.Minute) // for the hedges

		began := time.Now()
		if err := r.DeleteBucket(ctx, b.BucketRef); err != nil || time.Since(began) > 10*time.Second {
			t.Errorf("DeleteBucket gave %v after %v", err, time.Since(began))
		}
		began = time.Now()
		if err := r.CreateBucket(ctx, named); !errors.Is(err, object.ErrBusy) || time.Since(began) > 20*time.Second {
			t.Errorf("CreateBucket gave %v after %v", err, time.Since(began))
		}
		must(t, r.CreateBucket(ctx, named))
	})
}

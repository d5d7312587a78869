package salvage_test

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/metadata/recovery/salvage"
	"mayfly/internal/store/storetest"
)

func TestFsckAndSalvageReadALongLogFromABucketThatQueuesItsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r, bucket := t.Context(), storetest.New(t), backingtest.New()
		for range 600 {
			_, err := r.CommitLog.Commit(ctx, catalog.Collected{})
			must(t, err)
		}
		for _, key := range r.Backing.Keys() {
			if data, err := r.Backing.Get(ctx, key); err == nil { // a mark may have gone meanwhile
				must(t, bucket.Put(ctx, key, backing.AnyEncryption, data))
			}
		}
		queue := rate.NewLimiter(60, 1)
		bucket.SetHook(func(backingtest.Call) backingtest.Fault {
			time.Sleep(queue.Reserve().Delay())
			return backingtest.None
		})
		if proof, err := rebuild.Prove(ctx, r.Catalog, bucket); err != nil || !proof.Rebuilds {
			t.Errorf("fsck finds %+v: %v", proof, err)
		}
		time.Sleep(time.Minute) // for the requests that were given up
		if salvaged, err := salvage.Read(ctx, bucket); err != nil {
			t.Errorf("salvage ends with %v", err)
		} else {
			salvaged.Close()
		}
		time.Sleep(2 * time.Minute)
	})
}

func TestSalvageOutlastsAReadThatTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, back := backingtest.New(), time.Now().Add(20*time.Second)
		bucket.SetHook(func(backingtest.Call) backingtest.Fault {
			if time.Now().Before(back) {
				return backingtest.Fail
			}
			return backingtest.None
		})
		_, err := rebuild.ReadPairs(t.Context(), bucket, []uint64{1}, 1)
		must(t, err)
	})
}

package commitlog_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/member/handover"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func storeWithLog(t *testing.T, entries int) *storetest.Rig {
	r := storetest.New(t)
	for range entries {
		_, err := r.CommitLog.Commit(t.Context(), catalog.Collected{})
		must(t, err)
	}
	return r
}

func TestStrayRejectionsStopNeitherARebuildNorAView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storeWithLog(t, 200)
		var requests atomic.Int64
		bucket := backing.Around(without(t, r), func(_ context.Context, request func() error) error {
			if n := requests.Add(1); n <= 3 || n%20 == 0 {
				return backing.ErrRejected
			}
			return request()
		})
		c := catalog.New(memkv.New())
		must(t, rebuild.Recover(t.Context(), quiet, c, handover.NewWatch(bucket, quiet).ForRebuild(), 1))
		same(t, r.Catalog, c)

		requests.Store(0)
		view, err := rebuild.OpenView(t.Context(), bucket)
		must(t, err)
		must(t, view.Close())
	})
}

func TestAReplayKeepsTheEntriesOfABatchInWhichSomeHaveFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storeWithLog(t, 200)
		bucket, until := without(t, r), time.Now().Add(7*time.Second)
		var neighbourReads atomic.Int64
		bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Key == entryKey(51) {
				neighbourReads.Add(1)
			}
			if (c.Key == entryKey(50) || c.Key == copyKey(50)) && time.Now().Before(until) {
				return backingtest.Hang
			}
			return backingtest.None
		})
		same(t, r.Catalog, rebuilt(t, bucket))
		if neighbourReads.Load() != 1 {
			t.Errorf("the next entry was read %d times", neighbourReads.Load())
		}
	})
}

func TestARebuildAmidCopiesLooksForEachSegmentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const copies, parts = 150, 700
		ctx := t.Context()
		r, w := newDirectWriter(t)
		source := object.Version{Key: "source", Content: stripe.NewContentID()}
		for n := 1; n <= parts; n++ {
			blob := stripe.NewPart(source.Content, n, 5000, stripe.Shape{Data: 1, Rows: 1})
			storetest.StoreZeros(r.Backing, blob)
			source.Blobs = append(source.Blobs, blob)
			source.Size += blob.Size
		}
		_, err := r.CommitLog.Commit(ctx, catalog.Put{Bucket: w.bucket, Version: source})
		must(t, err)
		head, err := r.Catalog.Head(ctx)
		must(t, err)
		var staging sync.WaitGroup
		for i := range copies {
			staging.Go(func() {
				op := catalog.Copy{Bucket: w.bucket, Key: fmt.Sprint(i), Source: object.Copy{From: w.bucket, FromKey: "source"}}
				fence := catalog.Fence{Began: head.Number, Wanted: head.Number}
				if staged, err := r.CommitLog.Stage(ctx, fence, commitlog.BytesCheck{}, catalog.Command{Op: op}); staged == nil {
					t.Errorf("a copy is not staged: %v", err)
				}
			})
		}
		staging.Wait()

		bucket, other := without(t, r), source.Blobs[1].SegmentKeys()[0]
		var heads, entries atomic.Int64
		bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "head" && c.Key == other {
				heads.Add(1)
			}
			if c.Op == "create" && strings.HasPrefix(c.Key, "log/") {
				entries.Add(1)
			}
			return backingtest.None
		})
		after, err := rebuilt(t, bucket).Head(ctx)
		must(t, err)
		if heads.Load() != 1 || entries.Load() < 2 || after.Objects != head.Objects+copies {
			t.Errorf("a segment was looked for %d times, and %d entries have made %d copies", heads.Load(), entries.Load(), after.Objects-head.Objects)
		}
	})
}

// slowToAccept is a bucket behind a proxy that accepts a hundred connections a second. A request that is cancelled closes its own.
func slowToAccept(b backing.Bucket, dialled *atomic.Int64) backing.Bucket {
	idle, accepting := make(chan struct{}, 10_000), rate.NewLimiter(100, 1)
	return backing.Around(b, func(ctx context.Context, request func() error) error {
		trip := 20 * time.Millisecond
		select {
		case <-idle:
		default:
			dialled.Add(1)
			trip += accepting.Reserve().Delay()
		}
		if !sleep.For(ctx, trip) {
			return ctx.Err()
		}
		idle <- struct{}{}
		return request()
	})
}

func TestAReplayOpensFewConnectionsAtAProxyThatAcceptsThemSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storeWithLog(t, 900)
		var dialled atomic.Int64
		began := time.Now()
		must(t, rebuild.Recover(t.Context(), quiet, catalog.New(memkv.New()), slowToAccept(without(t, r), &dialled), 1))
		if took := time.Since(began); dialled.Load() > 450 || took > 6*time.Second {
			t.Errorf("the rebuild has opened %d connections in %v", dialled.Load(), took)
		}
	})
}

func TestHedgesThatHangHoldUpNoOthersInAReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := without(t, storeWithLog(t, 40))
		var tries sync.Map
		bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
			count, _ := tries.LoadOrStore(c.Key, new(atomic.Int64))
			if c.Op == "get" && strings.HasPrefix(c.Key, "log/") && count.(*atomic.Int64).Add(1) <= 2 {
				return backingtest.Hang
			}
			return backingtest.None
		})
		began := time.Now()
		if rebuilt(t, bucket); time.Since(began) > history.RequestLimit {
			t.Errorf("the rebuild took %v", time.Since(began))
		}
	})
}

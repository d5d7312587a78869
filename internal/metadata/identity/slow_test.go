package identity_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"mayfly/internal/backing"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func TestAnEntryOnANewConnectionIsCommittedToASlowBucket(t *testing.T) {
	for _, delay := range []time.Duration{2600 * time.Millisecond, 3800 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			w := newWriter(t)
			must(t, w.commit(t))
			time.Sleep(time.Minute) // the connections are closed
			w.leaderProxy.delay.Store(int64(delay))
			w.gatewayProxy.delay.Store(int64(delay))
			go w.gateway.Bucket.List(t.Context(), "epochs/", "") // as every gateway does all the time
			for range 3 {
				must(t, w.commit(t))
			}
		})
	}
}

func TestACommitIsRefusedInTimeWhenASlowBucketFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWriter(t)
		w.gatewayProxy.delay.Store(int64(3800 * time.Millisecond))
		must(t, w.gateway.Bucket.Create(t.Context(), "probe/slow"))
		w.leaderProxy.delay.Store(int64(30 * time.Second))
		began := time.Now()
		if err := w.commit(t); !errors.Is(err, object.ErrUnavailable) || time.Since(began) >= 10*time.Second {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestConfirmationsGiveWayAtTheRateLimitForReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writes = 300
		w := newWriter(t)
		w.leaderProxy.limit.Store(rate.NewLimiter(10, 1))
		var writers sync.WaitGroup
		for range writes {
			writers.Go(func() {
				if err := w.store(t); err != nil && !errors.Is(err, backing.ErrThrottled) {
					t.Errorf("a write is not told to slow down: %v", err)
				}
			})
		}
		writers.Wait()
		if refused := w.leaderProxy.refused.Load(); refused > 4*writes {
			t.Errorf("%d writes took %d refusals from the readers' rate limit", writes, refused)
		}
	})
}

func TestAHeadThatHangsFailsNoLookForBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWriter(t)
		blob := storetest.Tier{}.NewBlob(stripe.NewContentID(), 5000)
		storetest.StoreZeros(w.gatewayProxy.disk.Load(), blob)
		w.gatewayProxy.hangsOnce.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if gone, err := w.log.Lacking(ctx, []stripe.Blob{blob}); len(gone) > 0 || err != nil || w.gatewayProxy.hangsOnce.Load() {
			t.Errorf("got %v, %v; no HEAD was sent: %v", gone, err, w.gatewayProxy.hangsOnce.Load())
		}
	})
}

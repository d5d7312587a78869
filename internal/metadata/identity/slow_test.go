package identity_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/object"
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

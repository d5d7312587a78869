package backing_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestABucketThatIsOnlyLateServesManyReaders(t *testing.T) {
	const readers, readsEach = 400, 4
	for name, latency := range map[string]func() time.Duration{
		"1.5 s":     func() time.Duration { return 1500 * time.Millisecond },
		"3.5 s":     func() time.Duration { return 3500 * time.Millisecond },
		"up to 3 s": func() time.Duration { return rand.N(3 * time.Second) },
	} {
		var failed atomic.Int64
		synctest.Test(t, func(t *testing.T) {
			bucket := asAGatewayHasIt(rateLimitedAfter(t, 1e6, latency))
			var all sync.WaitGroup
			for range readers {
				all.Go(func() {
					for range readsEach {
						ctx, cancel := context.WithTimeout(t.Context(), 28*time.Second)
						if readSegment(ctx, bucket) != nil {
							failed.Add(1)
						}
						cancel()
					}
				})
			}
			all.Wait()
		})
		if n := failed.Load(); n > 0 {
			t.Errorf("%s late: %d of %d reads had no answer in 28 s", name, n, readers*readsEach)
		}
	}
}

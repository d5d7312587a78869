package backing_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
)

func TestABucketThatIsOnlyLateServesManyReaders(t *testing.T) {
	const readers, readsEach = 400, 4
	var failed atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		bucket := asAGatewayHasIt(rateLimitedAfter(t, 1e6, func() time.Duration { return 1500 * time.Millisecond }))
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
	var failure error
	if n := failed.Load(); n > 0 {
		failure = fmt.Errorf("%d of %d reads had no answer in 28 s", n, readers*readsEach)
	}
	knownissue.Expect(t, "bugs/late-bucket-refuses-cold-reads.md", failure)
}

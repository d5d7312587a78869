package commitlog_test

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/store/storetest"
)

// The bucket refuses nothing, but serves its requests in turn. Each call of grow makes two entries, and both copies of all take it 16 s.
func TestALongLogIsReplayedFromABucketThatQueuesItsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entries, perSecond = 600, 150
		r := storetest.New(t)
		for range entries {
			grow(t, r, 1)
		}
		bucket, queue := without(t, r), rate.NewLimiter(perSecond, 1)
		bucket.SetHook(func(backingtest.Call) backingtest.Fault {
			time.Sleep(queue.Reserve().Delay())
			return backingtest.None
		})
		began := time.Now()
		view, err := rebuild.OpenView(t.Context(), bucket)
		took := time.Since(began)
		time.Sleep(time.Minute) // for the requests that were given up
		if err == nil {
			view.Close()
		}
		if err != nil || took > 20*time.Second {
			t.Errorf("the replay took %v, and ended in: %v", took, err)
		}
	})
}

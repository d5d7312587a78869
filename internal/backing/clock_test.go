package backing_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/knownissue"
)

func TestTheClockFollowsTheBucketsBothWays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ahead atomic.Int64
		bucket := serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", time.Now().Add(time.Duration(ahead.Load())).UTC().Format(http.TimeFormat))
			w.WriteHeader(http.StatusForbidden) // as when the clocks are too far apart
		})
		clock := backing.ClockOf(bucket)
		if !clock.Earlier().IsZero() || !clock.Later().Equal(time.Now()) {
			t.Errorf("before any answer: %v and %v", clock.Earlier(), clock.Later())
		}
		for _, skew := range []time.Duration{0, time.Hour, -time.Hour, 0} {
			ahead.Store(int64(skew))
			for range 10 {
				time.Sleep(300 * time.Millisecond)
				bucket.Get(t.Context(), "key")
			}
			if earlier, later := time.Until(clock.Earlier()), time.Until(clock.Later()); earlier != min(0, skew) || later != max(0, skew) {
				t.Errorf("the bucket is %v ahead, and the clock gives %v and %v", skew, earlier, later)
			}
		}
	})
}

func TestAFastClockOfTheBucketDatesNothingInTheFuture(t *testing.T) {
	var failure error
	if ahead := time.Until(backingtest.ClockAhead(t, 2*time.Minute).Later()); ahead > time.Second {
		failure = fmt.Errorf("a write would be dated %v ahead", ahead)
	}
	knownissue.Expect(t, "bug-fast-clock-of-the-bucket.md", failure)
}

package backing_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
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
	const off = 2 * time.Minute
	// All are relative to the gateway's clock.
	for name, c := range map[string]struct{ bucket, leader, client, want time.Duration }{
		"a fast bucket":                 {bucket: off},
		"a fast gateway":                {-off, -off, -off, -off},
		"a slow gateway":                {off, off, off, off},
		"a slow gateway and client":     {off, off, 0, off},
		"a slow gateway and leader":     {off, 0, off, off},
		"a slow bucket":                 {bucket: -off},
		"a slow leader":                 {leader: -off},
		"everybody else is a month off": {bucket: 720 * time.Hour, want: 720 * time.Hour},
	} {
		clock := backingtest.ClockAhead(t, c.bucket)
		clock.NoteLeader(time.Now().Add(c.leader))
		clock.NoteClient(time.Now().Add(c.client))
		// A stalled test can only make the date seem earlier.
		if got := time.Until(clock.Date()); got > c.want+time.Second || got < c.want-off/4 {
			t.Errorf("%s: a write is dated %v ahead, want %v", name, got, c.want)
		}
	}
}

package backing_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/clock"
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
		for _, skew := range []time.Duration{0, 10 * time.Minute, -10 * time.Minute, 0, time.Hour, -time.Hour, 0} {
			ahead.Store(int64(skew))
			for range 10 {
				time.Sleep(300 * time.Millisecond)
				bucket.Get(t.Context(), "key")
			}
			believed := skew % time.Hour // a leap of an hour is not
			if earlier, later := time.Until(clock.Earlier()), time.Until(clock.Later()); earlier != min(0, skew) || later != max(0, believed) {
				t.Errorf("the bucket is %v ahead, and the clock gives %v and %v", skew, earlier, later)
			}
		}
	})
}

func TestABucketsClockThatLeapsDatesNothing(t *testing.T) {
	const leap = 400 * 24 * time.Hour
	type answer struct {
		ahead  time.Duration
		status int
	}
	for _, answers := range [][]answer{
		{{0, 200}, {-leap, 200}},
		{{0, 200}, {leap, 200}},
		{{0, 200}, {-leap, 403}},
		{{-leap, 403}},
		{{0, 200}, {10 * time.Minute, 502}},
		{{-leap, 200}, {0, 200}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var next atomic.Pointer[answer]
			bucket := serve(t, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Date", time.Now().Add(next.Load().ahead).UTC().Format(http.TimeFormat))
				w.WriteHeader(next.Load().status)
			})
			for _, a := range answers {
				next.Store(&a)
				bucket.Get(t.Context(), "key")
			}
			if ahead := time.Until(backing.ClockOf(bucket).Now()); ahead != 0 {
				t.Errorf("after %v, a write is dated %v ahead", answers, ahead)
			}
		})
	}
}

func TestAShortLeapOfTheBucketsClockDatesNothing(t *testing.T) {
	for _, leap := range []time.Duration{14 * time.Minute, -14 * time.Minute, 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var c clock.Clock
			for _, step := range []struct{ ahead, lasts, want time.Duration }{
				{0, time.Second, 0},
				{leap, leap.Abs() * 2 / 3, 0},
				{0, time.Second, 0},
				{leap, leap.Abs() * 2 / 3, 0},
				{leap, leap.Abs() * 2 / 3, leap}, // it has come to stay
				{0, time.Second, 0},
			} {
				for end := time.Now().Add(step.lasts); time.Now().Before(end); time.Sleep(time.Second) {
					date := time.Now().Add(step.ahead).UTC().Format(http.TimeFormat)
					c.Note(time.Now(), &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Date": {date}}})
				}
				if got := time.Until(c.Steady()); got != step.want {
					t.Fatalf("the bucket has been %v ahead for %v more, and a write is dated %v ahead", step.ahead, step.lasts, got)
				}
			}
		})
	}
}

// It has heard nothing else, so it dates as the bucket does for its direct clients.
func TestAGatewayThatStartsInALeapDatesByItOnlyWhileItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c clock.Clock
		for _, ahead := range []time.Duration{14 * time.Minute, 0} {
			date := time.Now().Add(ahead).UTC().Format(http.TimeFormat)
			c.Note(time.Now(), &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Date": {date}}})
			if got := time.Until(c.Steady()); got != ahead {
				t.Errorf("the bucket is %v ahead, and a write is dated %v ahead", ahead, got)
			}
		}
	})
}

func TestEveryGatewayTellsTheBucketsTime(t *testing.T) {
	for _, ahead := range []time.Duration{0, 10 * time.Minute, -10 * time.Minute, 720 * time.Hour, -720 * time.Hour} {
		// A stalled test can only make the time seem earlier.
		if got := time.Until(backingtest.ClockAhead(t, ahead).Now()); got > ahead+time.Second || got < ahead-30*time.Second {
			t.Errorf("the bucket is %v ahead, and a write is dated %v ahead", ahead, got)
		}
	}
}

package stagger

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// part returns a request like boto3's.
func part(ctx context.Context) *http.Request {
	r := httptest.NewRequestWithContext(ctx, http.MethodPut, "/bucket/key", nil)
	r.ContentLength = 8 << 20
	r.Header.Set("User-Agent", "Boto3/1.40.0 lang/python#3.13.5")
	r.Header.Set("Expect", "100-continue")
	return r
}

// starts sends so many parts at once, each of which takes that long to arrive, and returns when each could begin.
func starts(t *testing.T, lines *Lines, parts int, arrival time.Duration) []time.Duration {
	began, starts := time.Now(), make([]time.Duration, parts)
	var all sync.WaitGroup
	for i := range parts {
		all.Go(func() {
			p := lines.Enter(part(t.Context()), "upload")
			defer p.Leave()
			starts[i] = time.Since(began)
			time.Sleep(arrival)
			p.Arrived()
			time.Sleep(100 * time.Millisecond)
		})
		synctest.Wait()
	}
	all.Wait()
	return starts
}

func TestPartsArriveInOrderAndNoneWaitsForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines Lines
		for _, parts := range []int{1, leastArriving, 10, 64, 1000} {
			for _, arrival := range []time.Duration{time.Millisecond, time.Hour} {
				got, turn := starts(t, &lines, parts, arrival), min(arrival, longestTurn)
				last := got[parts-1]
				if !slices.IsSorted(got) || last > (arrivingShare+1)*turn || (last == 0) != (parts <= leastArriving) {
					t.Errorf("%d parts that take %v begin at %v", parts, arrival, slices.Compact(got))
				}
			}
		}
		if len(lines.byUpload) > 0 {
			t.Error("a line is left")
		}
	})
}

func TestOnlyAnUploadsOwnUsualPartsWaitForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines Lines
		began := time.Now()
		for range leastArriving {
			defer lines.Enter(part(t.Context()), "upload").Leave()
		}
		gone, cancel := context.WithCancel(t.Context())
		cancel()
		lines.Enter(part(gone), "upload").Leave()
		lines.Enter(part(t.Context()), "another").Leave()
		for _, change := range []func(*http.Request){
			func(r *http.Request) { r.ContentLength = largest + 1 },
			func(r *http.Request) { r.Header.Set("User-Agent", "aws-sdk-go/1.44") },
			func(r *http.Request) { r.Header.Del("Expect") },
		} {
			r := part(t.Context())
			change(r)
			lines.Enter(r, "upload").Leave()
		}
		if time.Since(began) > 0 || len(lines.byUpload["upload"].waiting) > 0 {
			t.Errorf("they waited for %v, or one still does", time.Since(began))
		}
	})
}

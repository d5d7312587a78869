package admission

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
)

// As in the tier, a write is given up when its client has waited for maxStall, and the bucket takes its bytes all the same.
func TestManyGatewaysTurnASlowBucketIntoWholeObjects(t *testing.T) {
	for _, gateways := range []int{8, 16} {
		for _, l := range []load{{120, 1, 8 * mb, 400 * mb}, {400, 1, 10 * mb, 50 * mb}} {
			t.Run(fmt.Sprint(gateways, "/", l), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					w := newWorld(defaultMemory)
					w.givesUp = true
					w.gates = nil
					for range gateways {
						g := NewGate(defaultMemory)
						g.Gateways = func() int { return gateways }
						w.gates = append(w.gates, g)
					}
					w.with(func() { w.rate = 20 * mb })
					w.start("client", l)
					share := w.throttle(20*mb, 100*time.Second)["client"]
					if t.Logf("%.2f", share); share < 0.7 {
						t.Error("too little of the bandwidth became objects")
					}
					w.stopped.Store(true)
					w.writers.Wait()
					time.Sleep(2 * jobMemory)
				})
			})
		}
	}
}

func TestUploadsThatRanOutOfTimeKeepTheLimitNarrow(t *testing.T) {
	var w uploadLimiter
	u := upload{time.Now(), stripeSize}
	w.start(u.at, u.size)
	failed := u.at.Add(maxStall)
	w.end(failed, u, false)
	if got := w.size(failed.Add(horizon)); got != leastHeadroom {
		t.Errorf("the limit is %d bytes", got)
	}
	if got := w.size(failed.Add(maxStall)); got != calmHeadroom {
		t.Errorf("in time, the limit is %d bytes", got)
	}
	w.start(failed, u.size)
	quick := failed.Add(horizon / 10)
	w.end(quick, upload{failed, u.size}, true)
	if got := w.size(quick); got < calmHeadroom {
		t.Errorf("after a quick upload, the limit is %d bytes", got)
	}
}

// shareOfAVerySlowBucket gives each gateway 12 writers of 8 MiB, and returns the share of the
// bandwidth that became objects, for so long after they have written for lead.
func shareOfAVerySlowBucket(t *testing.T, gateways int, rate float64, lead, length time.Duration) float64 {
	return shareAfter(t, gateways, rate, lead, rate, length)
}

// shareAfter is the same for a bucket that had another rate during the lead.
func shareAfter(t *testing.T, gateways int, earlier float64, lead time.Duration, rate float64, length time.Duration) (share float64) {
	synctest.Test(t, func(*testing.T) {
		w := &world{givesUp: true, rate: earlier, finished: map[string]float64{}}
		for range gateways {
			w.gates = append(w.gates, NewGate(defaultMemory))
		}
		w.start("client", load{12 * gateways, 1, 8 << 20, 400 * mb})
		time.Sleep(lead)
		share = w.throttle(rate, length)["client"]
		w.stopped.Store(true)
		w.writers.Wait()
		time.Sleep(2 * jobMemory)
	})
	t.Logf("%d gateways at %v MB/s: %.2f", gateways, rate/mb, share)
	return share
}

func TestASwampedBucketCatchesUp(t *testing.T) {
	for gateways, rate := range map[int]float64{1: 1 * mb, 3: 3 * mb} {
		if shareOfAVerySlowBucket(t, gateways, rate, 3*time.Minute, 3*time.Minute) < 0.7 {
			t.Error("too little of the bandwidth became objects")
		}
	}
}

func TestTheFirstWritesToAVerySlowBucketBecomeObjects(t *testing.T) {
	for _, gateways := range []int{1, 3} {
		if shareOfAVerySlowBucket(t, gateways, float64(gateways)*3*mb, 0, time.Minute) < 0.7 {
			t.Error("too little of the bandwidth became objects")
		}
	}
}

func TestTheWritesUnderWayWhenABucketTurnsVerySlowBecomeObjects(t *testing.T) {
	const tries = 40 // the bug shows in half of them
	var failure error
	for try := 0; try < tries && failure == nil; try++ {
		if share := shareAfter(t, 1, 400*mb, 2*time.Second, 2*mb, time.Minute); share < 0.7 {
			failure = fmt.Errorf("%.2f of the bandwidth became objects", share)
		}
	}
	knownissue.Expect(t, "bugs/very-slow-bucket-loses-the-first-writes.md", failure)
}

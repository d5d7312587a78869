package admission

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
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
	if got := w.size(failed.Add(horizon)); got != slowHeadroom {
		t.Errorf("the limit is %d bytes", got)
	}
}

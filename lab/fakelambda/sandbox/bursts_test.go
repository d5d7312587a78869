package sandbox

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// move returns how long so many MiB take, and the longest wait for one quantum.
func move(l link, mib int) (took, stall time.Duration) {
	began := time.Now()
	for range mib << 20 / quantum {
		asked := time.Now()
		l.take(quantum)
		stall = max(stall, time.Since(asked))
	}
	return time.Since(began), stall
}

func TestABurstEndsInRationsAndHalfOfItComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newBurstyLink(vpc{rate: 20 << 30, free: new(atomic.Int64)}, time.Sleep)
		for _, step := range []struct {
			rest        time.Duration
			mib         int
			took, stall time.Duration
		}{
			{0, 300, 243 * time.Millisecond, 0},
			{time.Hour + 57*time.Millisecond, 150, 121 * time.Millisecond, 0},
			{0, 75, 884 * time.Millisecond, 95 * time.Millisecond},
		} {
			time.Sleep(step.rest)
			if took, stall := move(l, step.mib); took.Round(time.Millisecond) != step.took || stall.Round(time.Millisecond) != step.stall {
				t.Errorf("%d MiB took %v with a stall of %v, want %v and %v", step.mib, took, stall, step.took, step.stall)
			}
		}
	})
}

func TestTheFunctionsOfAZoneShareOneLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := vpc{rate: 1 << 30, free: new(atomic.Int64)}
		began := time.Now()
		var instances sync.WaitGroup
		for range 8 {
			instances.Go(func() { move(newBurstyLink(shared, time.Sleep), 128) })
		}
		instances.Wait()
		if took := time.Since(began); took.Round(10*time.Millisecond) != time.Second {
			t.Errorf("1 GiB took %v", took)
		}
	})
}

package tier

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestStripesWaitForTheCoresButNotForEver(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		crowdedFor time.Duration
		waits      []time.Duration
	}{
		"calm":    {0, []time.Duration{0, 0, 0}},
		"a burst": {98 * ms, []time.Duration{100 * ms, 105 * ms, 110 * ms}},
		"a flood": {time.Hour, []time.Duration{maxHold, maxHold, maxHold}},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			h := newHeadroom(func() bool { return time.Since(start) < c.crowdedFor })
			waits := make([]time.Duration, len(c.waits))
			var writers sync.WaitGroup
			for i := range waits {
				writers.Go(func() { h.await(t.Context()); waits[i] = time.Since(start) })
			}
			writers.Wait()
			if slices.Sort(waits); !slices.Equal(waits, c.waits) {
				t.Errorf("%s: waited %v, want %v", name, waits, c.waits)
			}
		})
	}
}

func TestTheRuntimeTellsOfACrowd(t *testing.T) {
	var done atomic.Bool
	var spinners sync.WaitGroup
	defer spinners.Wait()
	defer done.Store(true)
	for range 4 * crowd * runtime.GOMAXPROCS(0) {
		spinners.Go(func() {
			for !done.Load() {
				runtime.Gosched()
			}
		})
	}
	if !coresCrowded() {
		t.Error("no crowd was seen")
	}
}

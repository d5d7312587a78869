package tier

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"mayfly/internal/sleep"
)

const (
	// crowd is how many goroutines may be waiting for each core.
	crowd = 8
	// A stripe is held back for maxHold at most, so that long writes always move.
	maxHold   = 500 * time.Millisecond
	lookEvery = 5 * time.Millisecond
)

// headroom holds back the next stripe of a long write while the cores are full.
// Go has no priorities: a reply from the catalog queues behind every chunk that is
// ready to be copied, and a commit needs several replies. The cores have work either
// way, so the wait costs little throughput.
type headroom struct {
	crowded func() bool
	line    chan struct{} // one at a time, so that each sees the work of the one before
}

func newHeadroom(crowded func() bool) headroom { return headroom{crowded, make(chan struct{}, 1)} }

func (h headroom) await(ctx context.Context) {
	if len(h.line) == 0 && !h.crowded() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxHold)
	defer cancel()
	select {
	case h.line <- struct{}{}:
		for sleep.For(ctx, lookEvery) && h.crowded() {
		}
		<-h.line
	case <-ctx.Done():
	}
}

func coresCrowded() bool {
	waiting := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(waiting)
	return waiting[0].Value.Uint64() > uint64(crowd*runtime.GOMAXPROCS(0))
}

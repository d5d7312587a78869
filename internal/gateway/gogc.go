package gateway

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"mayfly/internal/base/buffer"
)

// A busy gateway's heap is mostly buffers, so it may grow by only a third between
// collections. A gateway of small requests has next to no heap, and a third of
// that would have it collecting all the time.
// See journal/gateway-resident-memory.md for slackPercent.
const (
	slackPercent = 33
	leastSlack   = 48 << 20
)

// paceGoGC keeps the garbage collector's slack at the larger of the two.
func paceGoGC(ctx context.Context) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := 0; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		metrics.Read(live)
		// Setting it stops the world, so it moves in steps.
		percent := slackPercent
		for percent < 8*slackPercent && live[0].Value.Uint64()*uint64(percent)/100 < leastSlack {
			percent *= 2
		}
		if percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	}
}

// shedIdleBuffers keeps room for that slack under the memory limit. Idle buffers are live to the
// collector. If they and a crowd of slow clients fill the heap, it runs without a pause, frees
// nothing, and takes half the cores. See journal/slow-clients.md.
func shedIdleBuffers(ctx context.Context, buffers *buffer.Pool) {
	heap := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	for seen := uint64(0); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		metrics.Read(heap)
		cycle := heap[0].Value.Uint64()
		live := heap[1].Value.Uint64()
		limit := heap[2].Value.Uint64()
		most := limit / (100 + slackPercent) * 100
		if cycle != seen && live > most {
			buffers.Shed(int(live - most))
		}
		seen = cycle
	}
}

package gateway

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/datapath/ledger"
)

// A busy gateway's heap is mostly buffers, so it may grow by only a third between
// collections. A gateway of small requests has next to no heap, and a third of
// that would have it collecting all the time.
// Each collection also walks every goroutine's stack, and shrinks it, so that it must grow again for its next request.
// With thousands of connections that is most of its work, so each goroutine adds to the slack. The memory limit still holds.
// See journal/gateway-resident-memory.md for slackPercent, and journal/cheaper-refusals.md for slackPerGoroutine.
const (
	slackPercent      = 33
	leastSlack        = 48 << 20
	slackPerGoroutine = 32 << 10
)

// paceGoGC keeps the garbage collector's slack at the largest of those three.
func paceGoGC(ctx context.Context) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := 0; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		metrics.Read(live)
		if percent := goGCPercent(live[0].Value.Uint64(), runtime.NumGoroutine()); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	}
}

// goGCPercent moves in steps, because setting it stops the world.
func goGCPercent(live uint64, goroutines int) int {
	percent, wanted := slackPercent, uint64(max(leastSlack, slackPerGoroutine*goroutines))
	for percent < 8*slackPercent && live*uint64(percent)/100 < wanted {
		percent *= 2
	}
	return percent
}

// measureHeap tells the ledger, after each collection, how much memory it could not free.
func measureHeap(ctx context.Context, memory *ledger.Ledger) {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		// What the total has beyond these is stacks, gaps between objects, and the runtime's own.
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	for seen := uint64(0); sleep.For(ctx, 50*time.Millisecond); {
		metrics.Read(samples)
		if samples[0].Value.Uint64() == seen {
			continue
		}
		seen = samples[0].Value.Uint64()
		live := samples[1].Value.Uint64() + samples[2].Value.Uint64()
		for _, class := range samples[3:] {
			live -= class.Value.Uint64()
		}
		memory.Measured(int64(live))
	}
}

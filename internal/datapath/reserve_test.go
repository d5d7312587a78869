package datapath_test

import (
	"runtime"
	"testing"

	"mayfly/internal/stripe"
)

func TestALargeCacheFillsWithoutNewMemory(t *testing.T) {
	o := usual()
	o.cache = 300 << 20
	r := newRig(t, o)
	g := r.addGateway()
	g.ReserveCache(t.Context())
	// Cells shrink to fit a usual part, and have their full size in a long PUT.
	for _, s := range []stripe.Stripe{{Size: 8 << 20, Data: 5}, {Size: 5 << 20, Data: 10}, {Size: 10 << 20, Data: 10}} {
		const columns = 300
		_, length := stripe.Span{Stripe: s, To: 16}.InChunk()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range columns {
			g.hub.Buffers().Get(length)
		}
		runtime.ReadMemStats(&after)
		if fresh := after.TotalAlloc - before.TotalAlloc; fresh > uint64(columns*length/2) {
			t.Errorf("%d columns of %d bytes took %d bytes of new memory", columns, length, fresh)
		}
	}
}

package stripe_test

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"mayfly/internal/stripe"
)

func liveHeap() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestDecodingKeepsNothingForEachSetOfColumns(t *testing.T) {
	const pieces, allowed = 2000, 1 << 20
	var coder stripe.Coder
	random := rand.New(rand.NewPCG(1, 2))
	before := liveHeap()
	for range pieces {
		columns := make([][]byte, stripe.MaxData+stripe.MaxParity)
		for _, column := range random.Perm(len(columns))[:stripe.MaxData] {
			columns[column] = make([]byte, 64)
		}
		coder.Rebuild(stripe.MaxData, columns)
	}
	if kept := liveHeap() - before; kept > allowed {
		t.Errorf("the coder keeps %d KiB after %d pieces", kept>>10, pieces)
	}
	runtime.KeepAlive(&coder)
}

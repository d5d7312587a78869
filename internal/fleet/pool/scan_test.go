package pool_test

import (
	"fmt"
	"testing"
	"time"

	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/pool/pooltest"
	"mayfly/internal/stripe"
)

func TestAScanALittleLargerThanThePoolEvictsNoHotData(t *testing.T) {
	for _, length := range []int{125, 130, 135, 140, 150, 180, 250, 400} {
		t.Run(fmt.Sprint(length), func(t *testing.T) { scanBesideHotData(t, length) })
	}
}

func scanBesideHotData(t *testing.T, length int) {
	w := newWorld(t, pool.Fleet{MaxInstances: 16, InstanceMemory: 128 << 20, Data: 10, Parity: 4, Window: time.Hour}.Shard(0), 1)
	write := func(name string, count int) (stripes []stripe.Stripe) {
		for i := range count {
			stripes = append(stripes, pooltest.Stripe(fmt.Sprint(name, i), 0, 10))
			w.write(stripes[i])
			w.advance(100 * time.Millisecond)
		}
		return stripes
	}
	read := func(stripes []stripe.Stripe, times int) (misses int) {
		for i := range times * len(stripes) {
			if fromMemory := w.read(stripes[i%len(stripes)]); !fromMemory {
				misses++
			}
			w.advance(100 * time.Millisecond)
		}
		return misses
	}
	scanned, hot := write("scanned", length), write("hot", 12)
	read(hot, 8)
	for pass := range 6 {
		read(scanned, 1)
		if misses := read(hot, 4); misses > 0 {
			t.Errorf("after pass %d, %d reads of hot stripes missed", pass+1, misses)
		}
	}
}

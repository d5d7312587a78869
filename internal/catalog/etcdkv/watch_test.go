package etcdkv_test

import (
	"context"
	"testing"
	"time"

	"mayfly/internal/catalog"
)

func TestAWatchTellsOfWritesUntilItIsFlooded(t *testing.T) {
	kv := defaultEtcd(t)
	heard := make(chan catalog.Pair, 10_000)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go kv.(catalog.Feed).Watch(ctx, catalog.Range{From: "o", To: "p"}, func(p catalog.Pair) { heard <- p })
	write := func(key string, value []byte) {
		must(t, kv.Write(ctx, catalog.Batch{If: catalog.Pair{Key: "absent"}, Writes: []catalog.Pair{{Key: key, Value: value}}}))
	}
	await := func(key string, size int) {
		for p := range heard {
			if p.Key == key && len(p.Value) == size {
				return
			} else if p.Key[0] != 'o' || len(p.Value) == 0 {
				t.Fatalf("heard of %q", p.Key)
			}
		}
	}
	for len(heard) == 0 { // until the watch has begun
		write("o1", []byte("v"))
	}
	write("x", []byte("v"))
	write("o1", nil)
	write("o2", make([]byte, 1<<20))
	await("o2", 1<<20)
	for range 10 {
		write("o3", []byte("v"))
		time.Sleep(20 * time.Millisecond)
	}
	if len(heard) > 0 {
		t.Fatal("the watch did not rest")
	}
}

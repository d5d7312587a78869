package pool_test

import (
	"fmt"
	"testing"
	"time"

	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/pool/pooltest"
	"mayfly/internal/fleet/wire"
)

func TestAStripesChunksAreOnDistinctHostsOrEvenlyOnTooFew(t *testing.T) {
	for _, hosts := range []int{20, 15, 14, 5} {
		w := newWorld(t, pool.Fleet{MaxInstances: 60, MinInstances: 60, InstanceMemory: 256 << 20, Data: 10, Parity: 4}.Shard(0), 1)
		w.platform.HostOf = func(slot wire.Slot) wire.HostID { return wire.HostID(1 + slot.Index()%hosts) }
		w.advance(time.Second)
		check := func(when string, alive int) {
			most := (14 + alive - 1) / alive
			w.check()
			for _, s := range w.known {
				holders, chunks := w.pool.Stat(w.now(), s).Holders, map[wire.HostID]int{}
				for _, h := range holders {
					host := h.Instance.Boot.Host()
					if chunks[host]++; chunks[host] > most || len(holders) != 14 {
						t.Fatalf("%d hosts, %s: host %d has %d of a stripe's %d chunks", hosts, when, host, chunks[host], len(holders))
					}
				}
			}
		}
		for i := range 200 {
			w.write(pooltest.Stripe(fmt.Sprint("object", i/8), i%8, 10))
			w.advance(5 * time.Millisecond)
		}
		check("when written", hosts)
		for _, in := range w.pool.Snapshot(w.now()).Instances {
			if in.Bytes == 0 {
				t.Errorf("%d hosts: %v got nothing", hosts, in.Instance)
			}
		}
		for _, c := range w.platform.Copies() {
			if c.Instance.Boot.Host() == 1 {
				w.killKnown(c)
			}
		}
		w.advance(time.Minute)
		check("after a host's restart", hosts-1) // repairs do not wait for it
	}
}

package test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// awaitInMemory waits until the gateways hold so many object bytes, fully redundant.
func awaitInMemory(t testing.TB, c *harness.Cluster, bytes int) {
	t.Helper()
	labtest.Eventually(t, patience, func() error {
		held, degraded := gauge(t, c, "memory_object_bytes"), gauge(t, c, "degraded_stripes")
		if int(held) != bytes || degraded > 0 {
			return fmt.Errorf("%.0f of %d bytes are in memory, %.0f stripes are degraded", held, bytes, degraded)
		}
		return nil
	})
}

func TestThePoolOutlivesReclaimThenEmptiesAndGrowsBack(t *testing.T) {
	t.Parallel()
	const platformMinute = time.Minute / 120
	c := labtest.Start(t, "--time-scale=120", "--churn=0", "--scheduler-flag=--duplicate-rate=0", "--gateway-cache=0",
		"--max-instances=16", "--gateway-flag=--window=40m")
	if alive := stats(t, c).Instances.Alive; alive > 0 {
		t.Errorf("%d instances before any traffic", alive)
	}
	data := randomBytes(10 * mb)
	gateway(c, 0).makeBucket(t)
	must(t, gateway(c, 0).put(t.Context(), "object", data))
	awaitInMemory(t, c, len(data))

	time.Sleep(20 * platformMinute)
	if s := stats(t, c).Instances; s.Reclaimed > 0 || s.Alive < 14 {
		t.Errorf("with the data still in the window, %d instances were reclaimed and %d are left", s.Reclaimed, s.Alive)
	}

	labtest.Eventually(t, patience, func() error {
		if alive := stats(t, c).Instances.Alive; alive > 0 {
			return fmt.Errorf("%d instances outlive the window", alive)
		}
		return nil
	})
	idle := stats(t, c)
	time.Sleep(10 * platformMinute)
	if calls := stats(t, c).Instances.Invocations - idle.Instances.Invocations; calls > 0 {
		t.Errorf("an empty pool made %d invocations", calls)
	}

	var readers errgroup.Group
	for i := range 20 {
		readers.Go(func() error { return gateway(c, i%2).holds(t.Context(), "object", data) })
	}
	must(t, readers.Wait())
	awaitInMemory(t, c, len(data))
	if chunks := gauge(t, c, "memory_chunk_bytes"); chunks > 1.5*float64(len(data)) {
		t.Errorf("20 readers who missed together left %.0f bytes in memory", chunks)
	}
}

func TestALossIsRepairedWithoutAReaderOrAWriteToTheBucket(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--time-scale=30", "--churn=0", "--gateway-cache=0")
	data := randomBytes(50 * mb)
	gateway(c, 0).makeBucket(t)
	must(t, gateway(c, 0).put(t.Context(), "object", data))
	awaitInMemory(t, c, len(data))

	before := stats(t, c)
	inject(t, c, labapi.Fault{Role: labapi.RoleInstance, Action: labapi.Kill, Count: 20})
	labtest.Eventually(t, patience, func() error {
		if lost := gauge(t, c, `instance_events_total\{event="lost".*\}`); lost < 20 {
			return fmt.Errorf("%.0f of 20 losses were noticed", lost)
		}
		return nil
	})
	awaitInMemory(t, c, len(data))
	if put := stats(t, c).Backing.PutBytes - before.Backing.PutBytes; put > 100_000 { // a checkpoint may fall due
		t.Errorf("recovery wrote %d bytes to the bucket", put)
	}
	inject(t, c, labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Cut})
	must(t, gateway(c, 1).holds(t.Context(), "object", data))
}

// BenchmarkTakeover times how long a shard's data stays out of reach when its owner
// fails while someone reads through the other gateway.
func BenchmarkTakeover(b *testing.B) {
	for _, action := range []labapi.Action{labapi.Kill, labapi.Pause, labapi.Cut} {
		b.Run(string(action), func(b *testing.B) {
			c := labtest.Start(b, "--max-instances=128", "--min-instances=128", "--churn=0", "--gateway-cache=0")
			data := randomBytes(10 * mb)
			gateway(c, 0).makeBucket(b)
			for i := range 50 {
				must(b, gateway(c, 0).put(b.Context(), strconv.Itoa(i), data))
			}
			for b.Loop() {
				awaitInMemory(b, c, 50*len(data))
				b.Log(timeTakeover(b, c, action, data))
				must(b, c.API.Heal(b.Context()))
				time.Sleep(5 * time.Second) // for the shard to go back
			}
		})
	}
}

func timeTakeover(b *testing.B, c *harness.Cluster, action labapi.Action, data []byte) string {
	heir, survivor := 0, *c
	if survivor.Metrics = c.Metrics[:1]; gauge(b, &survivor, "instances") > 0 {
		heir, survivor.Metrics = 1, c.Metrics[1:]
	}
	_, err := c.API.Inject(b.Context(), labapi.Fault{Role: labapi.RoleGateway, Action: action, Names: []string{fmt.Sprint("gateway-", 1-heir)}})
	must(b, err)
	start, slowest, reads := time.Now(), time.Duration(0), 0
	for ; int(gauge(b, &survivor, "memory_object_bytes")) < 50*len(data); reads++ {
		began := time.Now()
		must(b, gateway(c, heir).holds(b.Context(), strconv.Itoa(reads%50), data))
		slowest = max(slowest, time.Since(began))
	}
	rebuilt := gauge(b, &survivor, "recoveries_total")
	return fmt.Sprintf("all in reach after %.2f s, %.0f rebuilds; the slowest of %d reads took %d ms", time.Since(start).Seconds(), rebuilt, reads, slowest.Milliseconds())
}

package test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

var catalogObjects = flag.Int("catalog-objects", 0, "run the measurements of catalog faults and of garbage, on this many objects")

// TestCatalogFaultTimes holds a large catalog to the promised times. It takes too long for the suite: `make large-catalog` runs it.
func TestCatalogFaultTimes(t *testing.T) {
	if *catalogObjects == 0 {
		t.Skip("pass -catalog-objects=100000 -v")
	}
	c := labtest.Start(t)
	fill(t, c, *catalogObjects, []byte("x"))
	probe := startProbe(t, c)
	for _, count := range []int{1, 2, 3} {
		for _, action := range []labapi.Action{labapi.Kill, labapi.Pause, labapi.Cut, labapi.Wipe, labapi.Rollback} {
			for i := 0; i == 0 || count == 1 && i < 3; i++ { // each member by itself, so the leader too
				names := []string{"catalog-0", "catalog-1", "catalog-2"}[i : i+count]
				inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: action, Names: names})
				time.Sleep(8 * time.Second)
				must(t, c.API.Heal(t.Context()))
				undone := time.Now()
				for i := range c.S3 {
					labtest.Eventually(t, patience, func() error { return gateway(c, i).put(t.Context(), "back", nil) })
				}
				service := time.Since(undone).Round(10 * time.Millisecond)
				time.Sleep(6 * time.Second)
				seen := probe()
				t.Logf("%-8s %v: service %v after the undoing; %v", action, names, service, seen)
				if err := seen.judge(count, service); err != nil {
					t.Errorf("%s %v: %v", action, names, err)
				}
			}
		}
	}
	expectSamples(t, c, *catalogObjects)
	expectNoCrashes(t, c)
}

// probed is what the probe's requests met in a while.
type probed struct {
	done, failed int64
	slowest      time.Duration
}

func (p probed) String() string {
	return fmt.Sprintf("%d of %d requests failed, the slowest took %v", p.failed, p.done, p.slowest.Round(10*time.Millisecond))
}

// judge applies the table of docs/design/promises.md to a fault of so many members.
func (p probed) judge(members int, service time.Duration) error {
	switch {
	case p.done == p.failed:
		return errors.New("no request succeeded")
	case members == 1 && p.failed > 0:
		return errors.New("one member's fault failed requests")
	case members == 1 && p.slowest > 3*time.Second:
		return errors.New("one member's fault stalled a request for over 3 s")
	case p.slowest >= 30*time.Second:
		return errors.New("a request hung for 30 s")
	case service > 20*time.Second:
		return errors.New("service took over 20 s to return")
	}
	return nil
}

func expectSamples(t *testing.T, c *harness.Cluster, want int) {
	listed := 0
	pages := s3.NewListObjectsV2Paginator(gateway(c, 0), &s3.ListObjectsV2Input{Bucket: new(bucket), Prefix: new("run-")})
	for pages.HasMorePages() {
		page, err := pages.NextPage(t.Context())
		must(t, err)
		listed += len(page.Contents)
	}
	if listed != want {
		t.Errorf("%d of %d objects are left", listed, want)
	}
}

// TestGarbageTimes is a measurement: of a backlog of one segment an object, at time scale 1.
func TestGarbageTimes(t *testing.T) {
	if *catalogObjects == 0 {
		t.Skip("pass -catalog-objects=30000 -v")
	}
	c := labtest.Start(t)
	data := randomBytes(8000)
	fill(t, c, *catalogObjects, data)
	began := time.Now()
	deleteSamples(t, c, 0, *catalogObjects)
	t.Logf("deleted them in %v", time.Since(began).Round(100*time.Millisecond))
	awaitAudit(t, c, tidy)
	t.Logf("the last segment was gone %v after the first delete", time.Since(began).Round(100*time.Millisecond))
}

func sampleKey(i int) string { return fmt.Sprintf("run-%d/sample-%d.vcf", i/100, i) }

func fill(t *testing.T, c *harness.Cluster, objects int, data []byte) {
	e, began := gateway(c, 0), time.Now()
	e.makeBucket(t)
	var writers errgroup.Group
	writers.SetLimit(400)
	for i := range objects {
		writers.Go(func() error { return e.put(t.Context(), sampleKey(i), data) })
	}
	must(t, writers.Wait())
	t.Logf("wrote %d objects in %v", objects, time.Since(began).Round(time.Second))
}

// startProbe writes through one gateway and reads through the other, in both
// directions. Its function tells what has happened since the last call.
func startProbe(t *testing.T, c *harness.Cluster) (report func() probed) {
	var slowest, done, failed atomic.Int64
	timed := func(request func(context.Context) error) bool {
		began := time.Now()
		err := request(t.Context())
		for took := int64(time.Since(began)); took > slowest.Load(); {
			slowest.Store(took)
		}
		if status := httpStatus(err); errors.Is(err, errWrongBytes) || status >= 400 && status != http.StatusServiceUnavailable {
			t.Error(err)
		}
		if done.Add(1); err != nil {
			failed.Add(1)
			time.Sleep(100 * time.Millisecond)
		}
		return err == nil
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i := range 16 {
		running.Go(func() {
			writer, reader := gateway(c, i%2), gateway(c, 1-i%2)
			for n := 0; t.Context().Err() == nil; n++ {
				key, data := fmt.Sprint("probe-", i, "-", n), randomBytes(100)
				if timed(func(ctx context.Context) error { return writer.put(ctx, key, data) }) {
					timed(func(ctx context.Context) error { return reader.holds(ctx, key, data) })
				}
			}
		})
	}
	return func() probed {
		return probed{done: done.Swap(0), failed: failed.Swap(0), slowest: time.Duration(slowest.Swap(0))}
	}
}

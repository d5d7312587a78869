package test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/lab/bench/load"
	"mayfly/lab/bench/payload"
	"mayfly/lab/bench/target"
	"mayfly/lab/cluster/labtest"
)

// The gateway alone is held to the first of -few-cores. The rest of the cluster and the clients need three more, which the test must be started on.
func TestAGatewayWithFullCoresKeepsWhatItAdmitsQuickAndRefusesTheRestAtOnce(t *testing.T) {
	if *fewCores == "" {
		t.Skip("pass -few-cores=0-2 -v")
	}
	const settling, counted, files = 12 * time.Second, 4 * time.Second, 40
	for name, flood := range map[string]struct {
		clients int
		size    int64
		writes  bool
	}{"small reads": {8000, 64_000, false}, "small writes": {3000, 64_000, true}, "large reads": {1500, 10 * mb, false}, "large writes": {200, 4 * mb, true}} {
		t.Run(name, func(t *testing.T) {
			c := labtest.Start(t, "--gateways=1", "--gateway-cache=0", "--min-instances=32", "--max-instances=32", "--instance-memory=128MiB")
			core, _, _ := strings.Cut(*fewCores, "-")
			must(t, exec.Command("taskset", "-apc", core, fmt.Sprint(pids(t, c)["gateway-0"])).Run())
			store, err := target.OpenS3(t.Context(), target.Service{Endpoints: c.S3, Region: c.Region, AccessKey: c.AccessKey, SecretKey: c.SecretKey}, bucket)
			must(t, err)
			defer store.Close()
			object := func(i int) load.Object {
				return load.Object{Key: fmt.Sprint(i), Size: flood.size, Content: payload.Content(i)}
			}
			put := func(ctx context.Context, i int) error {
				return store.Put(ctx, 0, object(i).Key, object(i).Content.Section(0, flood.size), 0)
			}
			for i := range files {
				must(t, put(t.Context(), i))
			}
			awaitNothingYoung(t, c)
			request, reader := put, load.NewReader(store)
			if !flood.writes {
				request = func(ctx context.Context, i int) error {
					_, err := reader.Read(ctx, 0, object(i%files), load.Shape{Streams: 1})
					return err
				}
			}

			var mu sync.Mutex
			var served, refused []time.Duration
			var clients sync.WaitGroup
			start := time.Now()
			for i := range flood.clients {
				clients.Go(func() {
					sleep.For(t.Context(), 2*time.Second*time.Duration(i)/time.Duration(flood.clients))
					for began := time.Now(); began.Sub(start) < settling+counted && !t.Failed(); began = time.Now() {
						err := request(t.Context(), i)
						took, waits := time.Since(began), &served
						if errors.Is(err, load.ErrSlowDown) {
							waits = &refused
							sleep.For(t.Context(), time.Duration(500+i%1000)*time.Millisecond)
						} else if err != nil {
							t.Error(err)
						}
						mu.Lock()
						if began.Sub(start) > settling {
							*waits = append(*waits, took)
						}
						mu.Unlock()
					}
				})
			}
			clients.Wait()
			slowestServed, slowestRefused := slices.Max(append(served, 0)), slices.Max(append(refused, 0))
			t.Logf("%d were served within %v, and %d refused within %v", len(served), slowestServed, len(refused), slowestRefused)
			if min(len(served), len(refused)) < 50 || slowestServed > 3*time.Second || slowestRefused > time.Second {
				t.Fail()
			}
		})
	}
}

package commitlog_test

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/store/storetest"
)

// watched runs a test with two gateways' watchdogs on one log, on a fake clock.
func watched(t *testing.T, test func(t *testing.T, r *storetest.Rig, busy, idle *upkeep.Watchdog)) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		busy, idle := r.Upkeep.NewWatchdog(), r.Upkeep.NewWatchdog()
		var running sync.WaitGroup
		running.Go(func() { _ = busy.Run(t.Context()) })
		running.Go(func() { _ = idle.Run(t.Context()) })
		t.Cleanup(running.Wait)
		test(t, r, busy, idle)
	})
}

func TestEveryGatewayLearnsThatCommitsAreStuckAndThatTheyAreNot(t *testing.T) {
	const next = "log/00000000000000000001"
	watched(t, func(t *testing.T, r *storetest.Rig, busy, idle *upkeep.Watchdog) {
		for _, key := range []string{next, copyKey(1)} {
			must(t, r.Backing.Put(t.Context(), key, backing.AnyEncryption, []byte("no entry")))
		}
		busy.Suspect()
		time.Sleep(20 * time.Second)
		for _, w := range []*upkeep.Watchdog{busy, idle} {
			if err := w.Err(); err == nil || !strings.Contains(err.Error(), next) {
				t.Fatalf("with an entry that cannot be applied: %v", err)
			}
		}
		if err := r.Backing.Delete(t.Context(), next, copyKey(1)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Second)
		if busy.Err() != nil || idle.Err() != nil {
			t.Fatalf("after the repair: %v, and %v", busy.Err(), idle.Err())
		}
		head, err := r.Catalog.Head(t.Context())
		must(t, err)
		r.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			// The leader's check lists, and reads the entries that are applied. A watchdog does neither.
			key := strings.Replace(c.Key, "log-copies/", "log/", 1)
			applied := entryKey(1) <= key && key <= entryKey(head.Number)
			if checks := c.Op == "list" || c.Op == "get" && applied; !checks {
				t.Errorf("a request to the bucket while all was well: %+v", c)
			}
			return backingtest.None
		})
		time.Sleep(time.Minute)
		r.Backing.SetHook(nil) // a gateway that stops leaves a note
	})
}

// Reads go on from memory, so the gateway must stay in its load balancer.
func TestAnOutageOfTheBucketIsNotTakenForStuckCommits(t *testing.T) {
	for _, fault := range []backingtest.Fault{backingtest.Fail, backingtest.Hang} {
		watched(t, func(t *testing.T, r *storetest.Rig, busy, _ *upkeep.Watchdog) {
			r.Backing.SetHook(func(backingtest.Call) backingtest.Fault { return fault })
			for range 60 {
				busy.Suspect()
				time.Sleep(time.Second)
				if err := busy.Err(); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

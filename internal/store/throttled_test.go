package store_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func TestTheLogTakesFewRequestsOfABucketAtItsRateLimit(t *testing.T) {
	run(t, func(f fixture) {
		const writes = 400 // in 4 s
		var creates atomic.Int64
		f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "create" && creates.Add(1)%5 == 0 {
				return backingtest.Throttle
			}
			return backingtest.None
		})
		var writers sync.WaitGroup
		for i := range writes {
			time.Sleep(10 * time.Millisecond)
			writers.Go(func() {
				if _, err := f.put(fmt.Sprint(i), object.Condition{}, storetest.Body([]byte("x"))); err != nil {
					f.t.Error(err)
				}
			})
		}
		writers.Wait()
		entries := slices.DeleteFunc(f.Backing.Keys(), func(key string) bool { return !strings.HasPrefix(key, "log/") })
		if len(entries) > writes/10 {
			f.t.Errorf("%d writes took %d entries", writes, len(entries))
		}
	})
}

// S3 refuses a request now and then. The entries that follow are further apart, but nothing else may wait for that.
func TestOneRefusedEntryDelaysLaterWritesOnlyByTheGapBetweenEntries(t *testing.T) {
	run(t, func(f fixture) {
		var creates atomic.Int64
		f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			time.Sleep(30 * time.Millisecond)
			if c.Op == "create" && creates.Add(1) == 1 {
				return backingtest.Throttle
			}
			return backingtest.None
		})
		var writers sync.WaitGroup
		waits := make([]time.Duration, 200)
		for i := range waits {
			time.Sleep(20 * time.Millisecond)
			writers.Go(func() {
				began := time.Now()
				if _, err := f.put(fmt.Sprint(i), object.Condition{}, storetest.Body([]byte("x"))); err != nil {
					f.t.Error(err)
				}
				waits[i] = time.Since(began)
			})
		}
		writers.Wait()
		if longest := slices.Max(waits); longest > 300*time.Millisecond {
			f.t.Errorf("a write took %v", longest)
		}
	})
}

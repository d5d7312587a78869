package store_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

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

// S3 takes 55 reads for each 35 writes. A crowd that is held to the limit for writes must fit into that for reads.
func TestConfirmationsFitTheReadsOfABucketAtItsRateLimit(t *testing.T) {
	for _, inLine := range []time.Duration{time.Second, 10 * time.Second} {
		run(t, func(f fixture) {
			const writes, perSecond = 1700, 85
			reads := rate.NewLimiter(perSecond*55/35, 40)
			var creates atomic.Int64
			f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
				time.Sleep(10 * time.Millisecond)
				switch {
				case c.Op == "put" && strings.Index(c.Key, "/") == 2:
					time.Sleep(inLine)
				case c.Op == "head":
					for !reads.Allow() { // as the leader's window would ask again
						time.Sleep(250 * time.Millisecond)
					}
				case c.Op == "create" && creates.Add(1)%5 == 0, c.Op == "get" && !reads.Allow():
					return backingtest.Throttle
				}
				return backingtest.None
			})
			var writers sync.WaitGroup
			errs := make([]error, writes)
			waits := make([]time.Duration, writes)
			for i := range writes {
				time.Sleep(time.Second / perSecond)
				writers.Go(func() {
					began := time.Now()
					_, errs[i] = f.put(fmt.Sprint(i), object.Condition{}, storetest.Body(make([]byte, 5000)))
					waits[i] = time.Since(began) - inLine
				})
			}
			writers.Wait()
			time.Sleep(time.Minute) // for requests that were given up
			f.want(cmp.Or(errs...), nil)
			slices.Sort(waits)
			if slow := waits[writes*9/10]; slow > time.Second {
				f.t.Errorf("a tenth of the writes took over %v once their segments, after %v in line, were stored", slow, inLine)
			}
		})
	}
}

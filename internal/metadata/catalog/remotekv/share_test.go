package remotekv

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadsShareTripsButNeverOneThatHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trips atomic.Int64
		s := sharer{get: func(_ context.Context, keys []string, values [][]byte) (int64, error) {
			trips.Add(1)
			left := time.Now().UnixNano()
			time.Sleep(10 * time.Millisecond)
			for i, key := range keys {
				values[i] = []byte(key)
			}
			return left, nil
		}}
		var readers sync.WaitGroup
		for i := range 1000 {
			time.Sleep(100 * time.Microsecond)
			readers.Go(func() {
				key, asked := fmt.Sprint(i), time.Now().UnixNano()
				values, left, err := s.read(t.Context(), []string{key, "head"})
				if err != nil || left < asked || string(values[0]) != key || string(values[1]) != "head" {
					t.Errorf("read %d got %q from a trip that left %d ns after it: %v", i, values, left-asked, err)
				}
			})
		}
		if readers.Wait(); trips.Load() > 30 {
			t.Errorf("1000 reads took %d trips", trips.Load())
		}
	})
}

func TestAReadDoesNotWaitOutSlowTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const takes = 200 * time.Millisecond
		var trips atomic.Int64
		s := sharer{get: func(context.Context, []string, [][]byte) (int64, error) {
			trips.Add(1)
			time.Sleep(takes)
			return 0, nil
		}}
		var readers sync.WaitGroup
		for range 1000 {
			time.Sleep(time.Millisecond)
			readers.Go(func() {
				asked := time.Now()
				if s.read(t.Context(), []string{"key"}); time.Since(asked) > takes+2*extraEvery {
					t.Errorf("a read took %v", time.Since(asked))
				}
			})
		}
		if readers.Wait(); trips.Load() > 120 {
			t.Errorf("a second's reads took %d trips", trips.Load())
		}
	})
}

package backing_test

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
)

// readBesideStalled returns how long a sound segment takes behind requests for so many objects that get no answer.
func readBesideStalled(t *testing.T, objects, requests int) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		fake := rateLimited(t, 1000)
		fake.SetHook(func(call backingtest.Call) backingtest.Fault {
			if strings.Contains(call.Key, "stalled") {
				return backingtest.Hang
			}
			return backingtest.None
		})
		bucket := asAGatewayHasIt(fake)
		ctx, giveUp := context.WithTimeout(t.Context(), 10*time.Second)
		defer giveUp()
		for i := range requests {
			go bucket.GetRange(ctx, fmt.Sprintf("00/stalled-%d/%d", i%objects, i), 0, 1)
		}
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		if err := readSegment(t.Context(), bucket); err != nil {
			t.Error(err)
		}
		took = time.Since(began)
	})
	return took
}

func TestObjectsThatStallDoNotKeepTheWindowFromOthers(t *testing.T) {
	if took := readBesideStalled(t, 40, 100*runtime.GOMAXPROCS(0)+400); took > time.Second {
		t.Errorf("a read took %v", took)
	}
}

func TestNoNumberOfObjectsThatStallKeepsTheWindowFromOthers(t *testing.T) {
	for _, requests := range []int{100*runtime.GOMAXPROCS(0) + 1000, 8000} {
		if took := readBesideStalled(t, requests/10, requests); took > 3*time.Second {
			t.Errorf("beside %d objects, a read took %v", requests/10, took)
		}
	}
}

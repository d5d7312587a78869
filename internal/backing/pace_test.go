package backing_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
)

func TestUpkeepSlowsDownUntilFiveMinutesAfterTheLastRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := backingtest.New()
		bucket := backing.NewPace(100, 10, 1).Around(fake)
		expectRate := func(want int) {
			t.Helper()
			sent := 0
			for began := time.Now(); time.Since(began) < time.Second; sent++ {
				if _, err := bucket.Get(t.Context(), "k"); !errors.Is(err, backing.ErrNotFound) {
					t.Fatal(err)
				}
			}
			if sent < want || sent > want+2 {
				t.Errorf("%d requests are sent in a second, want %d", sent, want)
			}
		}
		refuse := func(requests int) {
			fake.SetHook(func(backingtest.Call) backingtest.Fault { return backingtest.Throttle })
			defer fake.SetHook(nil)
			for range requests {
				if _, err := bucket.Get(t.Context(), "k"); !errors.Is(err, backing.ErrThrottled) {
					t.Fatal(err)
				}
			}
		}
		expectRate(100)
		refuse(10)
		expectRate(80)
		refuse(200)
		expectRate(10)
		time.Sleep(4 * time.Minute)
		expectRate(10)
		time.Sleep(time.Minute)
		expectRate(100)
	})
}

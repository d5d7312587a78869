package sleep_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/sleep"
)

func TestEveryGoesOnUntilItIsEndedInAnyWay(t *testing.T) {
	for _, way := range []string{"step", "context", "stop"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var steps atomic.Int64
			stop := sleep.Every(ctx, time.Second, func() bool { return steps.Add(1) < 3 || way != "step" })
			time.Sleep(3500 * time.Millisecond)
			switch way {
			case "context":
				cancel()
			case "stop":
				stop()
			}
			time.Sleep(time.Minute)
			if steps.Load() != 3 {
				t.Errorf("ended by its %s, it made %d steps", way, steps.Load())
			}
		})
	}
}

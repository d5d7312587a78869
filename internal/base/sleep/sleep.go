// Package sleep waits, but never past the end of a context.
package sleep

import (
	"context"
	"sync/atomic"
	"time"
)

// For returns once d has passed or ctx has ended, and reports whether ctx still lives.
func For(ctx context.Context, d time.Duration) bool {
	if d <= 0 { // a timer that is due at once can crash the race detector on a test's fake clock
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Every calls step after each period, until that returns false, ctx ends or stop is called. Stop does not wait for a step.
// Nothing runs before the first period is over, so it is cheap around calls that are mostly quicker.
func Every(ctx context.Context, period time.Duration, step func() (again bool)) (stop func()) {
	var stopped atomic.Bool
	timer := time.AfterFunc(period, func() {
		for again := ctx.Err() == nil; again && !stopped.Load(); {
			again = step() && For(ctx, period)
		}
	})
	return func() {
		timer.Stop()
		stopped.Store(true)
	}
}

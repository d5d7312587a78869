// Package sleep waits, but never past the end of a context.
package sleep

import (
	"context"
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

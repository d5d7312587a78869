// Package sleep waits, but never past the end of a context.
package sleep

import (
	"context"
	"time"
)

// For returns once d has passed or ctx has ended, and reports whether ctx still lives.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

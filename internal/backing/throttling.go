package backing

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// createThrottleMemory spans dozens of entries. It is a round number that was not measured.
const createThrottleMemory = 5 * time.Second

// Throttling is a bucket that remembers when it last refused a Create for its rate limit.
type Throttling struct {
	Bucket
	last atomic.Pointer[time.Time]
}

// WithThrottling watches for that. Put it inside WithRetry, so that each attempt counts.
func WithThrottling(b Bucket) *Throttling { return &Throttling{Bucket: b} }

// Create implements Bucket.
func (t *Throttling) Create(ctx context.Context, key string, body ...[]byte) error {
	err := t.Bucket.Create(ctx, key, body...)
	if errors.Is(err, ErrThrottled) {
		t.last.Store(new(time.Now()))
	}
	return err
}

// Lately reports whether the bucket is at its rate limit.
func (t *Throttling) Lately() bool {
	last := t.last.Load()
	return last != nil && time.Since(*last) < createThrottleMemory
}

package continuity

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
)

const (
	// roundLength is the gap that the appender leaves between entries at the rate limit.
	roundLength = 200 * time.Millisecond
	// roundsLast is how long rounds go on after the bucket has last throttled a read.
	roundsLast = time.Second
)

// rounds makes the reads of entries begin together while the bucket is at its rate limit.
//
// Commits share a read only while it is under way, so a steady stream of writes reads each entry again and again. That
// would take the limit from the looks for their segments, and from clients' reads. See
// journal/bugs/confirmations-starve-writes-at-the-rate-limit.md.
type rounds struct {
	throttled atomic.Pointer[time.Time]
}

// await returns at the start of the next round, or at once if there is no need for rounds.
func (r *rounds) await(ctx context.Context) {
	if r.needed() {
		sleep.For(ctx, time.Until(time.Now().Truncate(roundLength).Add(roundLength)))
	}
}

func (r *rounds) needed() bool {
	last := r.throttled.Load()
	return last != nil && time.Since(*last) < roundsLast
}

// Throttled reports whether the bucket has just refused a read of an entry for its rate limit.
func (c *Checker) Throttled() bool { return c.rounds.needed() }

// watched is a bucket that tells rounds of each GET that it throttles.
type watched struct {
	backing.Bucket
	rounds *rounds
}

func (w watched) Get(ctx context.Context, key string) ([]byte, error) {
	data, err := w.Bucket.Get(ctx, key)
	if errors.Is(err, backing.ErrThrottled) {
		w.rounds.throttled.Store(new(time.Now()))
	}
	return data, err
}

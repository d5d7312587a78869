package commitlog

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
)

// Entries are applied in order, so one slow request to the bucket delays every commit
// behind it. A request that is late is therefore hedged: it is sent again beside the first
// try, and the first answer counts.
//
// The constants are weighed in journal/log-hedge.md.
const (
	// The delay starts at firstHedgeDelay, and stays between the other two.
	firstHedgeDelay = 100 * time.Millisecond
	minHedgeDelay   = 10 * time.Millisecond
	maxHedgeDelay   = 250 * time.Millisecond

	// promptTries are sent at even intervals. Later ones wait twice as long each time.
	promptTries = 3

	requestLimit = 5 * time.Second
	retryPause   = 5 * time.Millisecond
)

// hedgeDelay is how long an entry's first try has to itself. It follows the bucket's speed, so
// that about one entry in twenty is sent twice, which is the hedge's price.
func hedgeDelay(entries *backing.Latencies) time.Duration {
	usual, known := entries.Usual()
	if !known {
		return firstHedgeDelay
	}
	return min(max(usual, minHedgeDelay), maxHedgeDelay)
}

// insist returns the first success of a request that is safe to repeat. It tries again
// after a failure, and beside a try that has had delay to itself.
func insist[T any](ctx context.Context, delay time.Duration, request func(context.Context) (T, error)) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	outcomes := make(chan outcome)
	var last outcome
	pause := retryPause
	for try := 1; ctx.Err() == nil; try++ {
		go func() {
			value, err := request(ctx)
			select {
			case outcomes <- outcome{value, err}:
			case <-ctx.Done():
			}
		}()
		select {
		case last = <-outcomes:
			if last.err == nil || errors.Is(last.err, backing.ErrRejected) {
				return last.value, last.err
			}
			sleep.For(ctx, pause)
			pause = min(2*pause, maxHedgeDelay)
		case <-time.After(delay):
			if try+1 >= promptTries {
				delay *= 2
			}
		case <-ctx.Done():
		}
	}
	return last.value, errors.Join(ctx.Err(), last.err)
}

// insistent is a bucket whose listings are hedged, for those on which every request waits.
type insistent struct{ backing.Bucket }

func (b insistent) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	return insist(ctx, maxHedgeDelay, func(ctx context.Context) (backing.Page, error) { return b.Bucket.List(ctx, prefix, after) })
}

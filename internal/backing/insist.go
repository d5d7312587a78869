package backing

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/base/sleep"
)

// These are weighed in journal/log-hedge.md.
const (
	// promptTries are sent at even intervals. Later ones wait twice as long each time.
	promptTries = 3

	firstInsistPause = 5 * time.Millisecond
	maxInsistPause   = 250 * time.Millisecond
)

// Insist returns the first success of a request that is safe to repeat. It tries again
// after a failure, and beside a try that has had delay to itself, until ctx ends.
func Insist[T any](ctx context.Context, delay time.Duration, request func(context.Context) (T, error)) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	var last outcome
	pause := firstInsistPause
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
			if last.err == nil || errors.Is(last.err, ErrRejected) {
				return last.value, last.err
			}
			sleep.For(ctx, pause)
			pause = min(2*pause, maxInsistPause)
		case <-time.After(delay):
			if try+1 >= promptTries {
				delay *= 2
			}
		case <-ctx.Done():
		}
	}
	return last.value, errors.Join(ctx.Err(), last.err)
}

package backing

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"mayfly/internal/base/sleep"
)

// See journal/bucket-client.md for retryPeriod. firstBackoff and maxBackoff are round numbers that were not measured.
const (
	// With the default stall limit this allows two stalled attempts, so that
	// an unreachable bucket is reported within 10 s.
	retryPeriod  = 5 * time.Second
	firstBackoff = 20 * time.Millisecond
	maxBackoff   = 500 * time.Millisecond
)

// WithRetry repeats, for a few seconds, calls that fail for a passing reason.
//
// Create is repeated only after ErrThrottled, so ErrExists never stands for
// the caller's own earlier attempt. GetRange is repeated only until its stream
// opens.
func WithRetry(b Bucket) Bucket { return retrying{b} }

type retrying struct{ Bucket }

func (r retrying) Put(ctx context.Context, key string, body ...[]byte) error {
	return retry(ctx, passing, func() error { return r.Bucket.Put(ctx, key, body...) })
}

func (r retrying) Create(ctx context.Context, key string, body ...[]byte) error {
	throttled := func(err error) bool { return errors.Is(err, ErrThrottled) }
	return retry(ctx, throttled, func() error { return r.Bucket.Create(ctx, key, body...) })
}

func (r retrying) Get(ctx context.Context, key string) (data []byte, err error) {
	err = retry(ctx, passing, func() error {
		data, err = r.Bucket.Get(ctx, key)
		return err
	})
	return data, err
}

func (r retrying) GetRange(ctx context.Context, key string, offset, length int64) (body io.ReadCloser, err error) {
	err = retry(ctx, passing, func() error {
		body, err = r.Bucket.GetRange(ctx, key, offset, length)
		return err
	})
	return body, err
}

func (r retrying) List(ctx context.Context, prefix, after string) (page Page, err error) {
	err = retry(ctx, passing, func() error {
		page, err = r.Bucket.List(ctx, prefix, after)
		return err
	})
	return page, err
}

// Delete repeats each request by itself. Starting over would spend the rate
// limit on keys that are already gone, and never reach the rest.
func (r retrying) Delete(ctx context.Context, keys ...string) error {
	for batch := range slices.Chunk(keys, MaxKeys) {
		if err := retry(ctx, passing, func() error { return r.Bucket.Delete(ctx, batch...) }); err != nil {
			return err
		}
	}
	return nil
}

func passing(err error) bool {
	return !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrRejected) && !errors.Is(err, ErrUnreachable) && !errors.Is(err, errThrottledTooLong)
}

func newPauses() *backoff.ExponentialBackOff {
	return &backoff.ExponentialBackOff{InitialInterval: firstBackoff, Multiplier: 2, MaxInterval: maxBackoff, RandomizationFactor: 0.5}
}

// retry makes at least two attempts, since the first may be a long transfer
// that broke near its end. Once an attempt's fate is unknown, so is the call's.
func retry(ctx context.Context, worthRepeating func(error) bool, attempt func() error) error {
	var unknown error
	start := time.Now()
	pauses := newPauses()
	for try := 1; ; try++ {
		err := attempt()
		if err == nil || errors.Is(err, ErrNotFound) {
			return err
		}
		if FateUnknown(err) {
			unknown = err
		}
		late := try > 1 && time.Since(start) > retryPeriod
		if worthRepeating(err) && !late && sleep.For(ctx, pauses.NextBackOff()) {
			continue
		}
		if unknown != nil {
			return unknown
		}
		return err
	}
}

package backing

// This file is the policy for sending a request to the bucket again. There are two reasons to.
//
// It has failed. It is then repeated after a pause that doubles (newPauses), unless the bucket
// objects to the request itself.
//
// It is late, by comparison with the latest of its kind (Latencies.HedgeDelay). It is then hedged:
// a second copy is sent beside it, and the first answer counts.
//
// Callers differ only in what they can afford. Object bytes are repeated for a few seconds (WithRetry), and
// hedged within a budget (WithHedging), since a bucket that is merely full must not be sent more. The small
// requests that every commit waits for get both without a limit, until their caller gives up (Insist).

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

// See journal/bucket-client.md for retryPeriod.
const (
	// With the default stall limit, retryPeriod allows two stalled attempts, so that
	// an unreachable bucket is reported within 10 s.
	retryPeriod     = 5 * time.Second
	longRetryPeriod = time.Minute
	firstBackoff    = 20 * time.Millisecond
	maxBackoff      = 500 * time.Millisecond
	// Insist sends promptTries at even intervals. Later ones wait twice as long each time. See journal/log-hedge.md.
	promptTries = 3
)

// WithRetry repeats, for a few seconds, calls that fail for a passing reason.
//
// Create is repeated only after ErrThrottled, so ErrExists never stands for
// the caller's own earlier attempt. GetRange is repeated only until its stream
// opens.
func WithRetry(b Bucket) Bucket { return retrying{b, retryPeriod, passing} }

// EachWithRetry wraps each of a bucket's servers in WithRetry by itself, so that Servers can still tell them apart.
func EachWithRetry(b Bucket) Bucket {
	var each []Bucket
	for _, server := range Servers(b) {
		each = append(each, WithRetry(server))
	}
	return Spread(each...)
}

// WithLongRetry is WithRetry for work that no client waits for, such as a backup. It outlasts a short outage.
func WithLongRetry(b Bucket) Bucket { return longRetrying{retrying{b, longRetryPeriod, mayPass}} }

// longRetrying also repeats HEADs, which nodes hedge instead.
type longRetrying struct{ retrying }

func (r longRetrying) Head(ctx context.Context, key string, required object.Encryption) (size int64, err error) {
	err = RetryLong(ctx, func() error {
		size, err = r.Bucket.Head(ctx, key, required)
		return err
	})
	return size, err
}

// RetryLong treats a request that is safe to repeat as WithLongRetry would. It returns the last
// try's error, since its callers act on a refusal, and the fate of earlier tries does not matter to them.
func RetryLong(ctx context.Context, request func() error) (last error) {
	worthRepeating := func(err error) bool { return mayPass(err) && !errors.Is(err, ErrExists) }
	_ = retry(ctx, longRetryPeriod, worthRepeating, func() error {
		last = request()
		return last
	})
	return last
}

type retrying struct {
	Bucket
	period         time.Duration
	worthRepeating func(error) bool
}

func (r retrying) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	return retry(ctx, r.period, r.worthRepeating, func() error { return r.Bucket.Put(ctx, key, required, body...) })
}

func (r retrying) Create(ctx context.Context, key string, body ...[]byte) error {
	throttled := func(err error) bool { return errors.Is(err, ErrThrottled) }
	return retry(ctx, r.period, throttled, func() error { return r.Bucket.Create(ctx, key, body...) })
}

func (r retrying) Get(ctx context.Context, key string) (data []byte, err error) {
	err = retry(ctx, r.period, r.worthRepeating, func() error {
		data, err = r.Bucket.Get(ctx, key)
		return err
	})
	return data, err
}

func (r retrying) GetRange(ctx context.Context, key string, offset, length int64) (body io.ReadCloser, err error) {
	err = retry(ctx, r.period, r.worthRepeating, func() error {
		body, err = r.Bucket.GetRange(ctx, key, offset, length)
		return err
	})
	return body, err
}

func (r retrying) List(ctx context.Context, prefix, after string) (page Page, err error) {
	err = retry(ctx, r.period, r.worthRepeating, func() error {
		page, err = r.Bucket.List(ctx, prefix, after)
		return err
	})
	return page, err
}

// Delete repeats each request by itself. Starting over would spend the rate
// limit on keys that are already gone, and never reach the rest.
func (r retrying) Delete(ctx context.Context, keys ...string) error {
	for batch := range slices.Chunk(keys, MaxKeys) {
		if err := retry(ctx, r.period, r.worthRepeating, func() error { return r.Bucket.Delete(ctx, batch...) }); err != nil {
			return err
		}
	}
	return nil
}

func mayPass(err error) bool { return !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrRejected) }

func passing(err error) bool {
	return mayPass(err) && !errors.Is(err, ErrUnreachable) && !errors.Is(err, errThrottledTooLong)
}

func newPauses() *backoff.ExponentialBackOff {
	return &backoff.ExponentialBackOff{InitialInterval: firstBackoff, Multiplier: 2, MaxInterval: maxBackoff, RandomizationFactor: 0.5}
}

// retry makes at least two attempts, since the first may be a long transfer
// that broke near its end. Once an attempt's fate is unknown, so is the call's.
func retry(ctx context.Context, period time.Duration, worthRepeating func(error) bool, attempt func() error) error {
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
		late := try > 1 && time.Since(start) > period
		if worthRepeating(err) && !late && sleep.For(ctx, pauses.NextBackOff()) {
			continue
		}
		if unknown != nil {
			return unknown
		}
		return err
	}
}

// Insist returns the first success of a request that is safe to repeat. Until ctx ends, it tries again after each
// failure, and also whenever a try has gone unanswered for delay.
func Insist[T any](ctx context.Context, delay time.Duration, request func(context.Context) (T, error)) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	var last outcome
	pauses := newPauses()
	pauses.RandomizationFactor = 0 // few insist at once, and the log's simulation must repeat itself for a seed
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
			sleep.For(ctx, pauses.NextBackOff())
		case <-time.After(delay):
			if try+1 >= promptTries {
				delay *= 2
			}
		case <-ctx.Done():
		}
	}
	return last.value, errors.Join(ctx.Err(), last.err)
}

// The fourth slowest of the last 64 requests is about their 95th percentile. See journal/bucket-hedging.md.
const (
	samples        = 64
	slowestIgnored = 3
	fewestSamples  = 8
)

// Latencies remembers how long the latest requests of one kind took, so that a late one can be
// told from the rest, and hedged. The zero value is ready for use.
type Latencies struct {
	mu    sync.Mutex
	took  [samples]time.Duration
	count int
}

// Note records how long a request took.
func (l *Latencies) Note(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.took[l.count%samples] = took
	l.count++
}

// Usual returns about the 95th percentile, and whether there have been enough requests to trust it.
func (l *Latencies) Usual() (usual time.Duration, known bool) {
	l.mu.Lock()
	latest := l.took
	count := min(l.count, samples)
	l.mu.Unlock()
	if count == 0 {
		return 0, false
	}
	slices.Sort(latest[:count])
	return latest[count-1-slowestIgnored*count/samples], count >= fewestSamples
}

// HedgeTiming says when a request of one kind is late.
type HedgeTiming struct {
	Factor      float64 // of the usual time
	Least, Most time.Duration
	Unknown     time.Duration // while there is no usual time yet
}

// HedgeDelay is how long to wait for a request before sending a second copy.
func (l *Latencies) HedgeDelay(p HedgeTiming) time.Duration {
	usual, known := l.Usual()
	if !known {
		return p.Unknown
	}
	return min(max(time.Duration(p.Factor*float64(usual)), p.Least), p.Most)
}

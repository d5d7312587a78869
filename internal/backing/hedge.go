package backing

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"mayfly/internal/object"
)

// WithHedging sends a request again when it takes longer than recent ones of its kind, and uses whichever copy answers
// first. A few of a bucket's requests are slow or hang, by chance, and a stripe needs up to ten: without hedging it
// waits for the unluckiest.
//
// For example, ranged GETs usually answer within 80 ms. One that has not answered after
// 95 ms is sent again, then after 190 ms more, then after 380 ms more, and so on, for as
// long as hedgePolicy has budget. The first answer cancels the other copies.
//
// Put is hedged too, so a key must only ever be Put with the same bytes, and a cancelled
// copy may land after Put has returned. Both hold for WithRetry already. Create is not
// hedged, since its copies would take each other for rivals. GetRange is hedged until its
// stream opens.
func WithHedging(b Bucket) Bucket {
	return hedging{
		Bucket: b, gets: newHedgePolicy(readAllowance()), ranges: newHedgePolicy(readAllowance()), puts: newHedgePolicy(writeAllowance()),
	}
}

type hedging struct {
	Bucket
	gets, ranges, puts *hedgePolicy
}

func (h hedging) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	put := func(ctx context.Context) (struct{}, error) {
		return struct{}{}, h.Bucket.Put(ctx, key, required, body...)
	}
	size := totalSize(body)
	first, hedged := hedge(ctx, h.puts, size, put, func(struct{}) {})
	first.cancel()
	if isSegment(key) && size < largeUpload {
		h.puts.endSmallSegment(time.Now(), first.took, first.err)
	}
	if hedged && first.err != nil && !FateUnknown(first.err) {
		return fmt.Errorf("%v, but a second copy of the request may have landed", first.err)
	}
	return first.err
}

func (h hedging) Get(ctx context.Context, key string) ([]byte, error) {
	get := func(ctx context.Context) ([]byte, error) { return h.Bucket.Get(ctx, key) }
	first, _ := hedge(ctx, h.gets, 0, get, func([]byte) {})
	first.cancel()
	return first.value, first.err
}

func (h hedging) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	open := func(ctx context.Context) (io.ReadCloser, error) { return h.Bucket.GetRange(ctx, key, offset, length) }
	first, _ := hedge(ctx, h.ranges, 0, open, func(body io.ReadCloser) { body.Close() })
	if first.err != nil {
		first.cancel()
		return nil, first.err
	}
	return cancellingBody{first.value, first.cancel}, nil
}

type cancellingBody struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (b cancellingBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}

// attempt is one copy of a request.
type attempt[T any] struct {
	cancel context.CancelFunc
	value  T
	err    error
	took   time.Duration
}

// hedge returns the attempt that decides a request, and whether there were others. The caller must cancel that attempt.
// The others have ended by then, and their values have been passed to discard.
//
// The first success decides, and so does any failure of the original. A hedge that fails is
// ignored. So a request never fails later than it would have without hedging.
func hedge[T any](ctx context.Context, policy *hedgePolicy, size int64, send func(context.Context) (T, error), discard func(T)) (decider *attempt[T], hedged bool) {
	var attempts []*attempt[T]
	var running sync.WaitGroup
	ended := make(chan *attempt[T])
	decided := make(chan struct{})
	start := func() {
		ctx, cancel := context.WithCancel(ctx)
		a := &attempt[T]{cancel: cancel}
		attempts = append(attempts, a)
		running.Go(func() {
			began := time.Now()
			a.value, a.err = send(ctx)
			a.took = time.Since(began)
			select {
			case ended <- a:
			case <-decided:
			}
		})
	}

	delay := policy.begin(size)
	timer := time.NewTimer(delay)
	defer timer.Stop()
	start()
	overdue := false
	for decider == nil {
		select {
		case a := <-ended:
			policy.end(time.Now(), size, a.took, a.err)
			if a.err == nil || a == attempts[0] || errors.Is(a.err, ErrNotFound) {
				decider = a
			}
		case <-timer.C:
			if !overdue {
				overdue = true
				policy.countOverdue(1)
				defer policy.countOverdue(-1)
			}
			allowed := policy.spend(time.Now(), size)
			if allowed {
				start()
			}
			delay *= 2
			timer.Reset(delay)
		}
	}

	close(decided)
	for _, a := range attempts {
		if a != decider {
			a.cancel()
		}
	}
	running.Wait()
	for _, a := range attempts {
		if a != decider && a.err == nil {
			discard(a.value)
		}
	}
	return decider, len(attempts) > 1
}

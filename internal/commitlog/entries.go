package commitlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/catalog"
	"mayfly/internal/sleep"
)

const (
	logPrefix = "log/"

	// A request that is this late is sent again beside the first, for up to requestLimit.
	hedgeAfter   = 250 * time.Millisecond
	requestLimit = 5 * time.Second
	retryPause   = 5 * time.Millisecond
)

var errTaken = errors.New("another appender has this entry's number")

func numbered(prefix string, number uint64) string { return fmt.Sprintf("%s%020d", prefix, number) }

// claim returns nil if the bucket holds data as the entry of that number. Every
// try sends the same bytes, so it does not matter which of them lands, or when.
func claim(ctx context.Context, bucket backing.Bucket, number uint64, data []byte) error {
	key := numbered(logPrefix, number)
	won, err := insist(ctx, func(ctx context.Context) (bool, error) {
		if err := bucket.Create(ctx, key, data); !errors.Is(err, backing.ErrExists) {
			return true, err
		}
		found, err := bucket.Get(ctx, key)
		return bytes.Equal(found, data), err
	})
	if err == nil && !won {
		return errTaken
	}
	return err
}

// fetch returns up to count consecutive entries, stopping at the first that is missing.
func fetch(ctx context.Context, bucket backing.Bucket, first uint64, count int) ([]catalog.Entry, error) {
	entries, errs := make([]*catalog.Entry, count), make([]error, count)
	var requests sync.WaitGroup
	for i := range count {
		requests.Go(func() { entries[i], errs[i] = fetchOne(ctx, bucket, first+uint64(i)) })
	}
	requests.Wait()
	var run []catalog.Entry
	for i, e := range entries {
		if errs[i] != nil {
			return nil, fmt.Errorf("%s: %w", numbered(logPrefix, first+uint64(i)), errs[i])
		}
		if e == nil {
			break
		}
		run = append(run, *e)
	}
	return run, nil
}

// fetchOne returns nil if there is no such entry.
func fetchOne(ctx context.Context, bucket backing.Bucket, number uint64) (*catalog.Entry, error) {
	data, err := insist(ctx, func(ctx context.Context) (*[]byte, error) {
		data, err := bucket.Get(ctx, numbered(logPrefix, number))
		if errors.Is(err, backing.ErrNotFound) {
			return nil, nil
		}
		return &data, err
	})
	if data == nil || err != nil {
		return nil, err
	}
	e, err := catalog.DecodeEntry(*data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrIncomplete, err)
	}
	return &e, nil
}

// insist returns the first success of a request that is safe to repeat. It tries
// again after a failure, and beside a try that is late, at growing intervals.
func insist[T any](ctx context.Context, request func(context.Context) (T, error)) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	outcomes := make(chan outcome)
	var last outcome
	for hedge, pause := hedgeAfter, retryPause; ctx.Err() == nil; {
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
			pause = min(2*pause, hedgeAfter)
		case <-time.After(hedge):
			hedge *= 2
		case <-ctx.Done():
		}
	}
	return last.value, errors.Join(ctx.Err(), last.err)
}

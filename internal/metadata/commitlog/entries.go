package commitlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
)

var errTaken = errors.New("another appender has this entry's number")

// createEntry returns nil if the bucket holds data as the entry of that number. Every
// try sends the same bytes, so it does not matter which of them lands, or when.
func createEntry(ctx context.Context, bucket backing.Bucket, number uint64, data []byte, latencies *backing.Latencies) error {
	began := time.Now()
	delay := hedgeDelay(latencies)
	won, err := insist(ctx, delay, func(ctx context.Context) (bool, error) { return tryCreateEntry(ctx, bucket, number, data) })
	latencies.Note(time.Since(began))
	if err == nil && !won {
		return errTaken
	}
	return err
}

// tryCreateEntry creates the entry unless it exists, and reports whether it now holds data.
func tryCreateEntry(ctx context.Context, bucket backing.Bucket, number uint64, data []byte) (won bool, err error) {
	key := numbered(logPrefix, number)
	if err := bucket.Create(ctx, key, data); !errors.Is(err, backing.ErrExists) {
		return err == nil, err
	}
	found, err := bucket.Get(ctx, key)
	return bytes.Equal(found, data), err
}

// fetch returns up to count consecutive entries, stopping at the first that is missing.
func fetch(ctx context.Context, bucket backing.Bucket, first uint64, count int) ([]catalog.Entry, error) {
	entries := make([]*catalog.Entry, count)
	errs := make([]error, count)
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
	data, err := insist(ctx, maxHedgeDelay, func(ctx context.Context) (*[]byte, error) {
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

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
)

const logPrefix = "log/"

var errTaken = errors.New("another appender has this entry's number")

func numbered(prefix string, number uint64) string { return fmt.Sprintf("%s%020d", prefix, number) }

// Path is one way to the log's entries in the bucket. Both calls are safe to repeat.
type Path interface {
	// Claim creates the entry unless it exists, and reports whether it now holds data.
	Claim(ctx context.Context, number uint64, data []byte) (won bool, err error)
	// Read returns the entry's bytes, if it exists.
	Read(ctx context.Context, number uint64) (data []byte, found bool, err error)
}

// direct is a process's own Path.
type direct struct{ bucket backing.Bucket }

func (d direct) Claim(ctx context.Context, number uint64, data []byte) (bool, error) {
	key := numbered(logPrefix, number)
	if err := d.bucket.Create(ctx, key, data); !errors.Is(err, backing.ErrExists) {
		return err == nil, err
	}
	found, err := d.bucket.Get(ctx, key)
	return bytes.Equal(found, data), err
}

func (d direct) Read(ctx context.Context, number uint64) ([]byte, bool, error) {
	data, err := d.bucket.Get(ctx, numbered(logPrefix, number))
	if errors.Is(err, backing.ErrNotFound) {
		return nil, false, nil
	}
	return data, err == nil, err
}

// paths lists the ways to the bucket that a process has, its own first.
type paths []Path

// straightTo returns the paths of a process that has only its own.
func straightTo(bucket backing.Bucket) paths { return paths{direct{bucket}} }

// claim returns nil if the bucket holds data as the entry of that number. Every
// try sends the same bytes, so it does not matter which of them lands, or when.
func (ps paths) claim(ctx context.Context, number uint64, data []byte, hedge *hedgeDelay) error {
	began, delay := time.Now(), hedge.get()
	won, err := insist(ctx, ps, delay, func(ctx context.Context, p Path) (bool, error) { return p.Claim(ctx, number, data) })
	hedge.learn(time.Since(began) > delay)
	if err == nil && !won {
		return errTaken
	}
	return err
}

// fetch returns up to count consecutive entries, stopping at the first that is missing.
func (ps paths) fetch(ctx context.Context, first uint64, count int) ([]catalog.Entry, error) {
	entries, errs := make([]*catalog.Entry, count), make([]error, count)
	var requests sync.WaitGroup
	for i := range count {
		requests.Go(func() { entries[i], errs[i] = ps.fetchOne(ctx, first+uint64(i)) })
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
func (ps paths) fetchOne(ctx context.Context, number uint64) (*catalog.Entry, error) {
	data, err := insist(ctx, ps, maxHedgeDelay, func(ctx context.Context, p Path) (*[]byte, error) {
		data, found, err := p.Read(ctx, number)
		if !found {
			return nil, err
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

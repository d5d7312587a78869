package handover

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"mayfly/internal/backing"
)

// Put implements backing.Bucket.
func (w *Watch) Put(ctx context.Context, key string, body ...[]byte) error {
	return w.write(ctx, key, func() error { return w.Bucket.Put(ctx, key, body...) })
}

// Create implements backing.Bucket.
func (w *Watch) Create(ctx context.Context, key string, body ...[]byte) error {
	return w.write(ctx, key, func() error { return w.Bucket.Create(ctx, key, body...) })
}

// Get implements backing.Bucket.
func (w *Watch) Get(ctx context.Context, key string) (data []byte, err error) {
	err = w.observe(ctx, &w.writes, func() error {
		data, err = w.Bucket.Get(ctx, key)
		return err
	})
	return data, err
}

// List implements backing.Bucket.
func (w *Watch) List(ctx context.Context, prefix, after string) (page backing.Page, err error) {
	err = w.observe(ctx, &w.writes, func() error {
		page, err = w.Bucket.List(ctx, prefix, after)
		return err
	})
	return page, err
}

func (w *Watch) write(ctx context.Context, key string, request func() error) error {
	answered := &w.writes
	if t := w.tallyOf(key); t != nil {
		answered = &t.answered
	}
	return w.count(key, func() error { return w.observe(ctx, answered, request) })
}

// tallyOf returns nil for a key in none of the folders.
func (w *Watch) tallyOf(key string) *tally {
	for i, folder := range folders() {
		if strings.HasPrefix(key, folder) {
			return &w.tallies[i]
		}
	}
	return nil
}

// observe makes a request, and raises a doubt if it fails, or is late while a count of answered writes stands still.
func (w *Watch) observe(ctx context.Context, answered *atomic.Uint64, request func() error) error {
	before := answered.Load()
	late := time.AfterFunc(lateAfter, func() {
		if answered.Load() == before {
			w.inDoubt.Store(true)
		}
	})
	defer late.Stop()
	err := request()
	if failure(err) != nil && ctx.Err() == nil {
		w.inDoubt.Store(true)
	}
	return err
}

// count makes a write, and notes whether the bucket answers it. An answer that
// would have come too late for another member's trial does not count.
func (w *Watch) count(key string, request func() error) error {
	t := cmp.Or(w.tallyOf(key), new(tally))
	t.unanswered.Add(1)
	began := time.Now()
	err := request()
	if failure(err) == nil && time.Since(began) <= othersLimit {
		w.writes.Add(1)
		t.answered.Add(1)
		t.unanswered.Store(0)
	}
	return err
}

// failure returns err unless it is an answer that the bucket would give any member.
func failure(err error) error {
	if errors.Is(err, backing.ErrExists) || errors.Is(err, backing.ErrNotFound) || errors.Is(err, backing.ErrThrottled) {
		return nil
	}
	return err
}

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

// observe makes a request, and raises a doubt if it is rejected. So does one that fails or is late,
// unless the count of answered writes moves soon: a repeat that succeeds is as good as a trial.
func (w *Watch) observe(ctx context.Context, answered *atomic.Uint64, request func() error) error {
	before := answered.Load()
	late := time.AfterFunc(lateAfter, func() {
		if answered.Load() == before {
			w.inDoubt.Store(true)
		}
	})
	err := request()
	failed := failure(err) != nil && ctx.Err() == nil
	if !failed {
		late.Stop()
	}
	if failed && errors.Is(err, backing.ErrRejected) {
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

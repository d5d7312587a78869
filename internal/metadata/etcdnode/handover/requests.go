package handover

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/backing"
)

// Put implements backing.Bucket.
func (w *Watch) Put(ctx context.Context, key string, body ...[]byte) error {
	return w.write(ctx, func() error { return w.Bucket.Put(ctx, key, body...) })
}

// Create implements backing.Bucket.
func (w *Watch) Create(ctx context.Context, key string, body ...[]byte) error {
	return w.write(ctx, func() error { return w.Bucket.Create(ctx, key, body...) })
}

// Get implements backing.Bucket.
func (w *Watch) Get(ctx context.Context, key string) (data []byte, err error) {
	err = w.observe(ctx, func() error {
		data, err = w.Bucket.Get(ctx, key)
		return err
	})
	return data, err
}

// List implements backing.Bucket.
func (w *Watch) List(ctx context.Context, prefix, after string) (page backing.Page, err error) {
	err = w.observe(ctx, func() error {
		page, err = w.Bucket.List(ctx, prefix, after)
		return err
	})
	return page, err
}

func (w *Watch) write(ctx context.Context, request func() error) error {
	err := w.observe(ctx, request)
	w.countWrite(err)
	return err
}

// observe makes a request, and raises a doubt if it is late or fails.
func (w *Watch) observe(ctx context.Context, request func() error) error {
	writes := w.writes.Load()
	late := time.AfterFunc(lateAfter, func() {
		if w.writes.Load() == writes {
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

// countWrite counts a write that ended in err, if that is an answer.
func (w *Watch) countWrite(err error) {
	if failure(err) == nil {
		w.writes.Add(1)
	}
}

// failure returns err unless it is an answer that the bucket would give any member.
func failure(err error) error {
	if errors.Is(err, backing.ErrExists) || errors.Is(err, backing.ErrNotFound) || errors.Is(err, backing.ErrThrottled) {
		return nil
	}
	return err
}

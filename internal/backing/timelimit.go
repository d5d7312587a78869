package backing

import (
	"context"
	"time"

	"mayfly/internal/object"
)

// WithTimeLimit bounds each request but for GetRange, whose stream outlasts the call. It is for steps of several small
// requests. A limit on their sum would keep such a step from ever ending at a bucket that is only slow.
func WithTimeLimit(b Bucket, limit time.Duration) Bucket { return timeLimited{b, limit} }

type timeLimited struct {
	Bucket
	limit time.Duration
}

func (b timeLimited) List(ctx context.Context, prefix, after string) (Page, error) {
	ctx, cancel := context.WithTimeout(ctx, b.limit)
	defer cancel()
	return b.Bucket.List(ctx, prefix, after)
}

func (b timeLimited) Get(ctx context.Context, key string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, b.limit)
	defer cancel()
	return b.Bucket.Get(ctx, key)
}

func (b timeLimited) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	ctx, cancel := context.WithTimeout(ctx, b.limit)
	defer cancel()
	return b.Bucket.Put(ctx, key, required, body...)
}

func (b timeLimited) Create(ctx context.Context, key string, body ...[]byte) error {
	ctx, cancel := context.WithTimeout(ctx, b.limit)
	defer cancel()
	return b.Bucket.Create(ctx, key, body...)
}

func (b timeLimited) Delete(ctx context.Context, keys ...string) error {
	ctx, cancel := context.WithTimeout(ctx, b.limit)
	defer cancel()
	return b.Bucket.Delete(ctx, keys...)
}

func (b timeLimited) Head(ctx context.Context, key string, required object.Encryption) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, b.limit)
	defer cancel()
	return b.Bucket.Head(ctx, key, required)
}

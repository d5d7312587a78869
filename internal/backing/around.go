package backing

import (
	"context"
	"io"

	"mayfly/internal/object"
)

// Around returns a bucket that makes each request by a call of do. For GetRange, the request ends when its stream opens.
func Around(b Bucket, do func(ctx context.Context, request func() error) error) Bucket {
	return around{b, do}
}

type around struct {
	Bucket
	do func(ctx context.Context, request func() error) error
}

func (a around) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	return a.do(ctx, func() error { return a.Bucket.Put(ctx, key, required, body...) })
}

func (a around) Create(ctx context.Context, key string, body ...[]byte) error {
	return a.do(ctx, func() error { return a.Bucket.Create(ctx, key, body...) })
}

func (a around) Delete(ctx context.Context, keys ...string) error {
	return a.do(ctx, func() error { return a.Bucket.Delete(ctx, keys...) })
}

func (a around) Get(ctx context.Context, key string) ([]byte, error) {
	return answerOf(ctx, a, func() ([]byte, error) { return a.Bucket.Get(ctx, key) })
}

func (a around) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	return answerOf(ctx, a, func() (io.ReadCloser, error) { return a.Bucket.GetRange(ctx, key, offset, length) })
}

func (a around) Head(ctx context.Context, key string, required object.Encryption) (int64, error) {
	return answerOf(ctx, a, func() (int64, error) { return a.Bucket.Head(ctx, key, required) })
}

func (a around) List(ctx context.Context, prefix, after string) (Page, error) {
	return answerOf(ctx, a, func() (Page, error) { return a.Bucket.List(ctx, prefix, after) })
}

func answerOf[T any](ctx context.Context, a around, request func() (T, error)) (answer T, err error) {
	err = a.do(ctx, func() (err error) {
		answer, err = request()
		return err
	})
	return answer, err
}

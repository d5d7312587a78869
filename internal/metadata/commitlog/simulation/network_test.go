package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
)

// The things that a process talks to, each through call. The catalog's members are in members_test.go.

type remoteBucket struct {
	backing.Bucket
	from *process
}

func viaBucket[T any](ctx context.Context, b remoteBucket, verb, key string, perform func(context.Context) (T, error)) (T, error) {
	if !strings.HasPrefix(key, "log/") && !strings.HasPrefix(key, "log-copies/") { // the other keys are random, and must not steer the dice
		key = ""
	}
	return call(ctx, b.from, "bucket "+verb+" "+key, 30*time.Millisecond, 80*time.Millisecond, func() (T, error) {
		return perform(context.Background())
	})
}

func (b remoteBucket) do(ctx context.Context, verb, key string, perform func(context.Context) error) error {
	_, err := viaBucket(ctx, b, verb, key, func(ctx context.Context) (any, error) { return nil, perform(ctx) })
	return err
}

func (b remoteBucket) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	return b.do(ctx, "put", key, func(ctx context.Context) error {
		return b.from.bucketFor(b.Bucket, key).Put(ctx, key, required, body...)
	})
}

func (b remoteBucket) Create(ctx context.Context, key string, body ...[]byte) error {
	return b.do(ctx, "create", key, func(ctx context.Context) error { return b.from.bucketFor(b.Bucket, key).Create(ctx, key, body...) })
}

func (b remoteBucket) Delete(ctx context.Context, keys ...string) error {
	return b.do(ctx, "delete", keys[0], func(ctx context.Context) error { return b.from.bucketFor(b.Bucket, keys[0]).Delete(ctx, keys...) })
}

func (b remoteBucket) Get(ctx context.Context, key string) ([]byte, error) {
	return viaBucket(ctx, b, "get", key, func(ctx context.Context) ([]byte, error) { return b.from.bucketFor(b.Bucket, key).Get(ctx, key) })
}

// Head insists, as a guarded bucket's does.
func (b remoteBucket) Head(ctx context.Context, key string, required object.Encryption) (int64, error) {
	const missing = -1
	size, err := backing.Insist(ctx, 250*time.Millisecond, func(ctx context.Context) (int64, error) {
		size, err := viaBucket(ctx, b, "head", key, func(ctx context.Context) (int64, error) {
			return b.from.bucketFor(b.Bucket, key).Head(ctx, key, required)
		})
		if errors.Is(err, backing.ErrNotFound) {
			return missing, nil
		}
		return size, err
	})
	if size == missing {
		return 0, backing.ErrNotFound
	}
	return size, err
}

func (b remoteBucket) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	return viaBucket(ctx, b, "list", prefix, func(ctx context.Context) (backing.Page, error) {
		return b.from.bucketFor(b.Bucket, prefix).List(ctx, prefix, after)
	})
}

// remoteKV reaches one epoch's KV, or if that is nil, whichever is current when a request arrives.
type remoteKV struct {
	from *process
	only *memkv.KV
}

func (r remoteKV) kv() *memkv.KV {
	if r.only != nil {
		return r.only
	}
	kv, _ := r.from.world.catalogNow()
	return kv
}

func (r remoteKV) Get(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	type reply struct {
		values   [][]byte
		revision int64
	}
	got, err := call(ctx, r.from, fmt.Sprint("catalog get ", len(keys)), time.Millisecond/2, 2*time.Millisecond, func() (got reply, err error) {
		got.values, got.revision, err = r.kv().Get(ctx, keys...)
		return got, err
	})
	return got.values, got.revision, err
}

// Peek is no call, since a member reads its own tables. They may be those of a catalog that is being rebuilt.
func (r remoteKV) Peek(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	if !r.from.awake() {
		return nil, 0, errLost
	}
	return r.kv().Peek(ctx, keys...)
}

func (r remoteKV) Scan(ctx context.Context, q catalog.Query) ([]catalog.Pair, bool, error) {
	type reply struct {
		pairs []catalog.Pair
		more  bool
	}
	got, err := call(ctx, r.from, "catalog scan", time.Millisecond, 5*time.Millisecond, func() (got reply, err error) {
		got.pairs, got.more, err = r.kv().Scan(ctx, q)
		return got, err
	})
	return got.pairs, got.more, err
}

func (r remoteKV) Write(ctx context.Context, b catalog.Batch) error {
	_, err := call(ctx, r.from, "catalog write", 2*time.Millisecond, 8*time.Millisecond, func() (any, error) {
		return nil, r.kv().Write(ctx, b)
	})
	return err
}

func (r remoteKV) Usage(ctx context.Context) (int64, int64, error) { return r.kv().Usage(ctx) }

// callOn is a call on another of our own processes.
func callOn[T any](ctx context.Context, from, to *process, verb string, perform func() (T, error)) (T, error) {
	return call(ctx, from, verb+" "+to.name, time.Millisecond/5, time.Millisecond, func() (value T, err error) {
		if from.host != nil {
			time.Sleep(max(from.rejoins.left(), to.rejoins.left()))
		}
		if !to.awake() {
			return value, errLost
		}
		value, err = perform()
		if !to.awake() {
			return value, errLost
		}
		return value, err
	})
}

package simulation

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/catalog"
	"mayfly/internal/catalog/memkv"
)

// The three things that a process talks to, each through call.

type remoteBucket struct {
	backing.Bucket
	from *process
}

func viaBucket[T any](ctx context.Context, b remoteBucket, verb, key string, perform func(context.Context) (T, error)) (T, error) {
	if !strings.HasPrefix(key, "log/") { // the other keys are random, and must not steer the dice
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

func (b remoteBucket) Put(ctx context.Context, key string, body ...[]byte) error {
	return b.do(ctx, "put", key, func(ctx context.Context) error { return b.Bucket.Put(ctx, key, body...) })
}

func (b remoteBucket) Create(ctx context.Context, key string, body ...[]byte) error {
	return b.do(ctx, "create", key, func(ctx context.Context) error { return b.Bucket.Create(ctx, key, body...) })
}

func (b remoteBucket) Delete(ctx context.Context, keys ...string) error {
	return b.do(ctx, "delete", keys[0], func(ctx context.Context) error { return b.Bucket.Delete(ctx, keys...) })
}

func (b remoteBucket) Get(ctx context.Context, key string) ([]byte, error) {
	return viaBucket(ctx, b, "get", key, func(ctx context.Context) ([]byte, error) { return b.Bucket.Get(ctx, key) })
}

func (b remoteBucket) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	return viaBucket(ctx, b, "list", prefix, func(ctx context.Context) (backing.Page, error) { return b.Bucket.List(ctx, prefix, after) })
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

// peers never learns that a gateway is dead or paused, as a roster would.
type peers struct {
	from *process
	rank int
}

func (p peers) Ahead() (ahead []string) {
	for i := range p.rank {
		ahead = append(ahead, strconv.Itoa(i))
	}
	if p.rank == gateways-1 {
		for i := range p.from.world.strangers.Load() {
			ahead = append(ahead, fmt.Sprint("stranger-", i))
		}
	}
	return ahead
}

func (p peers) Forward(ctx context.Context, peer string, commands []catalog.Command) ([]catalog.Result, error) {
	i, _ := strconv.Atoi(peer)
	return call(ctx, p.from, "forward "+peer, time.Millisecond/5, time.Millisecond, func() ([]catalog.Result, error) {
		to := p.from.world.gateway(i)
		if !to.awake() {
			return nil, errLost
		}
		results, err := to.log.Append(to.ctx, commands)
		if !to.awake() {
			return nil, errLost
		}
		return results, err
	})
}

package directory

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/fleet/ownership"
)

// retryEvery paces a call that waits for an owner, or for instances.
const retryEvery = 5 * time.Millisecond

var (
	errNoOwner     = errors.New("the shard has no owner yet")
	errNoSuchShard = errors.New("no such shard: gateways must agree on --max-instances")
)

// route is one kind of call to a shard, wherever it runs.
type route[Request, Reply any] struct {
	k      *Keeper
	method rpc.Method[question[Request], answer[Reply]]
	serve  func(s *shard, ctx context.Context, r Request) (Reply, error)
	// silenceLimit is how long the call waits for an owner that shows no sign of life,
	// or for a shard to get one.
	silenceLimit time.Duration
}

type question[Request any] struct {
	Shard   int
	Request Request
}

type answer[Reply any] struct {
	Reply Reply
	// Moved is set by a gateway that does not run the shard: the latest claim it knows.
	Moved *ownership.Claim
}

func newRoute[Request, Reply any](k *Keeper, name string, silenceLimit time.Duration, serve func(*shard, context.Context, Request) (Reply, error)) route[Request, Reply] {
	r := route[Request, Reply]{k, rpc.Method[question[Request], answer[Reply]](name), serve, silenceLimit}
	r.method.Handle(k.cfg.Server, r.local)
	return r
}

func (r route[Request, Reply]) local(ctx context.Context, q *question[Request]) (*answer[Reply], error) {
	if q.Shard < 0 || q.Shard >= len(r.k.shards) {
		return nil, errNoSuchShard
	}
	s, claim := r.k.find(q.Shard)
	if s == nil {
		return &answer[Reply]{Moved: &claim}, nil
	}
	reply, err := r.serve(s, ctx, q.Request)
	return &answer[Reply]{Reply: reply}, err
}

// call follows the shard to its owner.
func (r route[Request, Reply]) call(ctx context.Context, shard int, request Request) (reply Reply, err error) {
	q := &question[Request]{shard, request}
	for deadline := time.Now().Add(r.silenceLimit); ; {
		var a *answer[Reply]
		if _, claim := r.k.find(shard); claim.Owner == r.k.name || claim.Owner == "" {
			a, err = r.local(ctx, q)
		} else {
			err = r.k.detector.guard(ctx, claim.Address, r.silenceLimit, func(ctx context.Context) (err error) {
				a, err = r.method.Call(ctx, r.k.cfg.Client, claim.Address, q)
				return err
			})
		}
		switch {
		case err != nil:
			return reply, err
		case a.Moved == nil:
			return a.Reply, nil
		case r.k.learn(shard, *a.Moved):
		case time.Now().After(deadline) || !sleep.For(ctx, retryEvery):
			return reply, errNoOwner
		}
	}
}

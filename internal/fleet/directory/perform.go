package directory

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/object"
)

// See journal/runs/scaling-out.md for presignFor.
const (
	// callTimeout and rebuildTimeout are backstops: the hub gives up sooner.
	callTimeout    = 10 * time.Second
	rebuildTimeout = 15 * time.Second
	// presignFor outlasts the 15 minutes by which S3 lets a signer's clock be behind.
	presignFor = 20 * time.Minute
)

// perform does one action of a pool.
func (k *Keeper) perform(ctx context.Context, a pool.Action) (r pool.Result) {
	timeout := callTimeout
	if a.Kind == pool.Fill || a.Kind == pool.Restore {
		timeout = rebuildTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	hub := k.cfg.Hub
	in := a.Instance
	var err error
	switch a.Kind {
	case pool.Adopt:
		in, r.Capacity, err = hub.Adopt(ctx, in.Slot, in.Generation)
		if err == nil {
			r.Boot = in.Boot
			r.Inventory, err = hub.Inventory(ctx, in)
		} else {
			r.Later = in.Generation
		}
	case pool.Probe:
		err = hub.Drop(ctx, in, a.Drop)
		r.Duplicated = hub.Duplicated(in)
	case pool.Audit:
		r.Inventory, err = hub.Inventory(ctx, in)
		r.Duplicated = hub.Duplicated(in)
	case pool.Dismiss:
		err = hub.Dismiss(ctx, in.Slot, in.Generation)
	case pool.Fill:
		err = k.fill(ctx, a)
	case pool.Restore:
		err = k.restore(ctx, a)
		if errors.Is(err, object.ErrChanged) { // its bytes have left their linked bucket, so it can never be whole again
			_ = k.Evict(ctx, a.Chunk.Stripe) // the next failure tries again
		}
	}
	r.Outcome = outcome(err)
	if err != nil {
		k.cfg.Logger.Debug("pool action failed", "action", a.Kind, "instance", a.Instance, "error", err)
	}
	return r
}

func (k *Keeper) fill(ctx context.Context, a pool.Action) error {
	order := wire.Fill{Chunk: a.Chunk, Drop: a.Drop}
	for _, segment := range a.Chunk.Stripe.Segments() {
		url, err := k.cfg.Bucket.Presign(ctx, segment.Key, presignFor)
		if err != nil {
			return err
		}
		order.URLs = append(order.URLs, url)
	}
	return k.cfg.Hub.Fill(ctx, a.Instance, order)
}

func (k *Keeper) restore(ctx context.Context, a pool.Action) error {
	select {
	case k.restores <- struct{}{}:
		defer func() { <-k.restores }()
		return k.restorer.Restore(ctx, a.Chunk.Stripe)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func outcome(err error) pool.Outcome {
	switch {
	case err == nil:
		return pool.OK
	case errors.Is(err, link.ErrGone):
		return pool.Gone
	case errors.Is(err, link.ErrSilent):
		return pool.Silent
	case errors.Is(err, link.ErrSuperseded):
		return pool.Superseded
	case errors.Is(err, link.ErrPlatform):
		return pool.PlatformDown
	case errors.Is(err, link.ErrRateLimited):
		return pool.RateLimited
	case errors.Is(err, link.ErrThrottled), errors.Is(err, backing.ErrThrottled):
		return pool.Throttled
	}
	// This includes link.ErrInactive, which is about one function. The pool goes on to other
	// slots, and so starts the return of all that it needs at once.
	return pool.Failed
}

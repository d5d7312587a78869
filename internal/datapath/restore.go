package datapath

import (
	"context"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

const (
	// maxRestoring bytes are put back into memory at once. Up to maxRefills
	// more stripes wait their turn, holding no bytes.
	maxRestoring  = 128 << 20
	maxRefills    = 4096
	refillTimeout = time.Minute
	// putTimeout bounds the copy of a stripe into instances, cold starts included.
	putTimeout = 4 * time.Second
	// maxSlowRestores may run while the bucket is overloaded. They slow its readers now, but spare it reads later.
	maxSlowRestores = 2
)

// Restore reads a stripe, from memory if it can and else from the bucket, and
// puts back whatever columns the directory finds missing.
func (t *Tier) Restore(ctx context.Context, s stripe.Stripe) error {
	putBack := func(data grid) error {
		t.restored.Add(1)
		ctx, cancel := context.WithTimeout(ctx, putTimeout)
		defer cancel()
		return t.distribute(ctx, s, data, fleet.Restored, batch{start: time.Now(), slack: upkeepSlack})
	}
	err := t.withStripe(ctx, s, false, putBack)
	if err != errHeldUp {
		return err
	}
	if err := t.slowRestores.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.slowRestores.Release(1)
	for err == errHeldUp && ctx.Err() == nil { // it may have joined a fetch that had no turn
		err = t.withStripe(ctx, s, true, putBack)
	}
	return err
}

// withStripe fetches a whole stripe for no client, and lends it to use. Unless inTurn is set, it fails with errHeldUp
// if it needs an overloaded bucket.
func (t *Tier) withStripe(ctx context.Context, s stripe.Stripe, inTurn bool, use func(grid) error) error {
	if err := t.restoring.Acquire(ctx, int64(s.Size)); err != nil {
		return err
	}
	defer t.restoring.Release(int64(s.Size))
	pieces, err := t.acquire(ctx, cut(s.Whole(), pieceRows), demand{wait: true, peek: true, inTurn: inTurn, due: time.Now().Add(upkeepSlack)})
	if err != nil {
		return err
	}
	defer t.pieces.release(pieces...)
	for _, p := range pieces {
		if inTurn {
			err = p.await(ctx)
		} else {
			err = t.awaitUnlessHeldUp(ctx, p)
		}
		if err != nil {
			return err
		}
	}
	return use(gridOf(pieces))
}

// refill restores a stripe that a reader missed. If it starts at once it shares
// that reader's fetch, and the bucket is read only once.
func (t *Tier) refill(s stripe.Stripe) {
	granted := t.refills.TryAcquire(1)
	if !granted {
		return // the directory will ask again
	}
	go func() {
		defer t.refills.Release(1)
		ctx, cancel := context.WithTimeout(context.Background(), refillTimeout)
		defer cancel()
		if settled := t.placeTail(ctx, s); settled {
			return
		}
		if err := t.Restore(ctx, s); err != nil {
			t.cfg.Logger.Debug("refill failed", "stripe", s.ID, "error", err)
		}
	}()
}

package placing

import (
	"context"
	"time"

	"mayfly/internal/datapath/reading"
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
	// upkeepSlack is the slack of bytes that no client is waiting for yet.
	upkeepSlack = 800 * time.Millisecond
)

// Restore reads a stripe, from memory if it can and else from the bucket, and
// puts back whatever columns the directory finds missing.
func (p *Placer) Restore(ctx context.Context, s stripe.Stripe) error {
	putBack := func(data stripe.Grid) error {
		p.restored.Add(1)
		ctx, cancel := context.WithTimeout(ctx, putTimeout)
		defer cancel()
		return p.distribute(ctx, s, data, fleet.Restored, batch{start: time.Now(), slack: upkeepSlack})
	}
	err := p.withStripe(ctx, s, false, putBack)
	if err != reading.ErrHeldUp {
		return err
	}
	if err := p.slowRestores.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.slowRestores.Release(1)
	for err == reading.ErrHeldUp && ctx.Err() == nil { // it may have joined a fetch that had no turn
		err = p.withStripe(ctx, s, true, putBack)
	}
	return err
}

// withStripe fetches a whole stripe for no client, and lends it to use. Unless inTurn is set, it fails with reading.ErrHeldUp
// if it needs an overloaded bucket.
func (p *Placer) withStripe(ctx context.Context, s stripe.Stripe, inTurn bool, use func(stripe.Grid) error) error {
	if err := p.restoring.Acquire(ctx, int64(s.Size)); err != nil {
		return err
	}
	defer p.restoring.Release(int64(s.Size))
	whole, err := p.table.Fetch(ctx, s, reading.Need{Slack: upkeepSlack, Wait: true, InTurn: inTurn})
	if err != nil {
		return err
	}
	defer whole.Release()
	return use(whole.Grid())
}

// Refill restores a stripe that a reader missed. If it starts at once it shares
// that reader's fetch, and the bucket is read only once.
func (p *Placer) Refill(s stripe.Stripe) {
	if !fleet.MayBeOfSmallFile(s) && p.IsStrained() {
		return // recovery loads it afterwards
	}
	granted := p.refills.TryAcquire(1)
	if !granted {
		return // the directory will ask again
	}
	go func() {
		defer p.refills.Release(1)
		ctx, cancel := context.WithTimeout(context.Background(), refillTimeout)
		defer cancel()
		if settled := p.placeTail(ctx, s); settled {
			return
		}
		if err := p.Restore(ctx, s); err != nil {
			p.cfg.Logger.Debug("refill failed", "stripe", s.ID, "error", err)
		}
	}()
}

// Backlogged reports whether this gateway's uploads are queueing at the bucket, so that a restore would take from writers.
func (p *Placer) Backlogged() bool { return p.cfg.Backlogged() }

// IsStrained reports whether the gateway has been overloaded for longer than a burst, so that a restore would take from clients.
func (p *Placer) IsStrained() bool { return p.cfg.Shedder.IsStrained() }

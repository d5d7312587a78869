package datapath

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"mayfly/internal/base/turns"
	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

// These are round numbers that were not measured.
const (
	// maxRestoring bytes are put back into memory at once. Up to maxRefills
	// more stripes wait their turn, holding no bytes.
	maxRestoring  = 128 << 20
	maxRefills    = 4096
	refillTimeout = time.Minute
	// maxSlowRestores go on while the bucket is behind. They take from its readers now, and spare it later.
	maxSlowRestores = 2
)

// linkOverloaded reports whether copies into memory should be left out for now. They are more than
// half of what a write sends, and nobody needs them: a stripe that misses memory is read from the
// bucket, and put back then. A link of 25 Gbit/s is overloaded only when 3 GB wait for it.
// See journal/four-failed-runs.md.
func (t *Tier) linkOverloaded() bool {
	const longestBacklog = time.Second
	return t.outbound.Backlog() > longestBacklog
}

// distribute puts the columns of a stripe that the directory asks for on
// instances, computing parity from the data chunks. It calls enough once as many
// columns have landed as a read needs.
func (t *Tier) distribute(ctx context.Context, s stripe.Stripe, data grid, why fleet.Reason, enough func()) error {
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	targets, err := t.cfg.Directory.Place(ctx, s, why)
	if err != nil || len(targets) == 0 {
		return err
	}
	k := int(s.Data)
	width := int(s.Data)
	for _, target := range targets {
		width = max(width, min(int(target.Column)+1, k+stripe.MaxParity))
	}
	var parity, all grid
	for i, span := range cut(s.Whole(), pieceRows) {
		parity = append(parity, t.newColumns(span, width-k))
		all = append(all, slices.Concat(data[i], parity[i]))
		t.coresFor(s).Do(turns.Coding, span.Size(), func() { t.coder.Encode(k, all[i]) })
	}
	defer t.free(parity)
	due := time.Now().Add(writeSlack(int64(s.Size)))

	var (
		wg             sync.WaitGroup
		mu             sync.Mutex
		stored, failed []fleet.Holder
		errs           []error
	)
	for _, target := range targets {
		wg.Go(func() {
			t.outbound.Wait(ctx, due, int64(s.ChunkSize()))
			err := t.put(ctx, s, target, all)
			t.report(s, target.Holder, err)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failed = append(failed, target.Holder)
				errs = append(errs, err)
				return
			}
			stored = append(stored, target.Holder)
			if len(stored) == k {
				enough()
			}
		})
	}
	wg.Wait()
	t.cfg.Directory.Placed(s, stored, failed)
	return errors.Join(errs...)
}

func (t *Tier) put(ctx context.Context, s stripe.Stripe, target fleet.Target, all grid) error {
	column := int(target.Column)
	if column >= len(all[0]) {
		return errors.New("the directory asked for a column that cannot exist")
	}
	session, err := t.cfg.Hub.WakeUnhurried(ctx, target.Instance)
	if err != nil {
		return err
	}
	defer session.Close()
	return session.Put(ctx, stripe.Chunk{Stripe: s, Column: target.Column}, all.columns(column, column+1), target.Drop)
}

// Restore reads a stripe, from memory if it can and else from the bucket, and
// puts back whatever columns the directory finds missing.
func (t *Tier) Restore(ctx context.Context, s stripe.Stripe) error {
	err := t.restore(ctx, s, false)
	if err != errHeldUp {
		return err
	}
	if err := t.slowRestores.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.slowRestores.Release(1)
	for err == errHeldUp && ctx.Err() == nil { // it may have joined a fetch that had no turn
		err = t.restore(ctx, s, true)
	}
	return err
}

// restore is one try. Without a turn, it gives up if the bucket holds it up.
func (t *Tier) restore(ctx context.Context, s stripe.Stripe, inTurn bool) error {
	if err := t.restoring.Acquire(ctx, int64(s.Size)); err != nil {
		return err
	}
	defer t.restoring.Release(int64(s.Size))
	pieces, err := t.acquire(ctx, cut(s.Whole(), pieceRows), demand{wait: true, peek: true, inTurn: inTurn, due: time.Now().Add(upkeepSlack)})
	if err != nil {
		return err
	}
	defer t.pieces.release(pieces...)
	var data grid
	for _, p := range pieces {
		if inTurn {
			err = p.await(ctx)
		} else {
			err = t.awaitUnlessHeldUp(ctx, p)
		}
		if err != nil {
			return err
		}
		data = append(data, p.columns)
	}
	t.restored.Add(1)
	return t.distribute(ctx, s, data, fleet.Restored, func() {})
}

// refill restores a stripe that a reader missed. If it starts at once it shares
// that reader's fetch, and the bucket is read only once.
func (t *Tier) refill(s stripe.Stripe) {
	if t.linkOverloaded() {
		return // the directory will ask again
	}
	granted := t.refills.TryAcquire(1)
	if !granted {
		return // the directory will ask again
	}
	go func() {
		defer t.refills.Release(1)
		ctx, cancel := context.WithTimeout(context.Background(), refillTimeout)
		defer cancel()
		if err := t.Restore(ctx, s); err != nil {
			t.cfg.Logger.Debug("refill failed", "stripe", s.ID, "error", err)
		}
	}()
}

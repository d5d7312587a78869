package placing

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/sleep"
	"mayfly/internal/base/turns"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// batch is stripes that leave for instances together.
type batch struct {
	start  time.Time
	spread time.Duration
	slack  time.Duration // how long each chunk lets other bytes pass at the link; see reading/due.go
}

// spreadOf returns how long a batch takes to leave. That is as long as it took to gather, so that its chunks
// need no more of the link than the writes did.
func spreadOf(gathered time.Duration, hurry bool) time.Duration {
	spread := min(gathered, BatchAge)
	if hurry {
		return spread / 4
	}
	return spread
}

// turnOf returns when an instance gets its chunks of the batch. They all leave at that moment, and so share
// one invocation. Instances take turns because a read's requests wait behind those chunks on the socket:
// parity hides one or two such holders, but not most of a stripe's.
func (b batch) turnOf(slot wire.Slot) time.Time {
	_, share := math.Modf(float64(slot) * math.Phi) // any set of slots is spread about evenly
	return b.start.Add(time.Duration(share * float64(b.spread)))
}

// distribute puts the columns of a stripe that the directory asks for on
// instances, computing parity from the data chunks.
func (p *Placer) distribute(ctx context.Context, s stripe.Stripe, data stripe.Grid, why fleet.Reason, b batch) error {
	targets, err := p.cfg.Directory.Place(ctx, s, why)
	if err != nil || len(targets) == 0 {
		return err
	}
	k := int(s.Data)
	width := int(s.Data)
	for _, target := range targets {
		width = max(width, min(int(target.Column)+1, k+stripe.MaxParity))
	}
	var parity, all stripe.Grid
	defer func() { p.shared.Free(parity) }()
	encode := sync.OnceFunc(func() { // not before it is needed, or a batch would take all the cores as it starts
		for i, span := range s.Whole().Cut(stripe.PieceRows) {
			parity = append(parity, p.shared.NewColumns(span, width-k))
			all = append(all, slices.Concat(data[i], parity[i]))
			p.shared.CoresFor(s).DoFor(fair.UserOf(ctx), turns.Coding, span.Size(), func() { p.coder.Encode(k, all[i]) })
		}
	})
	put := func(target fleet.Target) error {
		column, from := int(target.Column), data
		if column >= width {
			return errors.New("the directory asked for a column that cannot exist")
		}
		sleep.For(ctx, time.Until(b.turnOf(target.Instance.Slot)))
		if column >= k {
			encode()
			from = all
		}
		return p.put(ctx, s, target, from.Columns(column, column+1), b.slack)
	}

	var (
		wg             sync.WaitGroup
		mu             sync.Mutex
		stored, failed []fleet.Holder
		errs           []error
	)
	for _, target := range targets {
		wg.Go(func() {
			err := put(target)
			p.table.Report(s, target.Holder, err)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failed = append(failed, target.Holder)
				errs = append(errs, err)
				return
			}
			stored = append(stored, target.Holder)
		})
	}
	wg.Wait()
	p.cfg.Directory.Placed(s, stored, failed)
	return errors.Join(errs...)
}

func (p *Placer) put(ctx context.Context, s stripe.Stripe, target fleet.Target, chunk [][]byte, slack time.Duration) error {
	due := time.Now().Add(slack)
	defer p.cfg.Hub.Window.EnterToPut(ctx, int64(s.ChunkSize()))()
	p.shared.Cores.Yield(ctx, due)
	p.shared.Outbound.Wait(ctx, due, int64(s.ChunkSize()))
	if err := ctx.Err(); err != nil {
		return err
	}
	session, err := p.cfg.Hub.WakeUnhurried(ctx, target.Instance)
	if err != nil {
		return err
	}
	defer session.Close()
	// Take an empty turn at the cores. If they are full, the chunk then waits here, and not on the socket, where reads'
	// requests would queue behind it.
	p.shared.CoresFor(s).DoFor(fair.UserOf(ctx), turns.Coding, s.ChunkSize(), func() {})
	return session.Put(ctx, stripe.Chunk{Stripe: s, Column: target.Column}, chunk, target.Drop)
}

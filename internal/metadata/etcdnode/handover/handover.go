// Package handover keeps the catalog's leadership with a member that can use the bucket.
//
// The leader appends to the log, writes its marks and rebuilds the catalog, and raft does not
// notice when it has lost only the bucket. So a member sends all its requests through a Watch.
// One that fails or is late raises a doubt, and a leader in doubt settles it in three steps:
//
//  1. It asks the other voters to try the bucket. If none can use it, the outage is
//     everybody's. The leader stays, so that reads from memory go on undisturbed.
//  2. Once another has passed, it tries the bucket itself, and allows several times as long.
//     If it passes too, or any of its writes is answered meanwhile, the bucket was only slow.
//  3. Otherwise it hands the leadership to the member that passed.
//
// No answer depends on this. A needless handover costs a short stall, as an election does.
// See journal/leader-without-the-bucket.md.
package handover

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
)

// These are round numbers that were not measured.
const (
	// A request is late after lateAfter, unless some write has been answered since it began.
	lateAfter = 300 * time.Millisecond
	// The leader looks for a doubt every lookEvery, and rests after settling one or failing to.
	lookEvery = 50 * time.Millisecond
	restFor   = 250 * time.Millisecond

	// othersLimit bounds the trials of the other members.
	othersLimit = 2 * time.Second
	// The leader's own trial may take ownFactor times as long as the other's did, and at least
	// ownLimit. It is begun ownTries times, ownTryEvery apart, so one slow request decides nothing.
	ownFactor   = 4
	ownLimit    = 400 * time.Millisecond
	ownTries    = 3
	ownTryEvery = 100 * time.Millisecond

	// trialKey is created by the first trial, and stays.
	trialKey = "probe/trial"
)

// Council is the leader's view of the other members.
type Council interface {
	// Voters lists the other members that could lead.
	Voters() []string
	// Try calls Watch.Try on one.
	Try(ctx context.Context, member string) error
	// HandOver makes one the leader.
	HandOver(ctx context.Context, member string) error
}

// Watch is one member's bucket. It passes every request on, and notes how it fared.
type Watch struct {
	backing.Bucket
	logger *slog.Logger

	inDoubt atomic.Bool
	writes  atomic.Uint64 // counts those that the bucket has answered
}

// NewWatch returns a Watch that makes no request of its own until there is a doubt.
func NewWatch(bucket backing.Bucket, logger *slog.Logger) *Watch {
	return &Watch{Bucket: bucket, logger: logger}
}

// Lead settles doubts until ctx ends. The member calls it for each spell of leading.
func (w *Watch) Lead(ctx context.Context, council Council) {
	for sleep.For(ctx, lookEvery) {
		if w.InDoubt() {
			w.settle(ctx, council)
			sleep.For(ctx, restFor)
		}
	}
}

// InDoubt reports whether a request has failed or been late, and nothing has cleared the member since.
func (w *Watch) InDoubt() bool { return w.inDoubt.Load() }

func (w *Watch) settle(ctx context.Context, council Council) {
	began := time.Now()
	writes := w.writes.Load()
	voters := council.Voters()
	if len(voters) == 0 {
		return
	}
	passed, err := firstToPass(ctx, len(voters), 0, othersLimit, func(ctx context.Context, i int) error {
		return council.Try(ctx, voters[i])
	})
	if err != nil {
		return
	}

	limit := max(ownLimit, ownFactor*time.Since(began))
	_, err = firstToPass(ctx, ownTries, ownTryEvery, limit, func(ctx context.Context, _ int) error { return w.Try(ctx) })
	if err == nil || ctx.Err() != nil {
		return
	}
	onlySlow := w.writes.Load() > writes && !errors.Is(err, backing.ErrRejected)
	if onlySlow {
		w.inDoubt.Store(false)
		return
	}

	w.logger.Warn("this member cannot use the bucket, so it hands the leadership on", "to", voters[passed], "error", err)
	if err := council.HandOver(ctx, voters[passed]); err != nil && ctx.Err() == nil {
		w.logger.Warn("the leadership was not handed on, and will be offered again", "error", err)
	}
}

// Try makes one write and one listing. If the bucket answers both, that clears any doubt.
func (w *Watch) Try(ctx context.Context) error {
	var requests errgroup.Group
	requests.Go(func() error {
		err := w.Bucket.Create(ctx, trialKey, []byte("Catalog members try the bucket on this object.\n"))
		w.countWrite(err)
		return failure(err)
	})
	requests.Go(func() error {
		_, err := w.Bucket.List(ctx, trialKey, "")
		return failure(err)
	})
	err := requests.Wait()
	if err == nil {
		w.inDoubt.Store(false)
	}
	return err
}

// firstToPass begins n trials, so far apart, and returns the number of the first that passes within limit.
func firstToPass(ctx context.Context, n int, apart, limit time.Duration, try func(context.Context, int) error) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	type result struct {
		trial int
		err   error
	}
	results := make(chan result, n)
	for i := range n {
		go func() {
			sleep.For(ctx, time.Duration(i)*apart)
			if ctx.Err() == nil {
				results <- result{i, try(ctx, i)}
			}
		}()
	}
	var failures error
	for range n {
		select {
		case r := <-results:
			if r.err == nil {
				return r.trial, nil
			}
			failures = errors.Join(failures, r.err)
		case <-ctx.Done():
			return 0, errors.Join(failures, ctx.Err())
		}
	}
	return 0, failures
}

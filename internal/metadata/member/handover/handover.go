// Package handover keeps the catalog's leadership with a member that can use the bucket.
//
// The leader appends to the log, writes its marks and rebuilds the catalog, and raft does not
// notice when it has lost only the bucket. So a member sends all its requests through a Watch.
// One that fails or is late raises a doubt, and a leader in doubt settles it in three steps:
//
//  1. It asks the other voters to try the bucket, the second only if the first is late. If none can use it, the outage is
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

const (
	// The leader looks for a doubt every lookEvery, and rests after settling one or failing to.
	lookEvery = 50 * time.Millisecond
	restFor   = 250 * time.Millisecond
	// A bucket that errs now and then would otherwise keep all three members at their trials.
	restIfCleared = time.Second

	// othersLimit bounds the trials of the other members.
	othersLimit = backing.PromptWithin
	// The leader's own trial may take ownFactor times as long as the other's did, and at least
	// ownLimit. It is begun ownTries times, ownTryEvery apart, so one slow request decides nothing.
	ownFactor   = 4
	ownLimit    = 400 * time.Millisecond
	ownTries    = 3
	ownTryEvery = 100 * time.Millisecond

	// A folder is shut to this member once so many of its writes in a row have had no answer.
	shutAfter = 12

	// trialName sorts before the entries' numbers.
	trialName = "-trial"
)

// folders are those that every commit writes to. A policy or a proxy may refuse a member just one, so a trial writes to each.
func folders() [2]string { return [2]string{backing.LogFolder, backing.CopiesFolder} }

// Council is the leader's view of the other members.
type Council interface {
	// Voters lists the other members that could lead.
	Voters() []string
	// Try calls Watch.Try on one.
	Try(ctx context.Context, member string) error
	// HandOver makes one the leader.
	HandOver(ctx context.Context, member string) error
}

// Watch is one member's bucket, with the evidence of how its requests fare.
type Watch struct {
	*backing.Watched
	logger *slog.Logger

	cleared atomic.Uint64 // how many of the misses a later trial has made up for

	blindLooks atomic.Uint64               // looks for a segment that failed; they count as misses
	look       func(context.Context) error // see segments.go; may be nil
	looks      atomic.Uint64               // counts those that have passed
	suspecting atomic.Bool
}

// NewWatch returns a Watch that makes no request of its own until there is a doubt.
func NewWatch(bucket backing.Bucket, logger *slog.Logger) *Watch {
	return &Watch{Watched: backing.WithWatching(bucket), logger: logger}
}

// Lead settles doubts until ctx ends. The member calls it for each spell of leading.
func (w *Watch) Lead(ctx context.Context, council Council) {
	for sleep.For(ctx, lookEvery) {
		if w.InDoubt() {
			w.settle(ctx, council)
			rest := restFor
			if !w.InDoubt() {
				rest = restIfCleared
			}
			sleep.For(ctx, rest)
		}
	}
}

// InDoubt reports whether a request has failed or been late, and nothing has cleared the member since.
func (w *Watch) InDoubt() bool { return w.misses() > w.cleared.Load() }

func (w *Watch) misses() uint64 { return w.Evidence().Misses + w.blindLooks.Load() }

func (w *Watch) settle(ctx context.Context, council Council) {
	began := time.Now()
	before := w.Evidence()
	looks := w.looks.Load()
	voters := council.Voters()
	if len(voters) == 0 {
		return
	}
	passed, err := firstToPass(ctx, len(voters), ownTryEvery, othersLimit, func(ctx context.Context, i int) error {
		return council.Try(ctx, voters[i])
	})
	if err != nil {
		return
	}

	took := time.Since(began) - time.Duration(passed)*ownTryEvery
	limit := max(ownLimit, ownFactor*took)
	_, err = firstToPass(ctx, ownTries, ownTryEvery, limit, func(ctx context.Context, _ int) error { return w.Try(ctx) })
	if err == nil || ctx.Err() != nil {
		return
	}
	blind := w.look != nil && w.looks.Load() == looks
	now := w.Evidence()
	anyShut := shut(before.Entries, now.Entries) || shut(before.Copies, now.Copies)
	onlySlow := now.Writes.Prompt > before.Writes.Prompt && !blind && !errors.Is(err, backing.ErrRejected) && !anyShut
	if onlySlow {
		w.cleared.Store(w.misses())
		return
	}

	w.logger.Warn("this member cannot use the bucket, so it hands the leadership on", "to", voters[passed], "error", err)
	if err := council.HandOver(ctx, voters[passed]); err != nil && ctx.Err() == nil {
		w.logger.Warn("the leadership was not handed on, and will be offered again", "error", err)
	}
}

// shut reports whether a folder is shut, and has had no prompt answer between two tallies.
func shut(before, now backing.Tally) bool {
	return now.Prompt == before.Prompt && now.SincePrompt >= shutAfter
}

// failure returns err unless it is an answer that the bucket would give any member.
func failure(err error) error {
	if backing.IsAnswer(err) {
		return nil
	}
	return err
}

// Try makes a write to each folder, one listing, and a look for segments. If the bucket answers them all, that clears any doubt.
func (w *Watch) Try(ctx context.Context) error {
	var requests errgroup.Group
	var written atomic.Bool
	for _, folder := range folders() {
		key := folder + trialName
		requests.Go(func() error {
			err := w.Create(ctx, key, []byte("A catalog member is trying the bucket.\n"))
			if err == nil || errors.Is(err, backing.ErrExists) {
				written.Store(true)
			}
			return failure(err)
		})
	}
	requests.Go(func() error {
		_, err := w.List(ctx, folders()[0]+trialName, "")
		return failure(err)
	})
	requests.Go(func() error { return w.trySegments(ctx) })
	err := requests.Wait()
	if written.Load() {
		go w.tidy(context.WithoutCancel(ctx))
	}
	if err == nil {
		w.cleared.Store(w.misses())
	}
	return err
}

func (w *Watch) tidy(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, othersLimit)
	defer cancel()
	_ = w.Delete(ctx, folders()[0]+trialName, folders()[1]+trialName) // or else the next trial does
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

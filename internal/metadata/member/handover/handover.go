// Package handover keeps the catalog's leadership with a member that can use the bucket.
//
// The leader appends to the log, writes its marks and rebuilds the catalog, and raft does not
// notice when it has lost only the bucket. So a member sends all its requests through a Watch.
// One that fails, is throttled or is late raises a doubt, and a leader in doubt settles it in four steps:
//
//  1. It asks the other voters to try the bucket, the second only if the first is late. If none can use it, the outage is
//     everybody's. The leader stays, so that reads from memory go on undisturbed.
//  2. Once another has passed, it tries the bucket itself, and allows several times as long, and longer if its trial must
//     queue behind a rebuild's requests. If it passes too, or any of its writes is stored meanwhile, the bucket was only slow.
//  3. If the bucket has throttled or rejected its trial, or has stored only smaller writes (entries.go), that may be chance.
//     So the two try in turn a few more times.
//  4. If it alone has failed each time, it hands the leadership to the member that passed.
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
	// It may also take perRebuildRequest for each request that a rebuild has under way, up to behindRebuild. Those may
	// each need a new connection, and a proxy may accept only so many a second. The next leader would open as many.
	perRebuildRequest = 25 * time.Millisecond
	behindRebuild     = 5 * time.Second
	// rematches is how many more times a trial that was refused is compared with the other member's.
	// The leader makes refusedTries at once in each. By chance alone it then loses one comparison in ten million, at the worst share of refusals.
	rematches    = 3
	refusedTries = 4
	// refusedPause leaves each request of a Check about ten tries.
	refusedPause = 150 * time.Millisecond

	// A folder is shut to this member once so many of its writes in a row have not been stored.
	shutAfter = 12

	// trialName sorts before the entries' numbers.
	trialName = "-trial"
	trialText = "A catalog member is trying the bucket.\n"
)

// trialRequests are a write to each folder, a listing, and a look for segments.
const trialRequests = 4

// folders are those that every commit writes to. A policy or a proxy may refuse a member just one, so a trial writes to each.
func folders() [2]string { return [2]string{backing.LogFolder, backing.CopiesFolder} }

// Council is the leader's view of the other members.
type Council interface {
	// Voters lists the other members that could lead.
	Voters() []string
	// Try calls Watch.Try on one.
	Try(ctx context.Context, member string, size int) error
	// HandOver makes one the leader.
	HandOver(ctx context.Context, member string) error
}

// Watch is one member's bucket, with the evidence of how its requests fare.
type Watch struct {
	*backing.Watched
	logger *slog.Logger

	unstored   [2]unstored                  // by folder; see entries.go
	served     [trialRequests]atomic.Uint64 // how often each request of a trial has been
	rebuilding atomic.Int64                 // how many requests a rebuild has under way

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

// ForRebuild returns the bucket for a rebuild, which needs many requests. No stray rejection may fail one, and they may hold
// up the member's own trials.
func (w *Watch) ForRebuild() backing.Bucket {
	return backing.Around(backing.WithRejectionsRepeated(w), func(_ context.Context, request func() error) error {
		w.rebuilding.Add(1)
		defer w.rebuilding.Add(-1)
		return request()
	})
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
func (w *Watch) InDoubt() bool { return w.misses() > w.cleared.Load() || w.overdueSize() > 0 }

func (w *Watch) misses() uint64 { return w.Evidence().Misses + w.blindLooks.Load() }

func (w *Watch) settle(ctx context.Context, council Council) {
	began := time.Now()
	before := w.Evidence()
	looks := w.looks.Load()
	served := w.servedCounts()
	size := w.overdueSize()
	voters := council.Voters()
	if len(voters) == 0 {
		return
	}
	passed, err := firstToPass(ctx, len(voters), ownTryEvery, othersLimit, func(ctx context.Context, i int) error {
		return council.Try(ctx, voters[i], size)
	})
	if err != nil {
		return
	}

	took := time.Since(began) - time.Duration(passed)*ownTryEvery
	err = w.tryOwn(ctx, size, max(ownLimit, ownFactor*took))
	if err == nil || ctx.Err() != nil {
		return
	}
	blind := w.look != nil && w.looks.Load() == looks
	now := w.Evidence()
	anyShut := shut(before.Entries, now.Entries) || shut(before.Copies, now.Copies)
	anyStored := now.Writes.Prompt > before.Writes.Prompt
	onlySmall := anyStored && size > 0 && w.overdueSize() > 0
	onlySlow := anyStored && !onlySmall && !blind && !errors.Is(err, backing.ErrRejected) && !anyShut
	if onlySlow {
		w.cleared.Store(w.misses())
		return
	}
	if (isRefusal(err) || onlySmall) && !w.losesRematches(ctx, council, voters[passed], size, served, isRefusal(err)) {
		return
	}

	w.logger.Warn("this member cannot use the bucket, so it hands the leadership on", "to", voters[passed], "error", err)
	if err := council.HandOver(ctx, voters[passed]); err != nil && ctx.Err() == nil {
		w.logger.Warn("the leadership was not handed on, and will be offered again", "error", err)
	}
}

// tryOwn is the leader's own trial. A rebuild may send its next batch just after that has begun, and then the trial is made again.
func (w *Watch) tryOwn(ctx context.Context, size int, least time.Duration) (err error) {
	for allowed := time.Duration(0); ; {
		limit := max(least, min(time.Duration(w.rebuilding.Load())*perRebuildRequest, behindRebuild))
		if limit < 2*allowed {
			return err
		}
		allowed = limit
		_, err = firstToPass(ctx, ownTries, ownTryEvery, limit, func(ctx context.Context, _ int) error { return w.Try(ctx, size) })
		if !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
}

// losesRematches reports whether the other member passes each of some more trials, while some request of this one's trial
// is never served. A lasting fault stops the same request each time, and chance does not.
func (w *Watch) losesRematches(ctx context.Context, council Council, other string, size int, before [trialRequests]uint64, refused bool) bool {
	tries := 1 // or large trials would hold each other up
	if refused {
		tries = refusedTries
	}
	for i := 0; i < rematches && !w.eachServedSince(before); i++ {
		began := time.Now()
		_, err := firstToPass(ctx, 1, 0, othersLimit, func(ctx context.Context, _ int) error { return council.Try(ctx, other, size) })
		if err != nil {
			return false
		}
		limit := max(ownLimit, ownFactor*time.Since(began))
		_, _ = firstToPass(ctx, tries, 0, limit, func(ctx context.Context, _ int) error { return w.Try(ctx, size) }) // w.served has the outcome
	}
	return !w.eachServedSince(before)
}

func (w *Watch) servedCounts() (counts [trialRequests]uint64) {
	for i := range counts {
		counts[i] = w.served[i].Load()
	}
	return counts
}

func (w *Watch) eachServedSince(before [trialRequests]uint64) bool {
	for i, count := range w.servedCounts() {
		if count == before[i] {
			return false
		}
	}
	return true
}

// isRefusal reports whether the bucket has turned a request away. It may do that to a share of every node's requests.
func isRefusal(err error) bool {
	return errors.Is(err, backing.ErrThrottled) || errors.Is(err, backing.ErrRejected)
}

// shut reports whether a folder is shut, and has taken no write between two tallies.
func shut(before, now backing.Tally) bool {
	return now.Prompt == before.Prompt && now.SincePrompt >= shutAfter
}

// failure returns err unless the bucket has served the request.
func failure(err error) error {
	if backing.IsServed(err) {
		return nil
	}
	return err
}

// Try makes a write of at least that size to each folder, one listing, and a look for segments. If the bucket serves them all, that clears any doubt.
func (w *Watch) Try(ctx context.Context, size int) error { return w.trial(ctx, size, 0) }

// Check is Try for a member that asks about itself. A bucket at its rate limit refuses some requests of every node, so each
// is repeated for a while. Only a member that gets none through is in trouble.
func (w *Watch) Check(ctx context.Context) error { return w.trial(ctx, w.overdueSize(), othersLimit) }

// OutlastRefusals repeats a request for so long, while the bucket throttles or rejects it.
func OutlastRefusals(ctx context.Context, period time.Duration, request func() error) error {
	for began := time.Now(); ; {
		if err := request(); !isRefusal(err) || time.Since(began) >= period || !sleep.For(ctx, refusedPause) {
			return err
		}
	}
}

func (w *Watch) trial(ctx context.Context, size int, patience time.Duration) error {
	var requests errgroup.Group
	started := 0
	start := func(request func() error) {
		served := &w.served[started]
		started++
		requests.Go(func() error {
			err := failure(OutlastRefusals(ctx, patience, request))
			if err == nil {
				served.Add(1)
			}
			return err
		})
	}
	var written atomic.Bool
	body := make([]byte, max(size, smallestTrial))
	copy(body, trialText)
	for _, folder := range folders() {
		start(func() error {
			err := w.Create(ctx, folder+trialName, body)
			if backing.IsServed(err) {
				written.Store(true)
			}
			return err
		})
	}
	start(func() error {
		_, err := w.List(ctx, folders()[0]+trialName, "")
		return err
	})
	start(func() error { return w.trySegments(ctx) })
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

// Package commitlog puts every change in one order, in the backing bucket.
//
// An entry is stored by creating the object that bears its number, and takes
// effect when it is applied to the catalog. The package guarantees that
//
//   - a commit is answered only once the catalog shows it applied, and only an
//     entry that the bucket holds twice is ever applied (see history/entries.go);
//   - a client's commit is acknowledged only once that entry is known to be in the right bucket, with no gap before it (see confirm.go);
//   - a catalog that has been replaced commits nothing more (see history/takeover.go);
//   - a commit takes effect at most once, however it is retried or forwarded;
//   - a commit that ends in an error may still take effect, whole, later.
//
// Gateways pass their commits to one appender so as not to race for numbers. It runs
// in the catalog's leader, which serves no clients. That choice is for speed only: any
// number of appenders may be at work at once, and no answer is wrong for it.
//
// deliver.go is a gateway's half of a commit, and host.go is a catalog member's.
// Package rebuild reads the log back, and package upkeep truncates and repairs it.
// docs/design/format.md gives the formats and the ordering rules.
package commitlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/continuity"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	// commitLimit keeps a refusal within 10 s, and outlasts an election in the catalog.
	commitLimit = 6 * time.Second
	// longestCommit is the limit at a slow bucket, where an entry on a new connection takes two trips.
	longestCommit = 9 * time.Second
	// seenFor is how long one reading of the catalog's position serves for new
	// command ids. An older one is safe too, but leaves less of catalog.CommandLife.
	seenFor = time.Second
)

// Config is what a Log needs.
type Config struct {
	Catalog *catalog.Catalog
	Bucket  backing.Bucket
	// Unguarded is Bucket without its guard, if it has one. Entries are read back through it (confirm.go). The guard's
	// check would cost a trip, and finding a command's own id in an entry proves more.
	Unguarded backing.Bucket
	// Direct says that Bucket is reached at S3 itself. See confirm.go.
	Direct bool
	// Trip, if set, says how long the bucket has lately taken to answer. A commit has that much longer.
	Trip func() time.Duration
	// Members run the appender.
	Members Members
	// Witnesses are required for the commits of clients.
	Witnesses Witnesses
	// OnRelease, if set, hears of some of the blobs that the log has released. Each is
	// told to one gateway at most. It must not block.
	OnRelease func([]stripe.Blob)
	Logger    *slog.Logger
}

// Log is one gateway's access to the commit log.
type Log struct {
	cfg         Config
	spareMarker *marker
	gaps        continuity.Checker
	searches    *backing.Searches

	witnessed   atomic.Uint64 // an entry up to which the members have found the log whole
	unwitnessed atomic.Bool   // the members did not find the bytes of the last staged write

	urgent atomic.Int64 // how many of this gateway's urgent commits are under way in the direct way

	// background holds the ops of CommitInBackground.
	background chan catalog.Op
}

// New returns a Log. Commits work without Run, but background commits and spare marks need it.
func New(cfg Config) *Log {
	cfg.Unguarded = cmp.Or(cfg.Unguarded, cfg.Bucket)
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.OnRelease == nil {
		cfg.OnRelease = func([]stripe.Blob) {}
	}
	return &Log{
		cfg:         cfg,
		spareMarker: newSpareMarker(cfg.Bucket, cfg.Catalog),
		background:  make(chan catalog.Op, maxBackground),
		gaps:        continuity.Checker{Bucket: cfg.Unguarded},
		searches:    backing.NewSearches(cfg.Bucket),
	}
}

// Run sends background commits and writes spare marks until ctx ends.
func (l *Log) Run(ctx context.Context) error {
	var duties sync.WaitGroup
	duties.Go(func() { l.gaps.Run(ctx) })
	duties.Go(func() { l.serveBackground(ctx) })
	duties.Go(func() { l.spareMarker.run(ctx) })
	duties.Wait()
	return nil
}

// Commit returns nil once op has taken effect, an object.Refusal if it never
// will, and any other error if its fate is unknown.
func (l *Log) Commit(ctx context.Context, op catalog.Op) (catalog.Result, error) {
	results, err := l.CommitAll(ctx, []catalog.Op{op})
	if err != nil {
		return catalog.Result{}, err
	}
	return results[0], results[0].Err()
}

// CommitAll commits ops that do not depend on each other, each by itself and in no set order.
func (l *Log) CommitAll(ctx context.Context, ops []catalog.Op) ([]catalog.Result, error) {
	commands := make([]catalog.Command, len(ops))
	for i, op := range ops {
		commands[i].Op = op
	}
	return l.CommitFenced(ctx, nil, BytesCheck{}, commands)
}

// CommitFenced is CommitAll for the commands of a client, which the fence may refuse. It gives ids to those that have none.
func (l *Log) CommitFenced(ctx context.Context, fence *catalog.Fence, bytes BytesCheck, drafts []catalog.Command) ([]catalog.Result, error) {
	commands, outcome, err := l.send(ctx, fence, bytes, drafts)
	if err == nil && fence != nil && !outcome.Direct {
		err = l.confirmFor(ctx, commands, outcome)
	}
	if err != nil {
		return nil, err
	}
	return outcome.Results, nil
}

// send returns the commands as they were sent, and the appender's answer.
func (l *Log) send(ctx context.Context, fence *catalog.Fence, bytes BytesCheck, drafts []catalog.Command) ([]catalog.Command, catalog.Outcome, error) {
	delivering, cancel := l.withCommitLimit(ctx)
	defer cancel()
	seen := l.cfg.Catalog.Furthest() // read first, since the next read could advance it in a catalog that was restored
	commands, err := l.commandsOf(ctx, fence, drafts)
	if err != nil {
		return nil, catalog.Outcome{}, err
	}
	searched, whole := l.gaps.Verified()
	offer := Offer{Store: l.cfg.Catalog.Store(), Seen: seen, Searched: searched, Commands: commands}
	deliver := l.deliver
	if fence != nil && l.cfg.Direct && whole && !l.gaps.Throttled() {
		deliver = l.deliverDirect
	}
	outcome, err := deliver(delivering, offer, bytes)
	return commands, outcome, err
}

// confirmFor is confirm, with the errors that a client is told.
func (l *Log) confirmFor(ctx context.Context, commands []catalog.Command, outcome catalog.Outcome) error {
	switch err := l.confirm(ctx, commands, outcome); {
	case errors.Is(err, backing.ErrThrottled):
		return fmt.Errorf("%w: the commit was not confirmed: %w", object.ErrBusy, err)
	case err != nil:
		return unconfirmed(err)
	}
	return nil
}

// withCommitLimit returns a context that ends after commitLimit and one more trip to the bucket, or after longestCommit
// at most. It reads the trip's length only when commitLimit is over, since the bucket may have just become slow.
func (l *Log) withCommitLimit(ctx context.Context) (context.Context, context.CancelFunc) {
	if l.cfg.Trip == nil {
		return context.WithTimeout(ctx, commitLimit)
	}
	ctx, cancel := context.WithTimeout(ctx, longestCommit)
	limit := time.AfterFunc(commitLimit, func() {
		sleep.For(ctx, l.cfg.Trip())
		cancel()
	})
	return ctx, func() {
		limit.Stop()
		cancel()
	}
}

func (l *Log) commandsOf(ctx context.Context, fence *catalog.Fence, drafts []catalog.Command) ([]catalog.Command, error) {
	ctx, cancel := context.WithTimeout(ctx, commitLimit)
	defer cancel()
	if err := l.cfg.Catalog.WentBack(); err != nil {
		return nil, err
	}
	seen, err := l.cfg.Catalog.RecentEntry(ctx, seenFor)
	if err != nil {
		return nil, err
	}
	seen = max(seen, l.cfg.Catalog.Furthest().Number) // the answers to commits advance Furthest too, so it may be newer
	commands := make([]catalog.Command, len(drafts))
	for i, draft := range drafts {
		if draft.ID == (catalog.CommandID{}) {
			draft.ID = catalog.NewCommandID(seen)
		}
		draft.Fence = fence
		commands[i], err = draft.AsSent()
		if err != nil {
			return nil, err
		}
		if catalog.Grows(draft.Op) && l.cfg.Catalog.Full(ctx) {
			return nil, object.ErrCatalogFull
		}
	}
	return commands, nil
}

func unconfirmed(cause error) error {
	return fmt.Errorf("%w: the commit was not confirmed: %w", object.ErrUnavailable, cause)
}

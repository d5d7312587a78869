package commitlog

// Before a client hears that its commit has taken effect, some node must know that its entry is in the right
// bucket, with no gap before it (package continuity). There are two ways to know, and package identity says which a node may take.
//
// The witnessed way takes a second trip. The leader's address for the bucket can come to lead to a copy, which has the
// store's id and takes its entries, and the leader cannot tell. So the gateway reads the entry by its own address, and
// searches for a gap meanwhile. Beside it, a majority of the members does both too (package witness), since the
// gateway may be led to the same copy. If any of these looks fails, the client gets 503.
//
// The direct way takes no second trip. If both nodes reach S3 itself, an entry that the leader has stored needs no reading back.
// The leader searches for a gap among the earlier entries while the new one is on its way, once for all gateways. A gap
// that opens after that search is no worse than one that opens just after the answer. Whenever the leader cannot vouch
// for a commit, as after an election or when it finds a gap, the gateway takes the witnessed way. The gateway also takes
// that way in three other cases: if its bucket lacks the last entry that it has heard of; for a staged overwrite, whose claim
// takes a second trip anyway; and at the bucket's rate limit, since the witnessed way needs fewer reads.
//
// Only clients' commits wait for any of this. A repair must be able to commit while the leader writes to a copy, since
// the repair's checkpoint is what puts those entries' effects into the right bucket. See
// journal/bugs/gateway-led-to-a-copy.md and journal/direct-writes.md.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/continuity"
	"mayfly/internal/object"
)

var errNotInBucket = errors.New("this gateway does not find the entry, so either it or the catalog's leader is led to a copy of the bucket")

// Witnesses is how a gateway has the catalog's members look for its entries.
type Witnesses interface {
	// ConfirmCommands returns nil if the store's bucket has these commands' entries, and no gap before them. An earlier
	// call has confirmed the log up to the entry since.
	ConfirmCommands(ctx context.Context, commands []continuity.Command, since uint64) error
}

// noteEntry records, for each of the flight's requests that has been applied, the number of its entry.
func (f *flight) noteEntry(applied catalog.Applied) {
	for _, r := range f.requests {
		if _, done := applied.Results[r.ID]; done {
			*r.entry = f.entry.Number
		}
	}
}

// awaitsClaim reports whether a command has staged a version whose claim must be logged.
func awaitsClaim(c catalog.Command, r catalog.Result) bool {
	return c.Stage && catalog.NeedsClaim(c.Op) && r.Stage != catalog.StagedForOneTrip
}

// deliverDirect is deliver in the direct way.
//
// The gateway meanwhile reads the last entry that it has heard of. If its bucket lacks that, as after a restore, it takes
// the witnessed way. One read alone often ends after the commit. So while a crowd of urgent commits shares the cost, the
// gateway reads the entry's copy beside it, and takes the first answer. See journal/the-goals-for-writes.md.
func (l *Log) deliverDirect(ctx context.Context, offer Offer, bytes BytesCheck) (catalog.Outcome, error) {
	looking, cancel := context.WithCancel(ctx)
	defer cancel()
	readBoth := false
	if slices.ContainsFunc(offer.Commands, isUrgent) {
		readBoth = l.urgent.Add(1) >= crowd
		defer l.urgent.Add(-1)
	}
	found := make(chan bool, 1)
	go func(last uint64) {
		held := last == 0
		if !held {
			held, _ = l.gaps.Holds(looking, last, readBoth) // the witnessed way reports what is wrong
		}
		found <- held
	}(l.cfg.Catalog.Furthest().Number)

	offer.Direct = true
	outcome, err := l.deliver(ctx, offer, bytes)
	defer time.AfterFunc(continuity.LateAfter, cancel).Stop()
	if outcome.Direct = outcome.Direct && <-found; outcome.Direct {
		l.gaps.Adopt(outcome.Searched)
	}
	return outcome, err
}

// submitDirect is submit in the direct way. It also fills in whether the appender vouches for the commands.
func (a *appender) submitDirect(ctx context.Context, offer Offer) (catalog.Outcome, error) {
	last := a.marker.newest().Number
	for _, c := range offer.Commands {
		if c.Fence != nil {
			last = max(last, c.Fence.Wanted) // a new leader may not have read the head yet
		}
	}
	a.gaps.Adopt(offer.Searched) // or a new leader would have to list the whole log
	searching, cancel := context.WithCancel(ctx)
	defer cancel()
	searched := make(chan error, 1)
	go func() { searched <- a.gaps.CheckNew(searching, last) }()

	outcome, err := a.submit(ctx, offer.Commands)
	// This appender has stored or read every entry after the last that it inherited.
	ownEntries := a.inherited.Load() <= last && !slices.Contains(outcome.Entries, 0)
	if err != nil || !ownEntries {
		return outcome, err
	}
	for i, c := range offer.Commands {
		if awaitsClaim(c, outcome.Results[i]) {
			return outcome, nil
		}
	}
	defer time.AfterFunc(continuity.LateAfter, cancel).Stop()
	if <-searched == nil {
		outcome.Direct = true
		outcome.Searched = last
	}
	return outcome, nil
}

// confirm returns nil if the bucket holds the commands, where a rebuild would reach them.
func (l *Log) confirm(ctx context.Context, commands []catalog.Command, outcome catalog.Outcome) error {
	ctx, cancel := context.WithTimeout(ctx, commitLimit) // longer than one read, whose own error says more
	defer cancel()
	var sought []continuity.Command
	for i, c := range commands {
		if outcome.Results[i].Refusal != object.ErrOvertaken { // an overtaken command is sent again, and no client hears of it
			sought = append(sought, continuity.Command{ID: c.ID, Entry: cmp.Or(outcome.Entries[i], outcome.Results[i].Entry)})
		}
	}
	if len(sought) == 0 {
		return nil
	}
	searches, ctx := errgroup.WithContext(ctx)
	searches.Go(func() error {
		found, err := l.gaps.Find(ctx, sought)
		if err == nil && !found {
			return errNotInBucket
		}
		return err
	})
	last := slices.Max(continuity.EntriesOf(sought))
	searches.Go(func() error { return l.gaps.CheckNew(ctx, last) })
	searches.Go(func() error { return l.cfg.Witnesses.ConfirmCommands(ctx, sought, l.witnessed.Load()) })
	if err := searches.Wait(); err != nil {
		return err
	}
	l.witnessed.Store(last)
	return nil
}

// CheckUnbroken fails if the bucket lacks any entry that the catalog has applied since the checkpoint.
func (l *Log) CheckUnbroken(ctx context.Context) error {
	head, err := l.cfg.Catalog.Head(ctx)
	if err != nil {
		return err
	}
	return l.gaps.CheckAll(ctx, head.Number)
}

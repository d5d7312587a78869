package commitlog

// Before a client hears that its commit has taken effect, some node must know that its entry is in the right
// bucket, with no gap before it (package continuity). There are two ways to know, and package identity says which a node may take.
//
// The witnessed way takes a second trip. The leader's address for the bucket can come to lead to a copy, which has the
// store's id and takes its entries, and the leader cannot tell. So the gateway reads the entry by its own address, and
// searches for a gap meanwhile. If the two addresses lead to different places, the client gets 503.
//
// The direct way takes none. If both nodes reach S3 itself, an entry that the leader has stored needs no reading back.
// The leader searches for a gap among the earlier entries while the new one is on its way, once for all gateways. A gap
// that opens after that search is no worse than one that opens just after the answer. Whenever the leader cannot vouch
// for a commit, as after an election or when it finds a gap, the gateway takes the witnessed way. It also does if it
// misses the last entry that it has heard of, for a staged version, whose claim takes a second trip anyway, and at the
// bucket's rate limit, since it takes fewer reads.
//
// Only clients' commits wait for any of this. A repair must be able to commit while the leader writes to a copy, since
// the repair's checkpoint is what puts those entries' effects into the right bucket. See
// journal/bugs/gateway-led-to-a-copy.md and journal/direct-writes.md.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/continuity"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
)

var errNotInBucket = errors.New("this gateway does not find the entry, so either it or the catalog's leader is led to a copy of the bucket")

// noteEntry records, for each of the flight's requests that has been applied, the number of its entry.
func (f *flight) noteEntry(applied catalog.Applied) {
	for _, r := range f.requests {
		if _, done := applied.Results[r.ID]; done {
			*r.entry = f.entry.Number
		}
	}
}

func awaitsClaim(c catalog.Command) bool { return c.Stage && catalog.NeedsClaim(c.Op) }

// deliverDirect is deliver in the direct way.
//
// A node may be direct only by its operator's word. So the gateway meanwhile reads the last entry that it has heard
// of. If it and the leader are led to different buckets, that ends the direct way as soon as one entry has parted them.
func (l *Log) deliverDirect(ctx context.Context, offer Offer, bytes BytesCheck) (catalog.Outcome, error) {
	looking, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan bool, 1)
	go func(last uint64) {
		held := last == 0
		if !held {
			held, _ = l.gaps.Holds(looking, last) // the witnessed way reports what is wrong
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
	sought := map[catalog.CommandID]uint64{}
	for i, c := range commands {
		if outcome.Results[i].Refusal != object.ErrOvertaken { // an overtaken command is sent again, and no client hears of it
			sought[c.ID] = cmp.Or(outcome.Entries[i], outcome.Results[i].Entry)
		}
	}
	numbers := slices.Compact(slices.Sorted(maps.Values(sought)))
	if len(numbers) == 0 {
		return nil
	}
	searches, ctx := errgroup.WithContext(ctx)
	searches.Go(func() error { return l.find(ctx, sought, numbers) })
	searches.Go(func() error { return l.gaps.CheckNew(ctx, slices.Max(numbers)) })
	return searches.Wait()
}

// CheckUnbroken fails if the bucket lacks any entry that the catalog has applied since the checkpoint.
func (l *Log) CheckUnbroken(ctx context.Context) error {
	head, err := l.cfg.Catalog.Head(ctx)
	if err != nil {
		return err
	}
	return l.gaps.CheckAll(ctx, head.Number)
}

// find returns nil if the entries of those numbers hold all the commands that are sought.
func (l *Log) find(ctx context.Context, sought map[catalog.CommandID]uint64, numbers []uint64) error {
	for some := range slices.Chunk(numbers, continuity.MaxReads) {
		found, err := l.verdictsIn(ctx, some)
		if err != nil {
			return err
		}
		for _, c := range found {
			delete(sought, c.ID)
		}
		if len(sought) == 0 {
			return nil
		}
	}
	return l.checkTruncated(ctx, slices.Max(numbers))
}

// checkTruncated returns nil if a checkpoint has taken the place of an entry.
func (l *Log) checkTruncated(ctx context.Context, number uint64) error {
	newest, err := history.NewestKey(ctx, history.Insistent{Bucket: l.cfg.Bucket})
	if err == nil && newest < history.Numbered(history.ManifestPrefix, number) {
		return errNotInBucket
	}
	return err
}

func (l *Log) verdictsIn(ctx context.Context, numbers []uint64) ([]catalog.Verdict, error) {
	found := make([][]catalog.Verdict, len(numbers))
	var reads errgroup.Group
	for i, number := range numbers {
		reads.Go(func() error {
			e, err := l.gaps.ReadEntry(ctx, number)
			if e != nil {
				found[i] = e.Verdicts
			}
			return err
		})
	}
	err := reads.Wait()
	return slices.Concat(found...), err
}

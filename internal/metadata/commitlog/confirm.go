package commitlog

// The leader's way to the bucket can come to lead to a copy, which has the store's id and takes
// its entries. The leader cannot tell. So the gateway that is about to acknowledge a write reads
// that write's entry by its own way. If the two ways lead to different places, the client gets 503.
//
// Only clients' commits wait for this. A repair must go through while the leader is astray, since
// its checkpoint is what puts those entries' effects into the right bucket.
// See journal/bugs/gateway-led-to-a-copy.md.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// entriesPerSearch are read at once. It is a round number that was not measured.
const entriesPerSearch = 32

var errNotInBucket = errors.New("this gateway does not find the entry, so either it or the catalog's leader is led to a copy of the bucket")

// noteEntry tells the callers of the commands that have been applied where those are.
func (f *flight) noteEntry(applied catalog.Applied) {
	for _, r := range f.requests {
		if _, done := applied.Results[r.ID]; done {
			*r.entry = f.entry.Number
		}
	}
}

// confirm returns nil if the bucket holds the commands, where a rebuild would reach them. All were sent after entry sentAfter.
func (l *Log) confirm(ctx context.Context, commands []catalog.Command, outcome catalog.Outcome, sentAfter uint64) error {
	ctx, cancel := context.WithTimeout(ctx, commitLimit) // longer than one read, whose own error says more
	defer cancel()
	sought := map[catalog.CommandID]uint64{}
	for i, c := range commands {
		if outcome.Results[i].Refusal != object.ErrOvertaken { // which is no answer yet
			sought[c.ID] = outcome.Entries[i]
		}
	}
	numbers := slices.Compact(slices.Sorted(maps.Values(sought)))
	if slices.Contains(numbers, 0) { // as after an election
		numbers = nil
		for n := sentAfter + 1; n <= outcome.Number; n++ {
			numbers = append(numbers, n)
		}
	}
	if len(numbers) == 0 {
		return nil
	}
	searches, ctx := errgroup.WithContext(ctx)
	searches.Go(func() error { return l.find(ctx, sought, numbers) })
	searches.Go(func() error { return l.checkUnbrokenTo(ctx, slices.Max(numbers)) })
	return searches.Wait()
}

// find returns nil if the entries of those numbers hold all the commands that are sought.
func (l *Log) find(ctx context.Context, sought map[catalog.CommandID]uint64, numbers []uint64) error {
	for some := range slices.Chunk(numbers, entriesPerSearch) {
		found, err := l.commandsIn(ctx, some)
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
	newest, err := newestKey(ctx, insistent{l.cfg.Bucket})
	if err == nil && newest < numbered(manifestPrefix, number) {
		return errNotInBucket
	}
	return err
}

func (l *Log) commandsIn(ctx context.Context, numbers []uint64) ([]catalog.Command, error) {
	found := make([][]catalog.Command, len(numbers))
	var reads errgroup.Group
	for i, number := range numbers {
		reads.Go(func() error {
			e, err := l.entryOrCopy(ctx, number)
			if e != nil {
				found[i] = e.Commands
			}
			return err
		})
	}
	err := reads.Wait()
	return slices.Concat(found...), err
}

// entryOrCopy returns nil if neither object is sound. It fails only if, besides, one of them could not be read.
func (l *Log) entryOrCopy(ctx context.Context, number uint64) (_ *catalog.Entry, failure error) {
	for _, key := range entryKeys(number) {
		s, err := l.readShared(ctx, key, number)
		if s.entry != nil {
			return s.entry, nil
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
}

// readShared reads an object once for all the commits that are answered together.
func (l *Log) readShared(ctx context.Context, key string, number uint64) (stored, error) {
	read, err := outlast(ctx, &l.readings, key, requestLimit, func(ctx context.Context) (any, error) {
		return readStored(ctx, l.cfg.Unguarded, key, number)
	})
	if err != nil {
		return stored{}, err
	}
	return read.(stored), nil
}

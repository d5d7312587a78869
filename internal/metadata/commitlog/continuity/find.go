package continuity

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
)

// Command names a command, and the entry that is said to hold it.
type Command struct {
	ID    catalog.CommandID
	Entry uint64
}

// EntriesOf returns the numbers of the commands' entries, in order.
func EntriesOf(commands []Command) []uint64 {
	numbers := make([]uint64, len(commands))
	for i, c := range commands {
		numbers[i] = c.Entry
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// Find reports whether the bucket's entries hold all the commands, or a checkpoint has taken the place of those entries.
// There must be at least one command.
func (c *Checker) Find(ctx context.Context, commands []Command) (bool, error) {
	sought := make(map[catalog.CommandID]bool, len(commands))
	for _, command := range commands {
		sought[command.ID] = true
	}
	numbers := EntriesOf(commands)
	for some := range slices.Chunk(numbers, MaxReads) {
		found, err := c.verdictsIn(ctx, some)
		if err != nil {
			return false, err
		}
		for _, verdict := range found {
			delete(sought, verdict.ID)
		}
		if len(sought) == 0 {
			return true, nil
		}
	}
	newest, err := history.NewestKey(ctx, history.Insistent{Bucket: c.Bucket})
	return err == nil && newest >= history.Numbered(history.ManifestPrefix, slices.Max(numbers)), err
}

// Reaches is Find, but also reports false if there is a gap before the commands. It is for a member, and does not read
// again what has been found, since the gateway's own search notices a restored bucket.
func (c *Checker) Reaches(ctx context.Context, commands []Command) (bool, error) {
	last := slices.Max(EntriesOf(commands))
	first, far := c.start(last)
	if _, whole := c.Verified(); whole && first > 1 {
		first++
	}
	searched := make(chan error, 1)
	if !far {
		go func() { searched <- c.search(ctx, first, last, c.lastUnfound) }()
	}
	if found, err := c.Find(ctx, commands); !found {
		return false, err
	}
	if far { // A long search is shared, so one that began in an outage would hold up the writes after its end.
		searched <- c.CheckNew(ctx, last)
	}
	switch err := <-searched; {
	case errors.Is(err, errGap):
		return false, nil
	case err != nil:
		return false, err
	}
	c.Adopt(last)
	return true, nil
}

// lastUnfound is lastUnread with the reads of Find, which it mostly shares. Those ask for a copy only once the original
// has failed, and so are quicker to get past the requests that an outage has left hanging.
func (c *Checker) lastUnfound(ctx context.Context, first, last uint64) (uint64, error) {
	var missing [MaxReads]uint64
	var reads errgroup.Group
	for number := first; number <= last; number++ {
		reads.Go(func() error {
			e, err := c.ReadEntry(ctx, number)
			if e == nil {
				missing[number-first] = number
			}
			return err
		})
	}
	err := reads.Wait()
	return slices.Max(missing[:]), err
}

func (c *Checker) verdictsIn(ctx context.Context, numbers []uint64) ([]catalog.Verdict, error) {
	found := make([][]catalog.Verdict, len(numbers))
	var reads errgroup.Group
	for i, number := range numbers {
		reads.Go(func() error {
			e, err := c.ReadEntry(ctx, number)
			if e != nil {
				found[i] = e.Verdicts
			}
			return err
		})
	}
	err := reads.Wait()
	return slices.Concat(found...), err
}

package continuity

import (
	"context"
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

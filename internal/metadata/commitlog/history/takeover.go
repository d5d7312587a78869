package history

import (
	"context"
	"errors"
	"fmt"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/identity"
)

// A catalog may be replaced while it still runs: it was cut off, and an operator took it for dead.
// Its head never moves by the new catalog's entries, so the compare-and-swap cannot stop its appender.
// It could win a number that the new catalog has used and truncated, and acknowledge a write that no
// rebuild will ever read. Three rules prevent that, with no clock and no request in the usual path:
//
//  1. Before it applies an entry that it did not win outright, an appender looks for a later epoch.
//     It has won outright only if the bucket says that its own requests have created both objects.
//  2. A rebuild, which follows the opening of its epoch, takes the copy's key of the first free number.
//     So no older appender wins that number outright, and none gets beyond it.
//  3. An appender sends at most MaxDepth entries beyond its head, so an older one needs that number
//     next, or one of those just before. Truncation leaves the copies' keys of all these taken.
//
// If the first rebuild that noted its start found a log there already, that log's writer may know none of
// these rules (see package migration). So truncation also leaves the originals' keys before that start taken.

// MaxDepth is the most entries that may be on their way at once. See journal/metadata-and-commits.md.
const MaxDepth = 12

var errReplaced = errors.New("this catalog has been replaced, and may append no more")

// CheckNotReplaced is rule 1. It must come after the entries were seen to exist.
func CheckNotReplaced(ctx context.Context, bucket backing.Bucket, epoch uint64) error {
	epochs, err := identity.ListEpochs(ctx, Insistent{bucket})
	if err == nil && epochs.Opened > epoch {
		return fmt.Errorf("%w: it is in epoch %d, and epoch %d has been opened", errReplaced, epoch, epochs.Opened)
	}
	return err
}

// StopOlderAppenders is rule 2. It returns ErrTaken if an entry has come to have that number.
func StopOlderAppenders(ctx context.Context, bucket backing.Bucket, free uint64) error {
	key := Numbered(CopyPrefix, free)
	err := Create(ctx, bucket, key, nil, MaxHedgeDelay)
	if errors.Is(err, ErrTaken) {
		var taken Stored
		taken, err = ReadStored(ctx, bucket, key, free, MaxHedgeDelay)
		if taken.Entry != nil {
			return ErrTaken
		}
	}
	return err
}

// KeptTaken returns the keys that truncation leaves taken. Each rebuild notes its first free number under StartPrefix.
func KeptTaken(ctx context.Context, bucket backing.Bucket) (map[string]bool, error) {
	starts, err := ListNumbers(ctx, bucket, StartPrefix, 1)
	if len(starts) == 0 {
		return nil, err
	}
	keys := map[string]bool{}
	for back := range min(starts[0]-1, MaxDepth+1) {
		keys[Numbered(LogPrefix, starts[0]-1-back)] = true
	}
	for _, start := range starts {
		for back := range min(start, MaxDepth+1) {
			keys[Numbered(CopyPrefix, start-back)] = true
		}
	}
	return keys, err
}

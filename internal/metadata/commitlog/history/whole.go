package history

import (
	"context"
	"fmt"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

// Tools copy a bucket in the order of its keys. A copy that has not ended lacks the log's last entries, and
// also the marks that would show it, so it looks like a whole, earlier state. Therefore each rebuild writes
// two objects that sort last, and then one under StartPrefix, which sorts before the log and the epochs.
// A bucket that has the one and neither of the others is not whole.
//
// A second sync finds those two objects there already. So each mark is also noted under a key that sorts first,
// and the sync brings that before the entries that it lacks. The mark itself still sorts after the log,
// where it shows that a copy of a running store has missed entries.

// LastKeys sort after all others of the store.
func LastKeys() []string { return checkpoint.BothCopies(wholePrefix + "end") }

// WriteLastKeys stores both.
func WriteLastKeys(ctx context.Context, bucket backing.Bucket) error {
	for _, key := range LastKeys() {
		if err := bucket.Put(ctx, key, backing.AnyEncryption); err != nil {
			return err
		}
	}
	return nil
}

// CheckWhole returns ErrIncomplete for such a copy. It also reports whether the bucket has both of the last keys.
func CheckWhole(ctx context.Context, bucket backing.Bucket) (hasBoth bool, err error) {
	missing, err := absent(ctx, bucket, wholePrefix, LastKeys())
	if err != nil || len(missing) < len(LastKeys()) {
		return len(missing) == 0, err
	}
	starts, err := ListNumbers(ctx, bucket, StartPrefix, 1)
	if err != nil || len(starts) == 0 {
		return false, err
	}
	// Another rebuild may have written all three since the first listing.
	missing, err = absent(ctx, bucket, wholePrefix, LastKeys())
	if err != nil || len(missing) < len(LastKeys()) {
		return false, err
	}
	return false, fmt.Errorf("%w: %s is missing, and so is its copy, as in a copy of the bucket that has not ended", checkpoint.ErrIncomplete, missing[0])
}

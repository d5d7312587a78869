package history

import (
	"context"
	"fmt"
	"slices"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
)

// NamesAtOnce is how many entries AnyNameless reads side by side.
const NamesAtOnce = 32

// AnyNameless reports whether a judge without a name made any of some applied entries. Until a checkpoint covers
// that, the tables may hold an acknowledged write which the bucket lacks. See catalog/nameless.go.
func AnyNameless(ctx context.Context, bucket backing.Bucket, first, last uint64) (bool, error) {
	for ; first <= last; first += NamesAtOnce {
		count := int(min(last-first+1, NamesAtOnce))
		run, err := Fetch(ctx, bucket, first, count, last)
		switch {
		case err != nil:
			return false, err
		case slices.ContainsFunc(run.Entries, func(e catalog.Entry) bool { return e.Nameless() }):
			return true, nil
		case len(run.Entries) < count:
			return false, fmt.Errorf("entry %d is no longer in the log", first+uint64(len(run.Entries)))
		}
	}
	return false, nil
}

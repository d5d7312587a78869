package history

import (
	"context"
	"iter"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
)

// readAtOnce is how many entries ReadApplied reads side by side.
const readAtOnce = 32

// ReadApplied yields some applied entries in runs. The last run is short if the log no longer has them all.
func ReadApplied(ctx context.Context, bucket backing.Bucket, first, last uint64) iter.Seq2[[]catalog.Entry, error] {
	return func(yield func([]catalog.Entry, error) bool) {
		for ; first <= last; first += readAtOnce {
			count := int(min(last-first+1, readAtOnce))
			run, err := Fetch(ctx, bucket, first, count, last)
			if !yield(run.Entries, err) || err != nil || len(run.Entries) < count {
				return
			}
		}
	}
}

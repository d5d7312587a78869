package history

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
)

// NamesAtOnce is how many entries ReadApplied reads side by side.
const NamesAtOnce = 32

// ReadApplied yields some applied entries in runs. The last run is short if the log no longer has them all.
func ReadApplied(ctx context.Context, bucket backing.Bucket, first, last uint64) iter.Seq2[[]catalog.Entry, error] {
	return func(yield func([]catalog.Entry, error) bool) {
		for ; first <= last; first += NamesAtOnce {
			count := int(min(last-first+1, NamesAtOnce))
			run, err := Fetch(ctx, bucket, first, count, last)
			if !yield(run.Entries, err) || err != nil || len(run.Entries) < count {
				return
			}
		}
	}
}

// AnyNameless reports whether a judge without a name made any of some applied entries. Until a checkpoint covers
// that, the tables may hold an acknowledged write which the bucket lacks. See catalog/nameless.go.
func AnyNameless(ctx context.Context, bucket backing.Bucket, first, last uint64) (bool, error) {
	for entries, err := range ReadApplied(ctx, bucket, first, last) {
		if err != nil || slices.ContainsFunc(entries, func(e catalog.Entry) bool { return e.Nameless() }) {
			return err == nil, err
		}
		first += uint64(len(entries))
	}
	if first <= last {
		return false, fmt.Errorf("entry %d is no longer in the log", first)
	}
	return false, nil
}

package history

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
)

// entriesPerListing fit one page.
const (
	entriesPerListing = 999
	parallelListings  = 32
)

// LastUnlisted returns the last number from first to last that has neither an entry nor a copy in the listings, or 0.
// It goes backwards, since most of the numbers that a new gateway asks about have been truncated.
func LastUnlisted(ctx context.Context, bucket backing.Bucket, first, last uint64) (uint64, error) {
	for width := 1; last >= first; width = min(4*width, parallelListings) {
		var missing [parallelListings]uint64
		var listings errgroup.Group
		for i := 0; i < width && last >= first; i++ {
			from, to := last-min(last-first, entriesPerListing-1), last
			listings.Go(func() (err error) {
				missing[i], err = lastUnlistedIn(ctx, Insistent{Bucket: bucket}, from, to)
				return err
			})
			last = from - 1
		}
		err := listings.Wait()
		if highest := slices.Max(missing[:]); highest > 0 || err != nil {
			return highest, err
		}
	}
	return 0, nil
}

func lastUnlistedIn(ctx context.Context, bucket backing.Bucket, first, last uint64) (uint64, error) {
	listed := map[uint64]bool{}
	for _, prefix := range []string{LogPrefix, CopyPrefix} {
		for entries, err := range backing.Pages(ctx, bucket, prefix, Numbered(prefix, first-1)) {
			if err != nil {
				return 0, err
			}
			reached := false
			for _, e := range entries {
				if number, ok := NumberIn(e.Key, prefix); ok && e.Size > 0 {
					listed[number] = true
				}
				reached = e.Key >= Numbered(prefix, last)
			}
			if reached {
				break
			}
		}
		for last >= first && listed[last] {
			last--
		}
		if last < first {
			return 0, nil
		}
	}
	return last, nil
}

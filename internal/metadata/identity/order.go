package identity

import (
	"context"
	"fmt"
	"slices"

	"mayfly/internal/backing"
)

// CheckOrder returns ErrMismatch if a bucket's servers are named in another order than its segments were dealt in.
//
// It is for a backup, whose servers have no labels. It goes by most of each server's segments, so that a stray one shuts nobody out.
// It repeats requests that fail for a passing reason.
func CheckOrder(ctx context.Context, bucket backing.Bucket) error {
	bucket = backing.EachWithRetry(bucket)
	for i, server := range backing.Servers(bucket)[1:] { // the first is known by all else that it holds
		place := i + 1
		keys, err := sampleSegments(ctx, server)
		if err != nil {
			return err
		}
		sampled := len(keys)
		misplaced := slices.DeleteFunc(keys, func(key string) bool { return backing.PlaceOf(bucket, key) == place })
		if 2*len(misplaced) > sampled {
			return fmt.Errorf("%w: its servers are named in another order than before: %s is on server %d, where the list has it on server %d",
				ErrMismatch, misplaced[0], place+1, backing.PlaceOf(bucket, misplaced[0])+1)
		}
	}
	return nil
}

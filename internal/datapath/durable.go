package datapath

import (
	"context"
	"fmt"

	"mayfly/internal/backing"
	"mayfly/internal/stripe"
)

// parallelProbes is how many of one blob's segments are looked for at once.
// It is a round number that was not measured.
const parallelProbes = 8

// Durable reports whether the bucket holds every segment of a blob.
func (t *Tier) Durable(ctx context.Context, blob stripe.Blob) (bool, error) {
	lacking, err := backing.Lacking(ctx, t.cfg.Bucket, []stripe.Blob{blob}, parallelProbes)
	if err != nil {
		return false, fmt.Errorf("%w: %v", ErrUnavailable, err)
	}
	return len(lacking) == 0, nil
}

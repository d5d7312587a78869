package datapath

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/stripe"
)

// parallelProbes is how many of one blob's segments are looked for at once.
// It is a round number that was not measured.
const parallelProbes = 4

// Durable reports whether the bucket holds every segment of a blob. It need not read them,
// because the bucket stores a segment whole or not at all.
func (t *Tier) Durable(ctx context.Context, blob stripe.Blob) (bool, error) {
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(parallelProbes)
	for _, key := range blob.SegmentKeys() {
		probes.Go(func() error { return t.probe(ctx, key) })
	}
	switch err := probes.Wait(); {
	case err == nil:
		return true, nil
	case errors.Is(err, backing.ErrNotFound):
		return false, nil
	default:
		return false, fmt.Errorf("%w: %v", ErrUnavailable, err)
	}
}

// probe returns nil if the bucket holds key.
func (t *Tier) probe(ctx context.Context, key string) error {
	first, err := t.cfg.Bucket.GetRange(ctx, key, 0, 1)
	if err != nil {
		return err
	}
	defer first.Close()
	_, err = io.Copy(io.Discard, first) // so that the connection can be used again
	return err
}

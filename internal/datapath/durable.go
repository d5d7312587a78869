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

// Durable reports whether the bucket holds every segment of a blob. It need not read them, because the
// bucket has verified their checksums. It asks for their last bytes: earlier versions sent no checksums,
// and on some servers left segments that were cut short.
func (t *Tier) Durable(ctx context.Context, blob stripe.Blob) (bool, error) {
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(parallelProbes)
	for _, segment := range blob.Segments() {
		probes.Go(func() error { return t.probe(ctx, segment) })
	}
	switch err := probes.Wait(); {
	case err == nil:
		return true, nil
	case errors.Is(err, backing.ErrNotFound), errors.Is(err, backing.ErrPastEnd):
		return false, nil
	default:
		return false, fmt.Errorf("%w: %v", ErrUnavailable, err)
	}
}

// probe returns nil if the bucket holds a segment up to its end.
func (t *Tier) probe(ctx context.Context, segment stripe.Segment) error {
	last, err := t.cfg.Bucket.GetRange(ctx, segment.Key, segment.Size-1, 1)
	if err != nil {
		return err
	}
	defer last.Close()
	n, err := io.Copy(io.Discard, last)
	if err == nil && n == 0 {
		return backing.ErrPastEnd
	}
	return err
}

package gateway

import (
	"context"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/identity"
)

// defendEvery is less than would-be founders wait for an answer. See etcdnode/epoch.go.
const defendEvery = 2 * time.Second

// keepDefending does what the catalog's members cannot while they are cut off from the bucket, and gateways are not.
func (g *gateway) keepDefending(ctx context.Context) error {
	for ctx.Err() == nil {
		if !g.bucket.Passed() {
			sleep.For(ctx, askAgainAfter)
			continue
		}
		next := time.Now().Add(defendEvery)
		_ = defend(ctx, g.bucket, g.catalog) // trouble with either is reported in other ways
		sleep.For(ctx, time.Until(next))
	}
	return nil
}

// defend keeps a second catalog from opening while c serves, and ends c's service if one has opened.
func defend(ctx context.Context, bucket backing.Bucket, c *catalog.Catalog) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	epochs, err := identity.ListEpochs(ctx, bucket)
	if err != nil {
		return err
	}
	c.NoteOpened(epochs.Opened)
	if len(epochs.Challenges) == 0 {
		return nil
	}
	// This linearizable read proves that the catalog was still alive after the listing.
	if _, err := c.Snapshot(ctx); err != nil {
		return err
	}
	return bucket.Delete(ctx, epochs.Challenges...)
}

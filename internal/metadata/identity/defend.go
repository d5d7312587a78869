package identity

import (
	"context"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
)

// Defend keeps a second catalog from opening while c serves, and ends c's service if one has opened.
func Defend(ctx context.Context, bucket backing.Bucket, c *catalog.Catalog) error {
	epochs, err := ListEpochs(ctx, bucket)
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

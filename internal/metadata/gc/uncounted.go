package gc

import (
	"context"
	"slices"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/stripe"
)

// spareUncounted takes out of releases the blobs that a version still names.
//
// At level 0 the catalog may hold a copy that it has not counted (catalog/nameless.go), whose bytes are then released with
// its source. They are released again with the copy. From level 1 on the counts are right, and nothing is scanned.
func (c *Collector) spareUncounted(ctx context.Context, releases []catalog.Release) error {
	snapshot, err := c.cfg.Catalog.Snapshot(ctx)
	if err != nil || snapshot.Head.Level > 0 {
		return err
	}
	named := map[stripe.Blob]bool{}
	minutes := stripe.Minutes{From: stripe.AllMinutes().To}
	for _, r := range releases {
		for _, b := range r.Blobs {
			named[b] = false
			minutes = stripe.Minutes{From: min(minutes.From, b.Content.Minute()), To: max(minutes.To, b.Content.Minute()+1)}
		}
	}
	_, err = snapshot.LiveBlobsIn(ctx, minutes, func(b stripe.Blob) error {
		if _, released := named[b]; released {
			named[b] = true
		}
		return nil
	})
	for i, r := range releases {
		releases[i].Blobs = slices.DeleteFunc(r.Blobs, func(b stripe.Blob) bool { return named[b] })
	}
	return err
}

package gc

// A backup that was killed leaves segments in its target that the last finished backup does not name. If the target
// is then opened as a store, they may be most of the bucket, and the sweep's brake would take that for a damaged catalog.
//
// So the members that open such a target leave a note, and the first sweeps take all orphans, however many.

import (
	"context"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/stripe"
)

const leftoversKey = identity.BackupPrefix + "leftovers"

// NoteLeftovers records that the bucket may hold any number of segments beside those of its last finished backup.
func NoteLeftovers(ctx context.Context, bucket backing.Bucket) error {
	return bucket.Put(ctx, leftoversKey, backing.AnyEncryption, []byte("A backup to this bucket was not finished. The store deletes what it left.\n"))
}

// ForgetLeftovers gives the sweep its brake back. It is for a salvage, after which orphans may be the bytes of lost writes.
func ForgetLeftovers(ctx context.Context, bucket backing.Bucket) error {
	return bucket.Delete(ctx, leftoversKey)
}

// hasLeftovers asks the bucket only until it has found no note for this opening of the catalog.
func (c *Collector) hasLeftovers(ctx context.Context, opening catalog.Opening) (bool, error) {
	if opening == c.withoutLeftovers || opening.Number == 0 {
		return false, nil
	}
	_, noted, err := backing.Find(ctx, c.cfg.Bucket, leftoversKey)
	if err == nil && !noted {
		c.withoutLeftovers = opening
		return false, nil
	}
	return err == nil, err
}

// sweepLeftovers is a sweep of the whole bucket without the brake. It deletes the note unless it had to leave some orphans for the next.
func (c *Collector) sweepLeftovers(ctx context.Context, snapshot *catalog.Snapshot) error {
	found, _, err := c.findOrphans(ctx, snapshot, stripe.AllMinutes())
	if err != nil {
		return err
	}
	mayBeMore := found.segments() > maxSuspects/2 // some of a full load may have been in use
	if err := c.removeOrphans(ctx, found, stripe.AllMinutes()); err != nil || mayBeMore {
		return err
	}
	return c.cfg.Bucket.Delete(ctx, leftoversKey)
}

package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// A bucket may be put back to an earlier state under a running catalog. To the upkeep that looks like lost
// entries and orphans, and it would replace the restored log and delete the restored bytes. If the later
// versions' bytes went with their entries, a key would then have neither version. So when entries
// are gone with their copies, the upkeep first looks for the bytes of open uploads, and of what was written since the checkpoint.
// If all are there, the catalog's state is whole, and it is the one that clients were told of.

const (
	parallelLooks = 64
	headsPerLook  = 32
	// widestLook, in HEADs, lists all folders of segments in three rounds.
	widestLook = 96 * backing.ListingWeight
	// segmentsAtOnce bounds the versions that are looked for together, and so their memory. The more
	// they are, the more of them one page of a listing shows.
	segmentsAtOnce = 100_000
)

// CheckNotPutBack fails if entries and bytes are both gone, and from then on so does every read of this
// gateway's catalog. Call it before anything is deleted that an earlier state of the store may need.
func (k *Keeper) CheckNotPutBack(ctx context.Context) error {
	snapshot, err := k.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	m, lost, err := k.lostEntry(ctx, snapshot.Head.Number)
	if err != nil || lost == 0 {
		return err
	}
	// Writes are refused until this ends, so the looks run side by side.
	looks, ctx := errgroup.WithContext(ctx)
	looks.SetLimit(parallelLooks)
	look := func(what string, isGone func() (bool, error)) error {
		looks.Go(func() error {
			gone, err := isGone()
			if err != nil || !gone {
				return err
			}
			return k.cfg.Catalog.NoteWentBack(fmt.Sprintf("it lacks entry %d, and the bytes of %s", lost, what))
		})
		return ctx.Err()
	}
	var recent recentVersions
	lookForRecent := func() error {
		suspects, err := recent.lacking(ctx, k.cfg.Bucket)
		for _, v := range suspects {
			err = look(fmt.Sprintf("%q", v.bucket.Name+"/"+v.key), func() (bool, error) { return k.stillHolds(ctx, v) })
		}
		return err
	}
	err = snapshot.Buckets(ctx, func(b object.Bucket) error {
		err := snapshot.Uploads(ctx, b.Name, func(u object.Upload) error {
			return look(fmt.Sprintf("a part of %q", b.Name+"/"+u.Key), func() (bool, error) { return k.partIsGone(ctx, snapshot, b.BucketRef, u) })
		})
		if err != nil {
			return err
		}
		return k.cfg.Catalog.RecentVersions(ctx, b.Name, func() uint64 { return m.Position.Stamp + 1 }, func(v object.Version) error {
			recent.add(b.BucketRef, v)
			if recent.segments < segmentsAtOnce {
				return nil
			}
			return lookForRecent()
		})
	})
	if err == nil {
		err = lookForRecent()
	}
	return cmp.Or(looks.Wait(), err)
}

// recentVersions are those whose bytes are still to be looked for.
type recentVersions struct {
	versions []versionAt
	blobs    []stripe.Blob
	segments int
}

type versionAt struct {
	bucket  object.BucketRef
	key     string
	content stripe.ContentID
	blobs   stripe.ContentID // their name
}

func (r *recentVersions) add(b object.BucketRef, v object.Version) {
	r.versions = append(r.versions, versionAt{b, v.Key, v.Content, stripe.NameOf(v.Blobs)})
	r.blobs = append(r.blobs, v.Blobs...)
	r.segments += stripe.CountSegments(v.Blobs)
}

// lacking returns the versions that the bucket does not hold whole, and empties r.
func (r *recentVersions) lacking(ctx context.Context, bucket backing.Bucket) ([]versionAt, error) {
	all := *r
	*r = recentVersions{}
	blobs, err := backing.Lacking(ctx, bucket, all.blobs, widestLook)
	gone := map[stripe.ContentID]bool{}
	for _, b := range blobs {
		gone[b.Content] = true
	}
	return slices.DeleteFunc(all.versions, func(v versionAt) bool { return !gone[v.content] }), err
}

// lostEntry returns the newest checkpoint, and a number from there to last that has neither an entry nor a copy, or 0.
func (k *Keeper) lostEntry(ctx context.Context, last uint64) (m manifest, lost uint64, _ error) {
	m, err := history.NewestCheckpoint(ctx, k.cfg.Bucket)
	if errors.Is(err, checkpoint.ErrIncomplete) {
		return m, 0, nil // no earlier state of the bucket was like that
	}
	if err != nil {
		return m, 0, err
	}
	lost, err = history.LastUnlisted(ctx, k.cfg.Unguarded, m.Position.Number+1, last)
	if err != nil || lost == 0 {
		return m, 0, err
	}
	if truncated, err := history.Covered(ctx, k.cfg.Bucket, lost); truncated || err != nil {
		return m, 0, err
	}
	return m, lost, nil
}

// stillHolds is false for a version that has been replaced, whose bytes may have been collected.
func (k *Keeper) stillHolds(ctx context.Context, v versionAt) (bool, error) {
	found, err := k.cfg.Catalog.Lookup(ctx, v.bucket, v.key)
	return found.Version != nil && stripe.NameOf(found.Version.Blobs) == v.blobs, err
}

// partIsGone looks for the bytes of an upload's parts and of its loan. It is false for those that the upload has given up since.
func (k *Keeper) partIsGone(ctx context.Context, before *catalog.Snapshot, b object.BucketRef, u object.Upload) (bool, error) {
	parts, err := before.PartsAndLoan(ctx, u)
	if err != nil {
		return false, err
	}
	gone, err := backing.Lacking(ctx, k.cfg.Bucket, catalog.BlobsKeptBy(parts...), headsPerLook)
	if err != nil || len(gone) == 0 {
		return false, err
	}
	_, now, err := k.cfg.Catalog.Upload(ctx, b, u.Key, u.ID)
	if _, closed := errors.AsType[object.Refusal](err); closed {
		return false, fmt.Errorf("an upload of %q has just ended, and may have made a version without bytes", b.Name+"/"+u.Key)
	}
	if err == nil {
		parts, err = now.PartsAndLoan(ctx, u)
	}
	isGone := func(b stripe.Blob) bool { return slices.Contains(gone, b) }
	return err == nil && slices.ContainsFunc(catalog.BlobsKeptBy(parts...), isGone), err
}

package salvage

// A lost table takes deletions with it, so older tables bring records back. If a bucket's name has changed hands in that
// table, one account's bucket would then hold another's objects. Either of two records may be the one that is back:
//
//   - The former owner's objects. Their stamps are lower than the bucket's incarnation, and they are moved aside.
//   - The former owner's bucket. The present owner is then charged for more than the records give to that
//     account, and the operator must say who gets the bucket. That one gets only the objects that the loss cannot have brought
//     back, and those that were written after any of them. The others are moved aside.

import (
	"context"
	"slices"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
)

// claimants returns, by a bucket's name, the accounts beside its owner that may have been charged for it.
// It must read the catalog before anything has counted that again.
func claimants(ctx context.Context, c *catalog.Catalog) (map[string][]string, error) {
	snapshot, err := c.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	accounts, err := snapshot.Accounts(ctx)
	if err != nil {
		return nil, err
	}
	buckets, err := snapshot.ListBuckets(ctx)
	used := map[catalog.Holder]catalog.Amount{}
	for _, a := range accounts {
		used[a.Holder] = a.Used
	}
	for _, b := range buckets { // which leaves each user with what no bucket explains
		all, part := used[catalog.Holder{User: b.Owner}], used[catalog.Holder{Bucket: b.Name}]
		used[catalog.Holder{User: b.Owner}] = catalog.Amount{Objects: all.Objects - part.Objects, Bytes: all.Bytes - part.Bytes}
	}
	found := map[string][]string{}
	for _, a := range accounts {
		if a.Bucket != "" || used[a.Holder].Objects <= 0 {
			continue
		}
		for _, b := range buckets {
			holds, unexplained := used[catalog.Holder{Bucket: b.Name}].Objects, used[catalog.Holder{User: b.Owner}] != catalog.Amount{}
			// The former owner's account can fit too, if its objects were as many and as large.
			fits := used[catalog.Holder{Bucket: b.Name}] == used[a.Holder]
			if (unexplained || fits) && b.Owner != a.User && holds > 0 && holds <= used[a.Holder].Objects {
				found[b.Name] = append(found[b.Name], a.User)
			}
		}
	}
	return found, err
}

// findRevived makes ownerless each bucket that has claimants, or a version from before its first known incarnation.
// The entries may show an incarnation whose record is lost.
func (r *salvager) findRevived(ctx context.Context, bucket backing.Bucket, claimants map[string][]string, entries []catalog.Entry) error {
	starts, err := history.ListStarts(ctx, bucket)
	if err != nil {
		return err
	}
	snapshot, err := r.catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	buckets, err := snapshot.ListBuckets(ctx)
	if err != nil {
		return err
	}
	for _, b := range buckets {
		r.noteOwner(b.BucketRef, b.Owner)
	}
	for _, e := range entries {
		for _, ref := range e.Buckets {
			r.noteOwner(ref, "")
		}
	}
	for name, accounts := range claimants {
		r.ownerless[name] = true
		r.askers[name] = append(r.askers[name], accounts...)
	}
	for name, known := range r.owners {
		first := known.first()
		given := slices.ContainsFunc(starts, func(s history.Start) bool { return isGivenBy(first, s.Number) })
		r.byStamp[name] = func(stamp uint64) uint64 {
			if given { // together with objects that are older
				stamp = max(stamp, first)
			}
			return known.at(stamp)
		}
		err := snapshot.Versions(ctx, name, "", func(v object.Version) error {
			if r.byStamp[name](v.Stamp) == 0 {
				known[0] = ""
				r.ownerless[name] = true
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// divideClaimed follows findRevived. If nothing shows where a claimed bucket's last incarnation began, it lets that begin
// with the first version that is certainly its own. Nobody is then known to own the earlier ones.
func (r *salvager) divideClaimed(ctx context.Context, bucket backing.Bucket, left checkpoint.Manifest, claimants map[string][]string) error {
	if len(claimants) == 0 {
		return nil
	}
	above, err := tables.AboveLost(ctx, bucket, left)
	if err != nil {
		return err
	}
	certain, err := tables.NewScratch(ctx, bucket, above)
	if err != nil {
		return err
	}
	defer certain.Close()
	for name := range claimants {
		known, begins := r.owners[name], left.Position.Stamp+1
		recorded, err := r.incarnationOf(ctx, name)
		if err != nil {
			return err
		}
		if known.at(left.Position.Stamp) != recorded {
			continue
		}
		err = r.catalog.Versions(ctx, name, "", func(v object.Version) error {
			record := catalog.VersionRecord(name, v)
			found, _, err := certain.Get(ctx, record.Key)
			if err != nil || found[0] == nil {
				return err
			}
			return catalog.AsVersions(name, func(stored object.Version) error { // whose record may be of an earlier format
				if slices.Equal(catalog.VersionRecord(name, stored).Value, record.Value) {
					begins = min(begins, max(v.Stamp, recorded))
				}
				return nil
			})(catalog.Pair{Key: record.Key, Value: found[0]})
		})
		if err != nil {
			return err
		}
		known[recorded] = ""
		r.noteOwner(object.BucketRef{Name: name, Incarnation: begins}, "")
	}
	return nil
}

// isGivenBy reports whether the salvage that had a claim has made an incarnation. See give.
// It took the first free number, which is at most one appender's entries beyond the log's end.
func isGivenBy(incarnation, claim uint64) bool {
	return incarnation%history.MaxCommands == 0 && history.SalvagedAt(claim)-incarnation/history.MaxCommands <= history.MaxDepth
}

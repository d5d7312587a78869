package salvage

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// parallelLooks is how many candidates are looked for in the bucket at once.
const parallelLooks = 64

// salvager makes the first checkpoint of a new history, from a state that the store once had and the
// entries that cannot be applied to it. Nobody else may use its catalog.
//
// Such an entry may have been void, or be of another history, and a lost one may have copied what it
// replaced. So a salvager applies none of them. Instead:
//
//   - Every key that such an entry changes is put in doubt (see object.Placeholder).
//   - Every version that the key may have held is kept as a private object in the key's bucket.
//   - A bucket whose owner is not known gets one only from the operator.
//   - Whatever could delete or publish data on the strength of an outdated setting is dropped.
//
// See journal/salvage.md.
type salvager struct {
	*catalog.Editor
	catalog *catalog.Catalog

	suspects map[suspectKey]*suspect
	// versions has one copy of each candidate, by its record, so that copies back and forth add none.
	versions  map[string]*object.Version
	ownerless map[string]bool
	// askers has, for each bucket, the accounts that a surviving record gives it to.
	askers map[string][]string
	// unsettled are the buckets whose record such an entry changes.
	unsettled map[string]bool
	// quotas describe the changes of quotas that such entries show.
	quotas map[string]bool
	// owners are by a bucket's name. origins has the incarnations to which each candidate and key in doubt belongs. See owners.go.
	owners  map[string]owners
	origins map[suspectKey][]uint64
	// byStamp gives the incarnation of each of a bucket's versions, if a table is lost. See revived.go.
	byStamp map[string]func(uint64) uint64
}

type suspectKey struct{ bucket, key string }

// suspect is a key that such an entry changes.
type suspect struct {
	candidates []*object.Version          // the oldest first
	origins    map[*object.Version]uint64 // the incarnation of each
	deleted    bool                       // by the last entry that changes it
}

// Findings is what the operator must be told.
type Findings struct {
	Doubts []Doubt `json:"doubts"`
	// Dropped says which settings have to be made again.
	Dropped   []string    `json:"dropped"`
	Ownerless []Ownerless `json:"ownerless_buckets"`
	Moved     []Moved     `json:"moved,omitempty"`
}

// Doubt is a key that answers with object.ErrInDoubt until it is written or deleted.
type Doubt struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	// Candidates are the keys, in the same bucket, of the versions that it may have held, the oldest first.
	Candidates []string `json:"candidates"`
}

// Ownerless is a bucket whose owner is not known.
type Ownerless struct {
	Bucket string `json:"bucket"`
	// AskedBy are the accounts that may have had its name. Any of them may have deleted it since.
	AskedBy []string `json:"asked_by"`
}

// newSalvager starts from a catalog that holds the records of a checkpoint, whole or not, and any entries that could be applied to it.
func newSalvager(ctx context.Context, c *catalog.Catalog) (*salvager, error) {
	editor, err := c.Edit(ctx)
	if err != nil {
		return nil, err
	}
	r := &salvager{
		Editor: editor, catalog: c, suspects: map[suspectKey]*suspect{}, versions: map[string]*object.Version{},
		ownerless: map[string]bool{}, askers: map[string][]string{}, unsettled: map[string]bool{},
		quotas: map[string]bool{}, owners: map[string]owners{}, origins: map[suspectKey][]uint64{}, byStamp: map[string]func(uint64) uint64{},
	}
	return r, nil
}

// suspectIntents comes before distrust. Each intent may have been acknowledged, or have been cancelled by an entry that is lost.
func (r *salvager) suspectIntents(ctx context.Context) error {
	intended, err := r.IntendedChanges(ctx)
	if err != nil {
		return err
	}
	return r.suspect(ctx, intended)
}

// distrust notes what an entry changes. Give it the entries in the order of their numbers.
func (r *salvager) distrust(ctx context.Context, e catalog.Entry) error {
	buckets, bucketsErr := e.BucketChanges()
	versions, versionsErr := e.VersionChanges()
	if err := cmp.Or(catalog.CheckLevel(e.Totals.Level), bucketsErr, versionsErr, r.noteQuotas(ctx, e), r.KeepTokens(ctx, e)); err != nil {
		return err
	}
	for _, ref := range e.Buckets {
		r.noteOwner(ref, "")
		known, err := r.trusted(ctx, ref.Name)
		if err != nil {
			return err
		}
		if known == nil || known.BucketRef != ref { // somebody has created the bucket since
			r.ownerless[ref.Name] = true
		}
	}
	for name, b := range buckets {
		known, err := r.trusted(ctx, name)
		if err != nil {
			return err
		}
		if b != nil && (known == nil || known.BucketRef != b.BucketRef || known.Owner != b.Owner) {
			r.ownerless[name] = true
			r.noteOwner(b.BucketRef, b.Owner)
			r.askers[name] = append(r.askers[name], b.Owner)
		} else {
			r.unsettled[name] = true
		}
	}
	return r.suspect(ctx, versions)
}

// trusted returns the bucket that the catalog has under a name, or nil, and notes its owner.
func (r *salvager) trusted(ctx context.Context, name string) (*object.Bucket, error) {
	b, err := r.Bucket(ctx, name)
	if b != nil && r.byStamp[name] == nil { // or else revived.go has decided what the record proves
		r.noteOwner(b.BucketRef, b.Owner)
	}
	return b, err
}

// incarnationOf returns that of the trusted bucket, or 0.
func (r *salvager) incarnationOf(ctx context.Context, name string) (uint64, error) {
	b, err := r.trusted(ctx, name)
	if b == nil {
		return 0, err
	}
	return b.Incarnation, err
}

// originOf returns the incarnation of a version that the catalog has in a bucket, which is the trusted one unless a table is lost.
func (r *salvager) originOf(bucket string, v object.Version, trusted uint64) uint64 {
	if byStamp := r.byStamp[bucket]; byStamp != nil {
		return byStamp(v.Stamp)
	}
	return trusted
}

// suspect adds to what keys may have held.
func (r *salvager) suspect(ctx context.Context, changes []catalog.VersionChange) error {
	for _, c := range changes {
		name := suspectKey{c.Bucket, c.Key}
		if r.suspects[name] == nil {
			held, err := r.Version(ctx, c.Bucket, c.Key)
			if err != nil {
				return err
			}
			incarnation, err := r.incarnationOf(ctx, c.Bucket)
			if err != nil {
				return err
			}
			if held != nil {
				incarnation = r.originOf(c.Bucket, *held, incarnation)
			}
			r.suspects[name] = &suspect{origins: map[*object.Version]uint64{}}
			r.add(r.suspects[name], held, incarnation)
		}
		var incarnation uint64
		if c.Version != nil {
			incarnation = r.owners[c.Bucket].at(c.Version.Stamp)
		}
		r.add(r.suspects[name], c.Version, incarnation)
	}
	return nil
}

// add takes nil for a deletion.
func (r *salvager) add(k *suspect, v *object.Version, incarnation uint64) {
	k.deleted = v == nil
	if v == nil {
		return
	}
	if candidate := r.candidate(*v); !slices.Contains(k.candidates, candidate) {
		k.candidates = append(k.candidates, candidate)
		k.origins[candidate] = incarnation
	}
}

// candidate returns the one private copy of a version.
func (r *salvager) candidate(v object.Version) *object.Version {
	v.ACL = ""
	v.First = false
	v.Stamp = r.Head().Stamp + 1 // not 0, which in an expiry's condition would match every later version
	record := string(catalog.VersionRecord("", v).Value)
	if r.versions[record] == nil {
		r.versions[record] = &v
	}
	return r.versions[record]
}

// finish puts the keys in doubt, and makes the catalog fit to be a checkpoint.
//
// Open uploads end, since a candidate may have their parts. The queue of releases goes for a like reason: what is really
// garbage is left to the sweep. The receipts and fences go too, since no old command can be applied again.
func (r *salvager) finish(ctx context.Context, bucket backing.Bucket, now time.Time) (f Findings, err error) {
	if f.Doubts, err = r.putInDoubt(ctx, bucket, now); err != nil {
		return f, err
	}
	if f.Dropped, err = r.dropSettings(ctx); err != nil {
		return f, err
	}
	if err := r.Finish(ctx); err != nil {
		return f, err
	}
	f.Ownerless, err = r.findOwnerless(ctx)
	return f, err
}

func (r *salvager) putInDoubt(ctx context.Context, bucket backing.Bucket, now time.Time) ([]Doubt, error) {
	whole, err := r.stillStored(ctx, bucket)
	if err != nil {
		return nil, err
	}
	doubts := []Doubt{}
	for _, name := range slices.SortedFunc(maps.Keys(r.suspects), func(a, b suspectKey) int {
		return strings.Compare(a.bucket+"/"+a.key, b.bucket+"/"+b.key)
	}) {
		k := r.suspects[name]
		left := slices.DeleteFunc(slices.Clone(k.candidates), func(v *object.Version) bool { return !whole[v] })
		change := catalog.VersionChange{Bucket: name.bucket, Key: name.key}
		if !k.deleted || len(left) > 0 { // or else there is nothing to pick but the deletion
			placeholder := object.Placeholder(name.key, now)
			for _, v := range k.candidates {
				placeholder.NoteRival(v.LatestDate())
			}
			change.Version = r.candidate(placeholder)
			if !k.deleted {
				r.origins[name] = []uint64{k.origins[k.candidates[len(k.candidates)-1]]}
			}
			keys, err := r.keep(ctx, name, left)
			if err != nil {
				return nil, err
			}
			doubts = append(doubts, Doubt{Bucket: name.bucket, Key: name.key, Candidates: keys})
		}
		if err := r.SetVersion(ctx, change); err != nil {
			return nil, err
		}
	}
	return doubts, nil
}

// keep stores a key's candidates, under the first names that no object has, or is in doubt to have.
func (r *salvager) keep(ctx context.Context, of suspectKey, candidates []*object.Version) ([]string, error) {
	candidates = slices.DeleteFunc(candidates, (*object.Version).InDoubt) // those of an earlier salvage are still there
	keys := []string{}
	for n := 1; len(keys) < len(candidates); n++ {
		key := fmt.Sprintf("%s%d", object.CandidatesOf(of.key), n)
		taken, err := r.Version(ctx, of.bucket, key)
		if err == nil && taken == nil && r.suspects[suspectKey{of.bucket, key}] == nil {
			err = r.SetVersion(ctx, catalog.VersionChange{Bucket: of.bucket, Key: key, Version: candidates[len(keys)]})
			origin := r.suspects[of].origins[candidates[len(keys)]]
			r.origins[suspectKey{of.bucket, key}] = []uint64{origin}
			r.origins[of] = append(r.origins[of], origin)
			keys = append(keys, key)
		}
		if err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// stillStored tells which candidates have all their bytes. Most of the others were replaced or refused, and have been collected.
func (r *salvager) stillStored(ctx context.Context, bucket backing.Bucket) (map[*object.Version]bool, error) {
	versions := slices.Collect(maps.Values(r.versions))
	found := make([]bool, len(versions))
	looks, ctx := errgroup.WithContext(ctx)
	looks.SetLimit(parallelLooks)
	for i, v := range versions {
		looks.Go(func() error {
			// Every segment is looked for, since the collector may have died halfway through a blob.
			gone, err := backing.Lacking(ctx, bucket, v.Blobs, backing.ListingWeight)
			found[i] = len(gone) == 0
			return err
		})
	}
	err := looks.Wait()
	whole := map[*object.Version]bool{}
	for i, v := range versions {
		whole[v] = found[i]
	}
	return whole, err
}

// findOwnerless adds the buckets that have versions and no record, as after the loss of a checkpoint's part.
func (r *salvager) findOwnerless(ctx context.Context) (all []Ownerless, _ error) {
	snapshot, err := r.catalog.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	accounts, err := snapshot.Accounts(ctx)
	if err != nil {
		return nil, err
	}
	buckets, err := snapshot.ListBuckets(ctx)
	owners := map[string]string{}
	for _, b := range buckets {
		owners[b.Name] = b.Owner
	}
	for _, a := range accounts {
		if _, owned := owners[a.Bucket]; a.Bucket != "" && a.Used.Objects > 0 && !owned {
			r.ownerless[a.Bucket] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.ownerless)) {
		asked := r.askers[name]
		if owner, owned := owners[name]; owned {
			asked = append(asked, owner)
		}
		all = append(all, Ownerless{Bucket: name, AskedBy: slices.Compact(slices.Sorted(slices.Values(asked)))})
	}
	return all, err
}

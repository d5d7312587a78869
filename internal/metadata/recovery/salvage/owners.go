package salvage

// A bucket's name may have changed hands among the entries that cannot be applied. All that its incarnations held is then
// under the one name, and no owner could be given that without another's objects. So the salvager notes each version's
// incarnation, and those of other owners are moved to buckets of their own.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
)

// Moved says where the objects are that another account had under a bucket's name.
type Moved struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// owners has the incarnations of one name, each with its owner if a surviving record shows that.
type owners map[uint64]string

func (r *salvager) noteOwner(b object.BucketRef, owner string) {
	if r.owners[b.Name] == nil {
		r.owners[b.Name] = owners{}
	}
	if r.owners[b.Name][b.Incarnation] == "" {
		r.owners[b.Name][b.Incarnation] = owner
	}
}

// at returns the incarnation in which a version got its stamp, or 0. An incarnation is the stamp of its creation.
func (o owners) at(stamp uint64) (found uint64) {
	for incarnation := range o {
		if incarnation <= stamp {
			found = max(found, incarnation)
		}
	}
	return found
}

func (o owners) first() uint64 { return slices.Min(slices.Collect(maps.Keys(o))) }

// GiveBuckets gives each Ownerless bucket to the account that owner names for it, unless that is "". It is then private, and has no settings.
func (s *Salvaged) GiveBuckets(ctx context.Context, owner func(bucket string) string) error {
	asked := s.Ownerless
	s.Ownerless = nil
	for _, b := range asked {
		if owner(b.Bucket) == "" {
			s.Ownerless = append(s.Ownerless, b)
		} else if err := s.divide(ctx, b.Bucket, owner); err != nil {
			return err
		}
	}
	if len(s.Moved) == 0 {
		return nil
	}
	return s.salvager.Finish(ctx) // which counts again
}

// divide gives a name to its owner, and the objects that others had under it to them.
func (s *Salvaged) divide(ctx context.Context, name string, owner func(bucket string) string) error {
	known, heir := s.salvager.owners[name], owner(name)
	last := known.at(^uint64(0))
	// An heir who has had none of the incarnations takes the place of the last one's owner.
	succeeds := !slices.Contains(slices.Collect(maps.Values(known)), heir)
	homes, heirs := map[uint64]string{}, map[string]string{name: heir}
	for incarnation, account := range known {
		aside := fmt.Sprintf("salvaged-%d-%d", s.number, incarnation)
		if incarnation%history.MaxCommands == 0 { // several names can have one that is unknown, or that a salvage has given
			aside += fmt.Sprintf("-%.6x", sha256.Sum256([]byte(name)))
		}
		if account == "" && incarnation != last {
			account = owner(aside)
		} else if account == "" || succeeds && account == known[last] {
			account = heir
		}
		if account != heir {
			homes[incarnation] = aside
			heirs[aside] = account
		}
	}
	filled, err := s.move(ctx, name, homes)
	if err != nil {
		return err
	}
	for _, aside := range filled {
		s.Moved = append(s.Moved, Moved{From: name, To: aside})
	}
	for _, bucket := range append(filled, name) {
		if err := s.give(ctx, bucket, heirs[bucket]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Salvaged) give(ctx context.Context, bucket, owner string) error {
	if owner == "" {
		s.Ownerless = append(s.Ownerless, Ownerless{Bucket: bucket})
		return nil
	}
	// No bucket may have had the incarnation, or a gateway that has run on would still admit the owner that it remembers.
	// This lies beyond the old history's stamps, and not beyond the one that the new history begins after.
	incarnation := history.SalvagedAt(s.number+1) * history.MaxCommands
	return s.salvager.SetBucket(ctx, object.Bucket{
		BucketRef: object.BucketRef{Name: bucket, Incarnation: incarnation}, Stamp: incarnation, Owner: owner, Created: time.Now(),
	})
}

// move takes the versions of some incarnations from a bucket to their homes, and returns the homes that have got any.
func (s *Salvaged) move(ctx context.Context, name string, homes map[uint64]string) ([]string, error) {
	trusted, err := s.salvager.incarnationOf(ctx, name)
	if err != nil || len(homes) == 0 {
		return nil, err
	}
	for _, home := range homes {
		if taken, err := s.salvager.Bucket(ctx, home); err != nil || taken != nil || s.salvager.owners[home] != nil {
			return nil, cmp.Or(err, fmt.Errorf("nothing was changed: salvage needs the name %q, which a bucket has", home))
		}
	}
	// This is for candidates and keys in doubt. Only the latter can have several.
	homesOf := func(key string) (all []string) {
		for _, incarnation := range s.salvager.origins[suspectKey{name, key}] {
			all = append(all, cmp.Or(homes[incarnation], name))
		}
		return slices.Compact(slices.Sorted(slices.Values(all)))
	}
	filled := map[string]bool{}
	err = s.catalog.Versions(ctx, name, "", func(v object.Version) error {
		err := s.salvager.SetVersion(ctx, catalog.VersionChange{Bucket: name, Key: v.Key})
		all := homesOf(v.Key)
		if len(all) == 0 {
			all = []string{cmp.Or(homes[s.salvager.originOf(name, v, trusted)], name)}
		}
		for _, home := range all {
			filled[home] = true
			err = errors.Join(err, s.salvager.SetVersion(ctx, catalog.VersionChange{Bucket: home, Key: v.Key, Version: &v}))
		}
		return err
	})
	s.moveDoubts(name, homesOf)
	delete(filled, name)
	return slices.Sorted(maps.Keys(filled)), err
}

func (s *Salvaged) moveDoubts(name string, homesOf func(key string) []string) {
	doubts := []Doubt{}
	for _, d := range s.Doubts {
		if d.Bucket != name {
			doubts = append(doubts, d)
			continue
		}
		for _, home := range homesOf(d.Key) {
			there := slices.DeleteFunc(slices.Clone(d.Candidates), func(key string) bool { return homesOf(key)[0] != home })
			doubts = append(doubts, Doubt{Bucket: home, Key: d.Key, Candidates: there})
		}
	}
	s.Doubts = doubts
}

package lineage

// A restore voids the notes that were written before it, and no later one. It is recorded while the members are stopped,
// so it cannot name them, and no clock is trusted to say which came first. Instead it is good for one use:
//
//  1. Before members rebuild from a bucket with a new restore, they record there which notes it replaces.
//  2. From then on it voids only those, and others of the same or an earlier catalog.
//  3. A note lists every restore that its member or a peer has known, in any bucket. None of those voids it, even if
//     the bucket is put back to before rule 1.
//  4. If most members' notes list a restore, they have served the history that it began. A note that lacks it
//     is then from a disk that has come back late, and is void.
//  5. Such a disk may also come back before the others have notes, or while one of them is down. So it is void too in the
//     catalog that has used the restore, or beside as many notes that list it, but only if it is older than that use.
//     A later one shows that the other history has gone on, as it does beside a drill.
//
// For example, a site fails over to its backup with restore A, and goes back with restore B. If it is later started
// on the backup by mistake, A is still there, but has been used, and the notes of the time since stop the store.

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/object"
)

// Restores are those that a bucket lists, as seen by members of whom Majority make a catalog.
type Restores struct {
	Bucket   backing.Bucket
	Listed   []identity.Restore
	Majority int
	// Founders are those of the members' catalog, as in a Note, if they have one yet.
	Founders string
}

// use is the record of rule 1.
type use struct {
	Replaced []Note `json:"replaced"`
	Founders string `json:"founders"`
	Time     int64  `json:"time"` // as in a Note
}

// InForce returns the notes that no restore voids. It changes nothing.
func (rs Restores) InForce(ctx context.Context, notes []Note) ([]Note, error) {
	return rs.sift(ctx, notes, func(identity.Restore, []Note) error { return nil })
}

// Use is InForce for members that are about to serve the bucket, and follows rule 1.
func (rs Restores) Use(ctx context.Context, notes []Note) ([]Note, error) {
	return rs.sift(ctx, notes, func(r identity.Restore, replaced []Note) error {
		record, _ := json.Marshal(use{replaced, rs.Founders, time.Now().UnixMilli()}) // only numbers and strings
		if err := rs.Bucket.Create(ctx, r.UsedKey(), record); !errors.Is(err, backing.ErrExists) {
			return err
		}
		return nil // another member has just done so, and these notes were written before that too
	})
}

// sift calls unused for each restore that has not been used, with the notes that it voids.
func (rs Restores) sift(ctx context.Context, notes []Note, unused func(identity.Restore, []Note) error) ([]Note, error) {
	void := make([][]Note, len(rs.Listed))
	var requests errgroup.Group
	for i, r := range rs.Listed {
		requests.Go(func() (err error) {
			void[i], err = rs.voidedBy(ctx, r, notes, unused)
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(notes), func(n Note) bool {
		return slices.ContainsFunc(slices.Concat(void...), func(v Note) bool { return v.Member == n.Member && v.Opening == n.Opening })
	}), nil
}

func (rs Restores) voidedBy(ctx context.Context, r identity.Restore, notes []Note, unused func(identity.Restore, []Note) error) ([]Note, error) {
	if r.From() > 0 {
		if published, err := history.Covered(ctx, rs.Bucket, r.From()); !published || err != nil {
			return nil, err
		}
	}
	unaware := slices.DeleteFunc(slices.Clone(notes), func(n Note) bool { return slices.Contains(n.Restores, r) })
	aware := len(notes) - len(unaware)
	u, used, err := rs.readUse(ctx, r)
	switch {
	case err != nil:
		return nil, err
	case !used:
		return unaware, unused(r, unaware)
	case aware >= rs.Majority:
		return unaware, nil
	}
	joins := aware >= len(unaware) || u.Founders != "" && u.Founders == rs.Founders
	return slices.DeleteFunc(unaware, func(n Note) bool {
		cameLate := joins && n.Time < u.Time
		return !cameLate && !slices.ContainsFunc(u.Replaced, n.goesWith)
	}), nil
}

// goesWith reports whether n is given up when another note is. The members of one catalog may stop some entries apart.
func (n Note) goesWith(replaced Note) bool {
	earlier := n.Number <= replaced.Opening.Number && n.Epoch <= replaced.Epoch
	return n.Store == replaced.Store && (n.Opening == replaced.Opening || earlier)
}

func (rs Restores) readUse(ctx context.Context, r identity.Restore) (u use, used bool, _ error) {
	record, err := rs.Bucket.Get(ctx, r.UsedKey())
	switch {
	case errors.Is(err, backing.ErrNotFound) && r.IsFormer():
		return rs.rebuiltSince(ctx, r)
	case errors.Is(err, backing.ErrNotFound):
		return use{}, false, nil
	case errors.Is(err, object.ErrKeyRefused):
		return use{}, true, nil
	case err != nil, json.Unmarshal(record, &u) != nil: // a damaged record names no note
		return use{}, true, err
	}
	return u, true, nil
}

// DropCalledOff deletes the records of salvages that will never be published, because a catalog of the old history has
// applied their claims (history/claims.go). That it serves shows nothing, since an idle one reads no log.
func (rs Restores) DropCalledOff(ctx context.Context, serving catalog.Head) error {
	for _, r := range rs.Listed {
		if r.From() <= serving.Opening.Number || r.From() > history.SalvagedAt(serving.Number) {
			continue
		}
		if err := rs.Bucket.Delete(ctx, r.Key()); err != nil {
			return err
		}
	}
	return nil
}

// Known is rule 3.
func (rs Restores) Known(notes []Note) []identity.Restore {
	known := rs.Listed
	for _, n := range notes {
		known = union(known, n.Restores)
	}
	return known
}

func union(a, b []identity.Restore) []identity.Restore {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

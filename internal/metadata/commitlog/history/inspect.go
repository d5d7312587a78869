package history

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

// A listing shows what is lost, but only reading shows what is damaged. A rebuild is content with
// one sound copy of each object, so there is time to read them in rotation, a few at each check.
// An object whose ETag has changed, or is not that of its copy, is read out of turn.

const (
	// One check reads items of this weight. An entry weighs 1.
	weightPerCheck = 32
	partWeight     = 16
	// It also reads so much out of turn. Under a KMS key no two ETags are equal, so that is then all that is new.
	weightOutOfTurn = 512
	// parallelItems bounds what is being read at once.
	parallelItems = 16
)

// Item is an entry, a manifest or a part, with its copy.
type Item struct {
	keys   [2]string
	weight int
	// damage says what is wrong with those of its objects that exist.
	damage func(context.Context, backing.Bucket) ([]string, error)
}

// itemsUpTo returns all that a rebuild from a checkpoint up to an entry reads.
func itemsUpTo(m checkpoint.Manifest, last uint64) (items []Item) {
	for _, o := range m.Manifests() {
		items = append(items, checkpointItem(1, o))
	}
	for _, o := range m.Parts() {
		items = append(items, checkpointItem(1+partWeight*o.Size/checkpoint.PartSize, o))
	}
	for number := m.Position.Number + 1; number <= last && len(items) < maxSurveyed; number++ {
		items = append(items, entryItem(number))
	}
	return items
}

func checkpointItem(weight int, o checkpoint.Object) Item {
	keys := [2]string(checkpoint.BothCopies(o.Key))
	return Item{keys, weight, func(ctx context.Context, bucket backing.Bucket) (faults []string, err error) {
		damage, failures, err := readTwins(ctx, keys, func(key string) (damage, err error) {
			data, err := bucket.Get(ctx, key)
			switch {
			case errors.Is(err, backing.ErrNotFound):
				return nil, nil // the survey knows whether it should be there
			case err == nil:
				damage = o.Check(data)
			}
			return damage, err
		})
		for i, key := range keys {
			if fault := cmp.Or(damage[i], failures[i]); fault != nil {
				faults = append(faults, checkpoint.Unreadable(key, fault))
			}
		}
		return faults, err
	}}
}

func entryItem(number uint64) Item {
	keys := EntryKeys(number)
	return Item{keys, 1, func(ctx context.Context, bucket backing.Bucket) (faults []string, err error) {
		p, err := ReadPair(ctx, bucket, number, number)
		for i, s := range []Stored{p.original, p.Copy} {
			if s.damage != nil {
				faults = append(faults, checkpoint.Unreadable(keys[i], s.damage))
			}
		}
		if p.Differs() {
			faults = append(faults, keys[0]+" differs from "+keys[1])
		}
		return faults, err
	}}
}

// inspect reads items, and says what is damaged.
func inspect(ctx context.Context, bucket backing.Bucket, items []Item) ([]string, error) {
	found := make([][]string, len(items))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelItems)
	for i, it := range items {
		reads.Go(func() (err error) {
			found[i], err = it.damage(ctx, bucket)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	faults := slices.Concat(found...)
	return faults[:min(len(faults), maxFaults)], nil
}

// Rotation is a round of reading. It ends with the items that there were at its start, so that a growing log cannot prolong it.
type Rotation struct {
	done, total int
	// etags has, by an item's keys, the ETags that need no further look.
	etags map[[2]string][2]any
}

// Survey is that function, for the items whose turn it is, and those that its listings make suspect.
func (r *Rotation) Survey(ctx context.Context, bucket backing.Bucket, last uint64) (checkpoint.Manifest, []string, error) {
	var listed sync.Map
	seen := backing.WithListingsSeen(bucket, func(e backing.Entry) { listed.Store(e.Key, e.ETag) })
	etags := r.etags
	m, faults, err := Survey(ctx, seen, last, func(all []Item) (chosen []Item) {
		chosen, etags = r.choose(all, &listed)
		return chosen
	})
	if err == nil && len(faults) == 0 { // or else they are still suspect
		r.etags = etags
	}
	return m, faults, err
}

func (r *Rotation) choose(all []Item, listed *sync.Map) (chosen []Item, etags map[[2]string][2]any) {
	first := r.advance(all)
	etags = map[[2]string][2]any{}
	outOfTurn := 0
	for i, it := range slices.Backward(all) {
		var now [2]any
		now[0], _ = listed.Load(it.keys[0])
		now[1], _ = listed.Load(it.keys[1])
		before, known := r.etags[it.keys]
		if !known {
			before = [2]any{now[0], now[0]}
		}
		switch {
		case first <= i && i < r.done:
		case now != before && outOfTurn < weightOutOfTurn:
			outOfTurn += it.weight
		default:
			etags[it.keys] = before
			continue
		}
		chosen = append(chosen, it)
		etags[it.keys] = now
	}
	slices.Reverse(chosen)
	return chosen, etags
}

// advance ends the turn of the items from first up to r.done.
func (r *Rotation) advance(all []Item) (first int) {
	if r.done >= min(r.total, len(all)) {
		r.done = 0
		r.total = len(all)
	}
	first = r.done
	for weight := 0; r.done < len(all) && weight < weightPerCheck; r.done++ {
		weight += all[r.done].weight
	}
	return first
}

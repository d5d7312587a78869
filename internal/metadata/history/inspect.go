package history

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/checkpoint"
)

// A listing shows what is lost, but only reading shows what is damaged. A rebuild is content with
// one sound copy of each object, so there is time to read them in rotation, a few at each check.

const (
	// One check reads items of this weight. An entry weighs 1.
	weightPerCheck = 32
	partWeight     = 16
	// parallelItems bounds what is being read at once.
	parallelItems = 16
)

// Item is an entry, a manifest or a part, with its copy.
type Item struct {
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
	return Item{weight, func(ctx context.Context, bucket backing.Bucket) (faults []string, err error) {
		keys := [2]string(checkpoint.BothCopies(o.Key))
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
	return Item{1, func(ctx context.Context, bucket backing.Bucket) (faults []string, err error) {
		p, err := ReadPair(ctx, bucket, number, number)
		keys := EntryKeys(number)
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
type Rotation struct{ done, total int }

// Next returns the items whose turn it is.
func (r *Rotation) Next(all []Item) []Item {
	if r.done >= min(r.total, len(all)) {
		*r = Rotation{total: len(all)}
	}
	first := r.done
	for weight := 0; r.done < len(all) && weight < weightPerCheck; r.done++ {
		weight += all[r.done].weight
	}
	return all[first:r.done]
}

package commitlog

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

// These are round numbers that were not measured.
const (
	// One check reads items of this weight. An entry weighs 1.
	weightPerCheck = 32
	partWeight     = 16
	// parallelItems bounds what is being read at once.
	parallelItems = 16
)

// item is an entry, a manifest or a part, with its copy.
type item struct {
	weight int
	// damage says what is wrong with those of its objects that exist.
	damage func(context.Context, backing.Bucket) ([]string, error)
}

// itemsUpTo returns all that a rebuild from a checkpoint up to an entry reads.
func itemsUpTo(m manifest, last uint64) (items []item) {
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

func checkpointItem(weight int, o checkpoint.Object) item {
	return item{weight, func(ctx context.Context, bucket backing.Bucket) (faults []string, err error) {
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

func entryItem(number uint64) item {
	return item{1, func(ctx context.Context, bucket backing.Bucket) (faults []string, err error) {
		p, err := readPair(ctx, bucket, number, number)
		keys := entryKeys(number)
		for i, s := range []stored{p.original, p.copy} {
			if s.damage != nil {
				faults = append(faults, checkpoint.Unreadable(keys[i], s.damage))
			}
		}
		if p.differs() {
			faults = append(faults, keys[0]+" differs from "+keys[1])
		}
		return faults, err
	}}
}

// inspect reads items, and says what is damaged.
func inspect(ctx context.Context, bucket backing.Bucket, items []item) ([]string, error) {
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

// rotation is a round of reading. It ends with the items that there were at its start, so that a growing log cannot prolong it.
type rotation struct{ done, total int }

// next returns the items whose turn it is.
func (r *rotation) next(all []item) []item {
	if r.done >= min(r.total, len(all)) {
		*r = rotation{total: len(all)}
	}
	first := r.done
	for weight := 0; r.done < len(all) && weight < weightPerCheck; r.done++ {
		weight += all[r.done].weight
	}
	return all[first:r.done]
}

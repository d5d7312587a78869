package gc

import (
	"context"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// horizon decides when condemned blobs' tombstones can leave the catalog: once
// every write that began before them may simply be refused. Forgetting it in a
// restart only keeps tombstones for longer.
type horizon struct{ marks []mark }

type mark struct {
	at     time.Time
	number uint64 // an entry at or after the condemnation
}

func (h *horizon) note(now time.Time, number uint64) {
	h.marks = append(h.marks, mark{now, number})
}

// due returns an entry before which all tombstones are older than cutoff, or 0
// if no more have become so since the last call.
func (h *horizon) due(cutoff time.Time) (before uint64) {
	for len(h.marks) > 0 && h.marks[0].at.Before(cutoff) {
		before = h.marks[0].number + 1
		h.marks = h.marks[1:]
	}
	return before
}

// dropTombstones reads the tombstones once, and drops those that are due a page at a
// time, so that users' commits pass in between. What a failure leaves goes with the next that are due.
func (c *Collector) dropTombstones(ctx context.Context, now time.Time) error {
	op := catalog.Horizon{Number: c.horizon.due(now.Add(-c.scaled(longestWrite, leastLongestWrite)))}
	if op.Number == 0 {
		return nil
	}
	snapshot, err := c.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	err = snapshot.Tombstones(ctx, op.Number, func(a catalog.Attempt) error {
		op.Tombstones = append(op.Tombstones, a)
		if len(op.Tombstones) < object.MaxPage {
			return nil
		}
		page := op
		op.Tombstones = nil
		return c.commit(ctx, page)
	})
	if err != nil {
		return err
	}
	return c.commit(ctx, op)
}

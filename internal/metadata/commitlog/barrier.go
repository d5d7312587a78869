package commitlog

import (
	"cmp"
	"context"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
)

// The rules of takeover.go do not bind an appender before format 3, which knows no copies. If one is left running
// after an upgrade, it wins any number that is free, also by truncation. It then acknowledges writes that no rebuild
// reads, and its sweep deletes what was written since. Two more rules stop it:
//
//  1. The first rebuild of such a store ends the log with a barrier: an entry that does nothing, and
//     that no earlier release can read. So their catalogs never get beyond it. If that rebuild is stuck, salvage does so.
//  2. Truncation leaves the barrier's own key taken, and those of the entries just before.

// needsBarrier reports whether an earlier epoch may have served without a rebuild of format 3 or later.
func (r recovery) needsBarrier(ctx context.Context) (bool, error) {
	if r.trial || r.epoch == 1 {
		return false, nil
	}
	return neverRebuilt(ctx, r.bucket)
}

func neverRebuilt(ctx context.Context, bucket backing.Bucket) (bool, error) {
	page, err := bucket.List(ctx, startPrefix, "")
	return len(page.Entries) == 0, err
}

// endWithBarrier is rule 1. It is given the log's last entries, and returns errTaken if there is now one more.
func endWithBarrier(ctx context.Context, bucket backing.Bucket, from catalog.Position, last []catalog.Entry) error {
	next := catalog.Entry{Number: from.Number + 1, Previous: from.Hash}
	barred := false
	for _, e := range last {
		barred = barred || isBarrier(e)
		next.Number++
		if e.Previous == next.Previous {
			next.Previous = e.Hash
		}
	}
	if barred {
		return nil
	}
	return cmp.Or(createBarrier(ctx, bucket, next, from.Number), errTaken)
}

// createBarrier is given an entry without commands, and the number of one that has been applied.
func createBarrier(ctx context.Context, bucket backing.Bucket, e catalog.Entry, seen uint64) error {
	// The forecast gives it format 4. No other command of upkeep has one.
	e.Commands = []catalog.Command{{ID: catalog.CommandID{Seen: seen}, Op: catalog.Collected{}, Forecast: &catalog.Forecast{}}}
	return create(ctx, bucket, numbered(logPrefix, e.Number), e.Seal(), maxHedgeDelay)
}

func isBarrier(e catalog.Entry) bool {
	if len(e.Commands) != 1 || e.Commands[0].Forecast == nil {
		return false
	}
	_, upkeep := e.Commands[0].Op.(catalog.Collected)
	return upkeep
}

// keptBarred returns the keys of rule 2, given the first number that any rebuild found free. In a store that
// began with format 3 or later that is 1, and there are none.
func keptBarred(firstStart uint64) map[string]bool {
	keys := map[string]bool{}
	for back := range min(firstStart-1, defaultDepth+1) {
		keys[numbered(logPrefix, firstStart-1-back)] = true
	}
	return keys
}

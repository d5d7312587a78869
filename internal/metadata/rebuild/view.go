package rebuild

import (
	"context"
	"errors"
	"math"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/checkpoint"
)

// View is the catalog that the bucket alone gives: the newest checkpoint, and the entries after it.
// It is checked as a rebuild would check it, but needs no cluster, and writes nothing to the bucket.
// It reads tables only as they are needed, in a few hundred megabytes of memory at any size.
//
// A running store deletes the tables that it has replaced, and a read that needs one fails with
// ErrIncomplete. Then call Advance, and go on from the key that was reached. If LastEntry has not moved, the table is really lost.
type View struct {
	// Catalog may be read by many at once, but not during Advance. What is written to it stays private.
	*catalog.Catalog
	kv        *tables.Scratch
	bucket    backing.Bucket
	rounds    uint64
	lastEntry uint64
	// judged is the head after verdicts of the view's own, which the log may not share. It is zero if there were none.
	judged catalog.Head
}

// OpenView returns a view of all that was acknowledged before the call. It works until ctx ends, and must be closed.
func OpenView(ctx context.Context, bucket backing.Bucket) (*View, error) {
	v, err := newView(ctx, bucket)
	if err != nil {
		return nil, err
	}
	if err := v.Advance(ctx); err != nil {
		return nil, errors.Join(err, v.Close())
	}
	return v, nil
}

func newView(ctx context.Context, bucket backing.Bucket) (*View, error) {
	kv, err := tables.NewScratch(ctx, bucket, checkpoint.Manifest{})
	return &View{Catalog: catalog.New(kv), kv: kv, bucket: bucket}, err
}

// Advance moves the view to the present end of the log. Earlier snapshots of it can no longer be read.
// Like a rebuild, it commits each staged write whose bytes are in the bucket, since that may have been acknowledged.
//
// A read of the log is given up after a few seconds, which suits a member, since it is called again. Advance goes on from there by itself.
func (v *View) Advance(ctx context.Context) error {
	reached, progressed := uint64(0), time.Now()
	for {
		err := v.tryAdvance(ctx)
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
		if head, _ := v.Head(ctx); head.Number > reached { // without a head there is no progress
			reached = head.Number
			progressed = time.Now()
		}
		if time.Since(progressed) > longestOutage {
			return err
		}
	}
}

// longestOutage is how long a view may go without progress.
const longestOutage = time.Minute

func (v *View) tryAdvance(ctx context.Context) error {
	if v.judged != (catalog.Head{}) {
		if err := v.Move(ctx, v.judged, catalog.Head{Loading: "nothing yet"}); err != nil { // so the rebuild starts over
			return err
		}
		v.judged = catalog.Head{}
	}
	head, fates, err := v.reachEnd(ctx)
	firstEnd := head.Number
	for earlier := (Fates{}); err == nil && fates.needAnotherLook(earlier, firstEnd); {
		earlier = fates
		head, fates, err = v.reachEnd(ctx)
	}
	if err != nil {
		return err
	}
	v.lastEntry = head.Number
	settled, err := SettleIntents(ctx, v.Catalog, head, fates)
	if settled != head {
		v.judged = settled
	}
	return err
}

func (v *View) reachEnd(ctx context.Context) (catalog.Head, Fates, error) {
	if err := v.advanceTo(ctx, math.MaxUint64); err != nil {
		return catalog.Head{}, nil, err
	}
	head, err := v.Head(ctx)
	if err != nil {
		return head, nil, err
	}
	fates, err := FindFates(ctx, v.Catalog, head, v.bucket)
	return head, fates, err
}

// needAnotherLook reports whether the log must be read again before these fates can be believed.
//
// Beside a running store, an intent's bytes may be missing because its write has succeeded, been replaced and
// been collected since the log was read. That is ruled out if the log still has the intent after they were missed.
// One from beyond firstEnd may be cancelled at once, since nobody was told of its success before the view began.
func (f Fates) needAnotherLook(earlier Fates, firstEnd uint64) bool {
	for id, fate := range f {
		harmless := fate == catalog.Resolved || fate == catalog.Open && id.Seen >= firstEnd
		before, seenBefore := earlier[id]
		if !harmless && (!seenBefore || before != fate) {
			return true
		}
	}
	return false
}

// LastEntry returns the number at which the log ended. The view's head may be beyond it.
func (v *View) LastEntry() uint64 { return v.lastEntry }

// advanceTo stops after the entry last, unless a checkpoint is beyond that.
func (v *View) advanceTo(ctx context.Context, last uint64) error {
	v.rounds++
	return recovery{catalog: v.Catalog, bucket: v.bucket, epoch: v.rounds, last: last, trial: true}.run(ctx)
}

// Tables returns what holds the view's records.
func (v *View) Tables() *tables.Scratch { return v.kv }

// Close frees the view's memory.
func (v *View) Close() error { return v.kv.Close() }

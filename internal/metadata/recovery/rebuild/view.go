package rebuild

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
)

// View is the catalog that the bucket alone gives: the newest checkpoint, and the entries after it.
// It is checked as a rebuild would check it, but needs no cluster, and writes nothing to the bucket.
// It reads tables only as they are needed, in a few hundred megabytes of memory at any size.
//
// A running store deletes the tables that it has replaced, and a read that needs one fails with
// ErrIncomplete. Advance then moves the view to the newest checkpoint's tables. If it has those already, the table is really lost.
type View struct {
	// Catalog may be read by many at once, but not during Advance. What is written to it stays private.
	*catalog.Catalog
	kv        *tables.Scratch
	bucket    backing.Bucket
	wanted    catalog.Range
	rounds    uint64
	lastEntry uint64
	// atLoneCopy says that lastEntry is followed by an entry's copy, whose number a rival may still win,
	// and that some entry from there on is not void.
	atLoneCopy bool
	// private says that the view has entries which the log may not share.
	private       bool
	guess         *Guess
	cancellations *catalog.Cancellations
}

// OpenView returns a view of all that was acknowledged before the call. It works until ctx ends, and must be closed.
func OpenView(ctx context.Context, bucket backing.Bucket) (*View, error) {
	return OpenViewOf(ctx, bucket, catalog.AllRecords())
}

// OpenViewOf is OpenView for a reader of some buckets' or versions' records. It waits for no write of others, which may thus be out of date.
func OpenViewOf(ctx context.Context, bucket backing.Bucket, wanted catalog.Range) (*View, error) {
	v, err := newView(ctx, bucket)
	if err != nil {
		return nil, err
	}
	v.wanted = wanted
	if err := v.Advance(ctx); err != nil {
		return nil, cmp.Or(err, v.Close())
	}
	return v, nil
}

func newView(ctx context.Context, bucket backing.Bucket) (*View, error) {
	bucket = backing.WithRejectionsRepeated(bucket)
	kv, err := tables.NewScratch(ctx, bucket, checkpoint.Manifest{})
	return &View{Catalog: catalog.New(kv), kv: kv, bucket: bucket, cancellations: catalog.NewCancellations()}, err
}

// Advance moves the view to the present end of the log. Earlier snapshots of it can no longer be read.
// It waits for the log to decide the writes that are under way: see undecided.go.
func (v *View) Advance(ctx context.Context) error {
	return v.outlastCheckpoints(ctx, func() error { return v.advance(ctx) })
}

// outlastCheckpoints repeats a step that has missed a table, if a newer checkpoint has replaced the view's meanwhile.
func (v *View) outlastCheckpoints(ctx context.Context, step func() error) error {
	for failedAt := ""; ; {
		loss := step()
		base := v.kv.Base()
		if !errors.Is(loss, ErrIncomplete) || base.Folder == failedAt {
			return loss
		}
		failedAt = base.Folder
		if newest, err := history.NewestCheckpoint(ctx, v.bucket); err != nil || !base.IsReplacedBy(newest) {
			return loss
		}
	}
}

func (v *View) advance(ctx context.Context) error {
	if v.private {
		if err := v.startOver(ctx); err != nil {
			return err
		}
	}
	v.guess = nil
	v.private = true // if it fails
	fates, err := v.awaitVerdicts(ctx)
	if err != nil {
		return err
	}
	head, err := v.Head(ctx)
	if err != nil {
		return err
	}
	settled, err := SettleIntents(ctx, v.Catalog, head, fates)
	v.private = settled != head || v.guess != nil
	return err
}

// startOver makes the next read of the log begin at its checkpoint.
func (v *View) startOver(ctx context.Context) error {
	head, err := v.Head(ctx)
	if err != nil {
		return err
	}
	return v.Move(ctx, head, catalog.Head{Loading: "nothing yet"})
}

// longestOutage is how long a view may go without progress.
const longestOutage = time.Minute

// reachEnd reads the log as far as it goes, or else up to a lone copy.
func (v *View) reachEnd(ctx context.Context, withLoneCopies bool) error {
	return v.reach(ctx, math.MaxUint64, withLoneCopies)
}

// reach stops after the entry last, unless a checkpoint is beyond that.
//
// A read of the log is given up after a few seconds, which suits a member, since it is called again. A view goes on from there by itself.
func (v *View) reach(ctx context.Context, last uint64, withLoneCopies bool) error {
	v.atLoneCopy = false
	reached, progressed := uint64(0), time.Now()
	for {
		r := v.nextRound(last)
		if !withLoneCopies {
			r.stopsAtLoneCopy = func(restIsVoid bool) { v.atLoneCopy = !restIsVoid }
		}
		err := r.run(ctx)
		head, headErr := v.Head(ctx)
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			v.lastEntry = head.Number
			return cmp.Or(err, headErr)
		}
		if head.Number > reached {
			reached = head.Number
			progressed = time.Now()
		}
		if time.Since(progressed) > longestOutage {
			return err
		}
	}
}

// LastEntry returns the number at which the log ended. The view's head may be beyond it.
func (v *View) LastEntry() uint64 { return v.lastEntry }

func (v *View) nextRound(last uint64) recovery {
	v.rounds++
	return recovery{catalog: v.Catalog, bucket: v.bucket, epoch: v.rounds, last: last, trial: true, cancellations: v.cancellations, base: v.kv.Base}
}

// Tables returns what holds the view's records.
func (v *View) Tables() *tables.Scratch { return v.kv }

// Close frees the view's memory.
func (v *View) Close() error { return v.kv.Close() }

// Package rebuild makes a catalog from the bucket alone: the newest checkpoint, and the entries after it.
//
// Recover does so for the members, and a View for a reader that has no cluster. Prove compares a view with the
// live catalog. The package guarantees that
//
//   - the result has every write that was acknowledged, staged ones included (intents.go);
//   - it fails with ErrIncomplete if the bucket, or a member's note, shows that something is lost;
//   - once Recover has returned, no catalog of an earlier epoch can commit (history/takeover.go).
//
// Its tests, and those of package upkeep, need a log that runs, and so are among commitlog's.
package rebuild

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
)

// ErrIncomplete means that the bucket has lost something that a rebuild needs. The error says what.
var ErrIncomplete = checkpoint.ErrIncomplete

// Recover brings a catalog to the end of the log, and makes it ready under
// epoch, which counts from 1. The catalog may be empty, half built or out of date.
//
// The caller has marked the epoch as opened, so no catalog of an earlier one can append once
// this has returned (see history/takeover.go). Every step is a compare-and-swap on the head, so several callers may
// work at once, and any may crash. After an error, call it again.
//
// After ErrIncomplete the catalog stays unready, until the missing objects are
// put back or the operator accepts the loss (package salvage). So it is if the log lacks a noted entry.
//
// It logs each write that it finds under way without its bytes (intents.go).
func Recover(ctx context.Context, logger *slog.Logger, c *catalog.Catalog, bucket backing.Bucket, epoch uint64, notes ...Noted) error {
	if epoch == 0 {
		return errors.New("catalog epochs count from 1")
	}
	r := recovery{catalog: c, bucket: history.Insistent{Bucket: bucket}, epoch: epoch, last: math.MaxUint64, notes: notes, logger: logger}
	r.finder = newFinder(r.bucket)
	return r.run(ctx)
}

func (r recovery) run(ctx context.Context) error {
	for {
		head, err := r.catalog.Head(ctx)
		switch {
		case err != nil:
			return err
		case head.Store != 0 && head.Store != r.catalog.Store():
			return catalog.ErrOtherStore
		case head.Epoch > r.epoch:
			return fmt.Errorf("the catalog is at epoch %d, beyond %d", head.Epoch, r.epoch)
		case head.Epoch == r.epoch && head.Ready:
			return nil
		}
		err = r.step(ctx, head)
		if errors.Is(err, ErrIncomplete) {
			err = r.refuse(ctx, withNotes(err, r.notes))
		}
		if err != nil && !history.Contended(err) {
			return err
		}
	}
}

// refuse leaves the reason in the catalog, for gateways to show. If another caller has
// finished the rebuild meanwhile, the log has moved on and nothing is missing: it returns nil.
func (r recovery) refuse(ctx context.Context, reason error) error {
	head, err := r.catalog.Head(ctx)
	if err != nil || head.Epoch == r.epoch && head.Ready {
		return err
	}
	if err := r.catalog.SetObstacle(ctx, head, reason.Error()); err != nil {
		return err
	}
	return reason
}

// recovery is one rebuild of a catalog from the bucket.
type recovery struct {
	catalog *catalog.Catalog
	bucket  backing.Bucket
	epoch   uint64
	notes   []Noted
	logger  *slog.Logger // a trial needs none
	finder  *finder      // nor this
	last    uint64       // the entry after which to stop, if the log goes further
	trial   bool         // the catalog will not serve, and nothing is written to the bucket
	// cancellations are what the earlier rounds of a trial have found.
	cancellations *catalog.Cancellations
	// checkpointed is the number of the checkpoint that the replay follows.
	checkpointed uint64
	// base returns the checkpoint whose tables a trial reads from the bucket. A member has its own copy of them.
	base func() checkpoint.Manifest
	// stopsAtLoneCopy, if set, is called where a trial ends before an entry that a rebuild would first have to mend.
	// It is told whether the rest of the log is void, and so changes nothing whoever wins those numbers.
	stopsAtLoneCopy func(restIsVoid bool)
}

// isView reports whether it reads to the end of a log that may still be growing.
func (r recovery) isView() bool { return r.trial && r.last == math.MaxUint64 }

// headAt is the head of this recovery's catalog, while it is not ready.
func (r recovery) headAt(p catalog.Position) catalog.Head {
	return catalog.Head{Epoch: r.epoch, Store: r.catalog.Store(), Position: p}
}

// step moves the head on through its stages: emptied, loaded, replayed. The checkpoint
// is looked up after the head was read, so nobody goes back to an older one.
func (r recovery) step(ctx context.Context, head catalog.Head) error {
	newest, err := history.NewestCheckpoint(ctx, r.bucket)
	if err != nil {
		return err
	}
	loading := r.headAt(catalog.Position{})
	loading.Loading = newest.Folder
	switch {
	case head.Loading != "" && head == loading:
		return r.load(ctx, head, newest)
	case head.Loading != "", head.Epoch == 0, head.Number < newest.Position.Number, r.trial && r.base().IsReplacedBy(newest):
		if err := r.catalog.Reset(ctx, head, loading); err != nil {
			return err
		}
		// Each stage fails if another caller has moved the head, so none needs to look the checkpoint up again.
		if newest.Folder != "" {
			if err := r.load(ctx, loading, newest); err != nil {
				return err
			}
		}
		return r.replay(ctx, newest.Position, r.headAt(newest.Position))
	case head.Epoch < r.epoch:
		// An earlier round of Prove has left these records, which are those of some prefix of the log.
		return r.catalog.Move(ctx, head, r.headAt(head.Position))
	}
	return r.replay(ctx, newest.Position, head)
}

func (r recovery) load(ctx context.Context, head catalog.Head, m checkpoint.Manifest) error {
	var copying sync.WaitGroup
	defer copying.Wait()
	if !r.trial {
		// A migration or a salvage may have ended between a manifest and its copy. If this fails, the upkeep repairs that.
		copying.Go(func() { _ = r.bucket.Create(ctx, m.Key()+checkpoint.CopySuffix, m.Marshal()) })
	}
	err := load(ctx, r.bucket, m, r.catalog, head, r.headAt(m.Position))
	if errors.Is(err, ErrIncomplete) {
		if replaced, err := history.Covered(ctx, r.bucket, m.Position.Number+1); replaced || err != nil {
			return err
		}
	}
	return err
}

// replay applies the log's entries after head, in batches whose size follows the bucket's speed, and then opens the
// catalog. If a new checkpoint overtakes it, it returns nil without opening, and run starts again from that one.
func (r recovery) replay(ctx context.Context, checkpointed catalog.Position, head catalog.Head) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.checkpointed = checkpointed.Number
	known, err := r.prepare(ctx)
	if err != nil {
		return err
	}
	cancellations, err := r.cancellationsBetween(ctx, checkpointed, head.Number)
	if err != nil {
		return err
	}
	batch := batchesFrom(firstReplayBatch)
	if r.isView() { // which somebody at a terminal waits for
		batch = batchesFrom(maxReplayBatch / 4)
	}
	for {
		count := int(min(uint64(batch.size), r.last-min(r.last, head.Number)))
		began := time.Now()
		run, err := history.FetchMany(ctx, newHedgeLimiter(ctx, r.bucket), head.Number+1, count, known.Number)
		batch.note(time.Since(began))
		if err != nil && !errors.Is(err, ErrIncomplete) {
			return err
		}
		entries := run.Entries
		ended := len(entries) < count
		loss := err
		if loss == nil {
			loss = r.checkBatch(ctx, head, known, run, ended)
		}
		// If a checkpoint has covered these numbers by now, a missing or empty entry may have
		// been truncated, and one that is there may be a paused gateway's forgery.
		if covered, err := history.Covered(ctx, r.bucket, head.Number+1); covered || err != nil {
			return err
		}
		if loss != nil {
			return loss
		}
		if certain := run.BeforeLoneCopy(known.Number); certain < len(entries) && r.stopsAtLoneCopy != nil {
			r.stopsAtLoneCopy(ended && hashAfter(head.Position, entries) == hashAfter(head.Position, entries[:certain]))
			entries = entries[:certain]
			ended = true
		}
		if err := cancellations.Note(head.Position, entries); err != nil {
			return err
		}
		applied, err := r.catalog.Apply(ctx, head, entries)
		if err != nil {
			return err
		}
		head = applied.Head
		if ended && !r.trial {
			logged, err := r.logVerdicts(ctx, head, cancellations)
			if err != nil {
				return err
			}
			if logged > 0 {
				batch = batchesFrom(logged + 1)
				continue
			}
		}
		if ended || head.Number >= r.last {
			return r.open(ctx, head)
		}
	}
}

func hashAfter(p catalog.Position, entries []catalog.Entry) catalog.Hash {
	for _, e := range entries {
		p = p.After(e)
	}
	return p.Hash
}

// checkBatch returns nil if the entries that follow head may be applied. ended says that the log seems to end with them.
func (r recovery) checkBatch(ctx context.Context, head catalog.Head, known history.Mark, run history.Fetched, ended bool) error {
	last := head.Number + uint64(len(run.Entries))
	if err := known.Contradicts(head.Position, run.Entries); err != nil {
		return err
	}
	if ended {
		err := history.CheckEnd(ctx, r.bucket, last+1)
		if r.isView() && errors.Is(err, ErrIncomplete) {
			err = r.unlessAppended(ctx, last+1, err)
		}
		if err != nil {
			return err
		}
	}
	if err := checkNoted(r.notes, head.Position, run.Entries, ended); err != nil || r.trial {
		return err
	}
	return r.secure(ctx, run, known, last, ended)
}

// unlessAppended returns loss unless the missing entry is there by now. A view is read beside a live
// appender, so the log may well have ended there, and have gone on before the end was checked.
func (r recovery) unlessAppended(ctx context.Context, missing uint64, loss error) error {
	if entry, err := history.FetchOne(ctx, r.bucket, missing, missing); entry != nil || err != nil {
		return err
	}
	return loss
}

func (r recovery) open(ctx context.Context, head catalog.Head) error {
	ready := head
	ready.Ready = true
	ready.Opening = catalog.NewOpening(head.Number)
	return r.catalog.Move(ctx, head, ready)
}

// prepare sees to it that the bucket is whole and says so, and returns its newest mark.
func (r recovery) prepare(ctx context.Context) (known history.Mark, err error) {
	var requests errgroup.Group
	requests.Go(func() (err error) {
		known, err = history.NewestMark(ctx, r.bucket)
		return err
	})
	requests.Go(func() error {
		hasBoth, err := history.CheckWhole(ctx, r.bucket)
		if err != nil || hasBoth || r.trial {
			return err
		}
		return history.WriteLastKeys(ctx, r.bucket)
	})
	err = requests.Wait()
	return known, err
}

// secure makes a run of entries, which ends at last, fit to be applied. If the log has ended there, it keeps it so.
func (r recovery) secure(ctx context.Context, run history.Fetched, known history.Mark, last uint64, ended bool) error {
	err := run.Mend(ctx, r.bucket, known.Number, func() error { return nil })
	if err != nil || !ended {
		return err
	}
	var requests errgroup.Group
	if r.epoch > 1 {
		requests.Go(func() error { return history.StopOlderAppenders(ctx, r.bucket, last+1) })
	}
	requests.Go(func() error {
		if err := r.pauseIfBackup(ctx, last); err != nil {
			return err
		}
		return history.Start{Number: last + 1, Epoch: r.epoch}.Write(ctx, r.bucket)
	})
	return requests.Wait()
}

// pauseIfBackup pauses the lifecycle rules if the log ends at a checkpoint, and no rebuild has ever noted a start. The bucket is
// then a backup, whichever release has written it. This comes just before the first start, after which nothing would show that.
func (r recovery) pauseIfBackup(ctx context.Context, last uint64) error {
	if last == 0 || last != r.checkpointed {
		return nil
	}
	if starts, err := history.ListNumbers(ctx, r.bucket, history.StartPrefix, 1); err != nil || len(starts) > 0 {
		return err
	}
	return identity.PauseLifecycle(ctx, r.bucket)
}

// load gives a checkpoint's records to an empty catalog, and moves its head.
func load(ctx context.Context, bucket backing.Bucket, m checkpoint.Manifest, c *catalog.Catalog, from, to catalog.Head) error {
	if err := m.CheckWhole(ctx, bucket); err != nil {
		return err
	}
	if opener, hasTables := c.KV().(catalog.Opener); hasTables {
		return opener.OpenCheckpoint(ctx, m.Folder, catalog.SwapHead(from, to))
	}
	if err := tables.Read(ctx, bucket, m, func(page []catalog.Pair) error { return c.Load(ctx, from, page) }); err != nil {
		return err
	}
	return c.Move(ctx, from, to)
}

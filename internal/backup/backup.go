// Package backup writes the state of one moment of a running store to another bucket.
//
// A backup is a checkpoint, the segments that it names, and a mark. It has no log and no epoch record,
// so members that open it draw a new store id. The package guarantees that
//
//   - a finished backup has all that was acknowledged before it began, and no write that the log has not made;
//   - every segment of a finished backup was found in it, and was sound when a finished run last copied or read it (turns.go);
//   - an unfinished one never opens, and leaves the last finished one whole (target.go);
//   - a store that has lost history or records does not replace its backup (source.go);
//   - no backup replaces the catalog, or deletes the bytes, of a target that has been opened as a store.
//
// A run keeps no state of its own: it sends what the target lacks. See journal/backup-and-export.md.
package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/gc"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
)

const (
	attempts       = 5
	attemptPause   = time.Second
	parallelTables = 32
	// blobsAtOnce take about 200 bytes each.
	blobsAtOnce = 4 << 20
)

var errUndecided = errors.New("the store's log stands still, with writes that it has yet to decide: see mayfly status")

// Config says what to back up, and where to.
type Config struct {
	Store identity.Store
	// Reached is any position that the store's catalog has had.
	Reached        catalog.Position
	Source, Target backing.Bucket
	TargetName     string
	// Prepare fails if the target, which is known to be a backup by then, is unfit to become a store.
	Prepare func(context.Context) error
	// CopyOnServer is backing.CopySegment for the two buckets, after backing.CheckCopies.
	CopyOnServer func(ctx context.Context, key string, sum uint32) error
	// HashesCopies is backing.HashesCopies for the source.
	HashesCopies bool
	// ReplaceSegment is backing.ReplaceSegment for the target.
	ReplaceSegment func(ctx context.Context, key string, data []byte) error
	// HasSum is backing.HasSum for the target.
	HasSum   func(ctx context.Context, key string, sum uint32) bool
	Recheck  Recheck
	Progress *Progress
	Logger   *slog.Logger
}

// Progress counts segments while a backup runs.
type Progress struct {
	Copied, CopiedBytes atomic.Int64
	// LackingBytes have been found so far, and are yet to be copied or read.
	LackingBytes atomic.Int64
	Deleted      atomic.Int64
}

// Result describes a finished backup.
type Result struct {
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
	// The rest counts segments.
	Copied      int64 `json:"copied_segments"`
	CopiedBytes int64 `json:"copied_bytes"`
	Deleted     int64 `json:"deleted_segments"`
}

type run struct {
	Config
	target target
	last   checkpoint.Manifest // of the last finished backup
	// stored has, by hash, the tables of last and those that this run has copied.
	stored map[string]checkpoint.Table
	// missed are some segments that the last attempt could not get from the store's bucket.
	missed                   map[string]bool
	blobsAtOnce, fewSegments int
	// damaged is set once something in the target has been found unusable.
	damaged atomic.Bool
	// viaClient is set once the server has refused to copy.
	viaClient atomic.Bool
}

// Run makes a backup, and then deletes from the target what only earlier ones needed.
func Run(ctx context.Context, cfg Config) (Result, error) {
	return (&run{Config: cfg, blobsAtOnce: blobsAtOnce, fewSegments: fewSegments}).run(ctx)
}

func (r *run) run(ctx context.Context) (Result, error) {
	if err := r.begin(ctx); err != nil {
		return Result{}, err
	}
	d, err := r.copyState(ctx)
	if err != nil {
		return Result{}, err
	}
	defer d.close()
	if err := r.target.discardNotesBeyond(ctx, d.manifest); err != nil {
		return Result{}, err
	}
	if err := r.target.publish(ctx, d.manifest); err != nil {
		return Result{}, err
	}
	err = r.discardSurplus(ctx, d)
	if err == nil {
		err = r.target.discardEarlier(ctx, d.manifest)
	}
	if err != nil {
		r.Logger.Warn("the backup is finished, but leaves the rest of the earlier ones for the next to delete", "error", err)
	}
	at, p := d.manifest.Position, r.Progress
	return Result{at.Objects, at.Bytes, p.Copied.Load(), p.CopiedBytes.Load(), p.Deleted.Load()}, nil
}

func (r *run) begin(ctx context.Context) (err error) {
	if r.target, err = r.claim(ctx); err != nil {
		return err
	}
	if err := r.Prepare(ctx); err != nil {
		return err
	}
	r.stored = map[string]checkpoint.Table{}
	r.last, err = history.NewestCheckpoint(ctx, r.target)
	if isUnusable(err) {
		r.Logger.Warn("the last backup is damaged, and this one will replace it", "error", err)
		return nil
	}
	if err != nil {
		return err
	}
	whole, err := r.last.WholeTables(ctx, r.target)
	for _, table := range whole {
		r.stored[table.Hash] = table
	}
	return err
}

// isUnusable reports whether an object of the target is damaged, or under a KMS key that is refused.
func isUnusable(err error) bool {
	return errors.Is(err, checkpoint.ErrIncomplete) || errors.Is(err, object.ErrKeyRefused)
}

// copyState takes a later moment if the store has deleted something that it needs. That may be
// a table, or any bytes if the hold has run out.
func (r *run) copyState(ctx context.Context) (*draft, error) {
	release, err := gc.Hold(ctx, r.Source, r.Reached)
	if err != nil {
		return nil, fmt.Errorf("hold up the store's collector: %w", err)
	}
	defer release()
	for attempt := 1; ; attempt++ {
		d, err := r.copyCatalog(ctx)
		if err == nil {
			if err = r.copySegments(ctx, d); err == nil {
				return d, nil
			}
			d.close()
		}
		final := errors.Is(err, ErrRefused) || errors.Is(err, ErrBytesLost) || errors.Is(err, backing.ErrRejected)
		if final || attempt == attempts || !sleep.For(ctx, attemptPause) {
			return nil, err
		}
		r.Logger.Warn("the backup goes on from a later moment", "because", err)
	}
}

// draft is a checkpoint in the target that is yet to be published.
type draft struct {
	manifest checkpoint.Manifest
	tables   *tables.Scratch
	shelves
	// untidy are the pieces in which the target has segments that the draft does not name.
	untidy []piece
	// lostRecords is by how many the last inventory fell short of the log's count.
	lostRecords int64
}

func (d *draft) close() {
	d.shelves.close()
	_ = d.tables.Close() // which only frees memory
}

func (r *run) copyCatalog(ctx context.Context) (*draft, error) {
	view, err := rebuild.OpenView(ctx, r.Source)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	head, err := view.Head(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.target.checkStillOurs(ctx); err != nil {
		return nil, err
	}
	if err := r.checkOutside(ctx, view); err != nil {
		return nil, err
	}
	at := head.Position
	at.Level = catalog.Level // even if no leader has logged an entry since the upgrade, for the backup has records of this build
	at.Number = view.LastEntry() + r.target.run
	if at.Number <= r.last.Position.Number || view.LastEntry() < r.target.reached {
		return nil, errWentBack
	}
	if view.Guess() != nil {
		return nil, errUndecided
	}
	m := checkpoint.New(partPrefix, at)
	m.Backup = true
	if err := r.leaveTrace(ctx, m); err != nil {
		return nil, err
	}
	copied, err := r.copyTables(ctx, view.Tables().Base().Tables, m.Folder)
	if err != nil {
		return nil, err
	}
	if m, err = view.Tables().SaveAs(ctx, r.target, m, copied); err != nil {
		return nil, err
	}
	if err := m.WriteDraft(ctx, r.target); err != nil {
		return nil, err
	}
	return openDraft(ctx, r.target, m)
}

// copyTables is quicker than SaveAs would be, and a later attempt keeps what it has copied. It returns the tables as the target has them.
func (r *run) copyTables(ctx context.Context, all []checkpoint.Table, folder string) ([]checkpoint.Table, error) {
	copied := make([]checkpoint.Table, len(all))
	var copies errgroup.Group
	copies.SetLimit(parallelTables)
	for i, table := range slices.Backward(all) { // the store replaces its newest tables soonest
		copies.Go(func() (err error) {
			copied[i], err = r.copyTable(ctx, table, folder)
			return err
		})
	}
	err := copies.Wait()
	for _, table := range copied {
		r.stored[table.Hash] = table
	}
	return copied, err
}

// copyTable reads a table that the target has already, since a listing shows no damage.
func (r *run) copyTable(ctx context.Context, table checkpoint.Table, folder string) (checkpoint.Table, error) {
	had, found := r.stored[table.Hash]
	var err error
	for part := 0; part < len(had.CRCs) && err == nil; part++ { // one at a time, which bounds the memory
		_, err = had.ReadPart(ctx, r.target, part)
	}
	if found && !isUnusable(err) {
		return had, err
	}
	return table.CopyTo(ctx, r.Source, r.target, folder)
}

// openDraft reads the records from the target, where nobody replaces their tables.
func openDraft(ctx context.Context, bucket backing.Bucket, m checkpoint.Manifest) (_ *draft, err error) {
	d := &draft{manifest: m}
	if d.tables, err = tables.NewScratch(ctx, bucket, m); err != nil {
		return nil, err
	}
	records := catalog.New(d.tables)
	if err = records.Move(ctx, catalog.Head{}, catalog.Head{Epoch: 1, Ready: true, Position: m.Position}); err == nil {
		d.snapshot, err = records.Snapshot(ctx)
	}
	if err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

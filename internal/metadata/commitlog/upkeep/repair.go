package upkeep

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
)

const (
	// The leading gateway looks for lost objects this often. The checkpoint that it lists grows with
	// the catalog, so the period grows by as much again for every objectsPerCheckPeriod.
	// See journal/lost-history.md.
	checkEvery            = 10 * time.Second
	objectsPerCheckPeriod = 20_000_000
)

// Health is what a gateway's own checks of the log and the checkpoint have found.
type Health struct {
	// AtRisk says that something is lost from the bucket, and not repaired yet.
	AtRisk bool
	// Repairs counts the checkpoints that were written because of a loss.
	Repairs int64
}

// Health returns what this gateway has found while it led.
func (k *Keeper) Health() Health { return Health{k.atRisk.Load(), k.repairs.Load()} }

// checkAndRepair sees to it that the bucket holds all that a rebuild up to at needs.
func (k *Keeper) checkAndRepair(ctx context.Context, at catalog.Position) error {
	// The mark comes first. If it is gone because the bucket was put back, the survey then shows that, and none is written.
	known, err := history.NewestMark(ctx, k.cfg.Bucket)
	if err != nil {
		return err
	}
	m, faults, err := k.rotation.Survey(ctx, k.cfg.Bucket, at.Number)
	if err == nil && len(faults) > 0 {
		err = k.CheckNotPutBack(ctx)
	}
	if err != nil {
		return err
	}
	if known.Number < at.Number { // the mark is lost, or its appender died before writing it
		if err := history.MarkAt(at).Write(ctx, k.cfg.Bucket); err != nil {
			return err
		}
	}
	if len(faults) > 0 {
		return k.repairLoss(ctx, faults)
	}
	if err := k.tryOldestTable(ctx, m); err != nil {
		return err
	}
	k.atRisk.Store(false)
	return finish(ctx, k.cfg.Bucket, m)
}

// finish does what a gateway left undone if it died just after it wrote a manifest.
func finish(ctx context.Context, bucket backing.Bucket, m manifest) error {
	unfinished, err := history.Unfinished(ctx, bucket, m)
	if err != nil || !unfinished {
		return err
	}
	if err := m.Publish(ctx, bucket); err != nil {
		return err
	}
	return truncate(ctx, bucket, m.Position)
}

func (k *Keeper) repairLoss(ctx context.Context, faults []string) error {
	k.atRisk.Store(true)
	k.cfg.Logger.Error("the bucket lacks part of the store's history, so a new checkpoint will replace it", "faults", faults)
	if err := k.Repair(ctx, faults...); err != nil {
		if errors.Is(err, checkpoint.ErrIncomplete) { // a manifest with a higher number may hide the new one
			k.atRisk.Store(true)
		}
		return err
	}
	k.repairs.Add(1)
	return nil
}

// Repair writes a checkpoint, after which no rebuild needs an earlier entry, or an object that one of the faults names.
// It stores again only the tables that are hurt.
func (k *Keeper) Repair(ctx context.Context, faults ...string) error {
	if err := history.WriteLastKeys(ctx, k.cfg.Bucket); err != nil {
		return err
	}
	// A command that does nothing gives the new checkpoint a higher number than the damaged one.
	if _, err := k.cfg.Log.Commit(ctx, catalog.Collected{}); err != nil {
		return err
	}
	base, err := history.NewestCheckpoint(ctx, k.cfg.Bucket)
	if err != nil && !errors.Is(err, checkpoint.ErrIncomplete) {
		return err
	}
	snapshot, err := k.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	_, err = k.checkpoint(ctx, snapshot, base, faults, func(context.Context) error { return nil })
	if errors.Is(err, errOvertaken) { // the newer checkpoint may share the same tables
		return k.Repair(ctx, faults...)
	}
	return err
}

package upkeep

import (
	"context"
	"errors"
	"slices"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
)

// See journal/checkpoints.md for deleteBatch and deletePause.
const (
	checkpointPoll = 2 * time.Second
	// entryWeight is what fetching an entry costs a replay, in commands.
	entryWeight = 8
	// longestReplay, in commands, is replayed within a few seconds. See journal/checkpoints-of-tables.md.
	longestReplay = 50_000
	// Deletes count against the same request limit as appends, so they go slowly.
	deleteBatch = 200
	deletePause = 200 * time.Millisecond
)

// keepCheckpoints writes a checkpoint when one is due, or when the bucket has lost something.
func (k *Keeper) keepCheckpoints(ctx context.Context) {
	var last catalog.Position
	nextCheck := time.Now().Add(checkEvery)
	for sleep.For(ctx, checkpointPoll) {
		if !k.Leads() {
			k.atRisk.Store(false)
			continue
		}
		snapshot, err := k.cfg.Catalog.Snapshot(ctx)
		if err != nil {
			continue
		}
		select {
		case k.positions <- snapshot.Head.Position:
		default:
		}
		switch {
		case k.due(last, snapshot.Head.Position):
			last, err = k.checkpointIfDue(ctx)
		case time.Now().After(nextCheck):
			began := time.Now()
			err = k.checkAndRepair(ctx, snapshot.Head.Position)
			nextCheck = began.Add(checkEvery * time.Duration(1+snapshot.Head.Objects/objectsPerCheckPeriod))
		}
		if errors.Is(err, object.ErrKeyRefused) {
			err = k.rekey(ctx, err)
		}
		if err != nil && ctx.Err() == nil {
			k.cfg.Logger.Warn("the upkeep of checkpoints failed, and will be tried again", "error", err)
		}
	}
}

// due spaces the checkpoints of a large catalog further, since fewer tables are then stored that a compaction soon replaces.
// While writers wait for the bucket, any catalog's are spaced as far as the largest's. See journal/upkeep-yields-to-writers.md.
func (k *Keeper) due(last, now catalog.Position) bool {
	work := now.Stamp - last.Stamp + entryWeight*(now.Number-last.Number)
	spacing := min(uint64(now.Objects)/4, longestReplay)
	if k.cfg.Backlogged() {
		spacing = longestReplay
	}
	return now.Number > last.Number && work >= max(k.cfg.CheckpointEvery, spacing)
}

// checkpointIfDue returns the position of the newest checkpoint.
func (k *Keeper) checkpointIfDue(ctx context.Context) (catalog.Position, error) {
	newest, err := history.NewestCheckpoint(ctx, k.cfg.Bucket)
	if errors.Is(err, checkpoint.ErrIncomplete) {
		return catalog.Position{}, k.repairLoss(ctx, []string{err.Error()})
	}
	if err != nil {
		return catalog.Position{}, err
	}
	snapshot, err := k.cfg.Catalog.Snapshot(ctx)
	if err != nil || !k.due(newest.Position, snapshot.Head.Position) {
		return newest.Position, err
	}
	if err := k.CheckNotPutBack(ctx); err != nil {
		return newest.Position, err
	}
	return k.checkpoint(ctx, snapshot, newest, nil, k.CheckNotPutBack)
}

var errOvertaken = errors.New("another checkpoint was written meanwhile")

// checkpoint returns the position of the newest checkpoint that it knows.
// It gives up if lastLook fails. That comes after the tables, which can take minutes.
func (k *Keeper) checkpoint(ctx context.Context, snapshot *catalog.Snapshot, base manifest, faults []string, lastLook func(context.Context) error) (catalog.Position, error) {
	start := time.Now()
	m, err := k.draft(ctx, snapshot, base, faults)
	if err != nil {
		return base.Position, err
	}
	// The newer checkpoint's collector may have missed our draft, and may delete the tables that we share with base.
	overtaken, err := history.Covered(ctx, k.cfg.Bucket, base.Position.Number+1)
	if overtaken && base.Exists() {
		err = errOvertaken
	}
	if err == nil {
		err = lastLook(ctx)
	}
	if err != nil {
		// In a bucket that was put back, the parts would make a rebuild refuse.
		return base.Position, errors.Join(err, deleteRange(ctx, k.cfg.Bucket, m.Folder+"/", "", m.Folder+"/~", nil))
	}
	if err := m.Publish(ctx, k.cfg.Bucket); err != nil {
		return base.Position, err
	}
	k.atRisk.Store(false)
	k.cfg.Logger.Info("checkpoint written", "entry", m.Position.Number, "objects", m.Position.Objects, "new_bytes", m.NewBytes(), "took", time.Since(start))
	return m.Position, truncate(ctx, k.cfg.Bucket, m.Position)
}

// truncate deletes what a checkpoint makes useless. That includes what paused
// gateways have written since the last truncation under old numbers.
func truncate(ctx context.Context, bucket backing.Bucket, at catalog.Position) error {
	// One mark stays, so that a rebuild knows of the history even if the whole checkpoint is lost.
	kept := history.MarkAt(at)
	if err := kept.Write(ctx, bucket); err != nil {
		return err
	}
	taken, err := history.KeptTaken(ctx, bucket)
	if err != nil {
		return err
	}
	if err := deleteOldTables(ctx, bucket); err != nil {
		return err
	}
	for _, r := range []catalog.Range{
		{From: history.CopyPrefix, To: history.Numbered(history.CopyPrefix, at.Number+1)},
		{From: history.ManifestPrefix, To: history.Numbered(history.ManifestPrefix, at.Number)},
		{From: history.AppliedPrefix, To: history.Numbered(history.AppliedPrefix, at.Number)},
		{From: history.LogPrefix, To: history.Numbered(history.LogPrefix, at.Number+1)},
	} {
		if err := deleteRange(ctx, bucket, r.From, "", r.To, taken); err != nil {
			return err
		}
	}
	return deleteRange(ctx, bucket, history.MarkPrefix, kept.Key(), history.MarkPrefix+"~", nil) // older marks sort later
}

// deleteOldTables goes by the manifest that is published, which is another writer's if that one was first with the number.
func deleteOldTables(ctx context.Context, bucket backing.Bucket) error {
	newest, err := history.NewestCheckpoint(ctx, bucket)
	if err != nil {
		return err
	}
	garbage, err := newest.Garbage(ctx, bucket)
	if err != nil {
		return err
	}
	return deleteSlowly(ctx, bucket, garbage)
}

func deleteSlowly(ctx context.Context, bucket backing.Bucket, keys []string) error {
	for batch := range slices.Chunk(keys, deleteBatch) {
		if err := bucket.Delete(ctx, batch...); err != nil {
			return err
		}
		sleep.For(ctx, deletePause)
	}
	return nil
}

// deleteRange deletes the log's own keys under prefix that lie strictly between after and end. Those that are spared are emptied instead.
func deleteRange(ctx context.Context, bucket backing.Bucket, prefix, after, end string, spared map[string]bool) error {
	for entries, err := range backing.Pages(ctx, bucket, prefix, after) {
		if err != nil {
			return err
		}
		var keys []string
		for _, e := range entries {
			after = e.Key
			switch {
			case e.Key >= end, !history.IsOwn(e.Key):
			case !spared[e.Key]:
				keys = append(keys, e.Key)
			case e.Size > 0:
				if err := bucket.Put(ctx, e.Key, backing.AnyEncryption); err != nil {
					return err
				}
			}
		}
		if err := deleteSlowly(ctx, bucket, keys); err != nil {
			return err
		}
		if after >= end {
			break
		}
	}
	return nil
}

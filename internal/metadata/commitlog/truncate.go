package commitlog

import (
	"context"
	"errors"
	"slices"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
)

// See journal/checkpoints.md for deleteBatch and deletePause. checkpointPoll and entryWeight are round numbers that were
// not measured.
const (
	checkpointPoll = 2 * time.Second
	// entryWeight is what fetching an entry costs a replay, in commands.
	entryWeight = 8
	// Deletes count against the same request limit as appends, so they go slowly.
	deleteBatch = 200
	deletePause = 200 * time.Millisecond
)

// keepCheckpoints writes a checkpoint when one is due, or when the bucket has lost something.
func (l *Log) keepCheckpoints(ctx context.Context) {
	var last catalog.Position
	nextCheck := time.Now().Add(checkEvery)
	for sleep.For(ctx, checkpointPoll) {
		if !l.Leads() {
			l.atRisk.Store(false)
			continue
		}
		snapshot, err := l.cfg.Catalog.Snapshot(ctx)
		if err != nil {
			continue
		}
		select {
		case l.positions <- snapshot.Head.Position:
		default:
		}
		switch {
		case l.due(last, snapshot.Head.Position):
			last, err = l.checkpointIfDue(ctx)
		case time.Now().After(nextCheck):
			began := time.Now()
			err = l.checkAndRepair(ctx, snapshot.Head.Position)
			nextCheck = began.Add(checkEvery * time.Duration(1+snapshot.Head.Objects/objectsPerCheckPeriod))
		}
		if err != nil && ctx.Err() == nil {
			l.cfg.Logger.Warn("the upkeep of checkpoints failed, and will be tried again", "error", err)
		}
	}
}

// due spaces checkpoints by the catalog's size, so that their cost per commit is constant.
func (l *Log) due(last, now catalog.Position) bool {
	work := now.Stamp - last.Stamp + entryWeight*(now.Number-last.Number)
	return now.Number > last.Number && work >= max(l.cfg.CheckpointEvery, uint64(now.Objects)/4)
}

// checkpointIfDue returns the position of the newest checkpoint.
func (l *Log) checkpointIfDue(ctx context.Context) (catalog.Position, error) {
	newest, err := newestCheckpoint(ctx, l.cfg.Bucket)
	if errors.Is(err, ErrIncomplete) {
		return catalog.Position{}, l.repairLoss(ctx, []string{err.Error()})
	}
	if err != nil {
		return catalog.Position{}, err
	}
	snapshot, err := l.cfg.Catalog.Snapshot(ctx)
	if err != nil || !l.due(newest.Position, snapshot.Head.Position) {
		return newest.Position, err
	}
	if err := l.CheckNotPutBack(ctx); err != nil {
		return newest.Position, err
	}
	if err := l.checkpoint(ctx, snapshot, l.CheckNotPutBack); err != nil {
		return newest.Position, err
	}
	return snapshot.Head.Position, nil
}

// checkpoint gives up if lastLook fails. That comes after the parts, which can take minutes.
func (l *Log) checkpoint(ctx context.Context, snapshot *catalog.Snapshot, lastLook func(context.Context) error) error {
	at := snapshot.Head.Position
	start := time.Now()
	m, err := prepareCheckpoint(ctx, l.cfg.Bucket, partPrefix, at, snapshot.Records)
	if err != nil {
		return err
	}
	if err := lastLook(ctx); err != nil {
		// In a bucket that was put back, the parts would make a rebuild refuse.
		return errors.Join(err, deleteRange(ctx, l.cfg.Bucket, m.Folder+"/", "", m.Folder+"/~", nil))
	}
	if err := m.write(ctx, l.cfg.Bucket); err != nil {
		return err
	}
	l.atRisk.Store(false)
	l.cfg.Logger.Info("checkpoint written", "entry", at.Number, "objects", at.Objects, "took", time.Since(start))
	return truncate(ctx, l.cfg.Bucket, at)
}

// truncate deletes what a checkpoint makes useless. That includes what paused
// gateways have written since the last truncation under old numbers.
func truncate(ctx context.Context, bucket backing.Bucket, at catalog.Position) error {
	// One mark stays, so that a rebuild knows of the history even if the whole checkpoint is lost.
	kept := markAt(at)
	if err := kept.write(ctx, bucket); err != nil {
		return err
	}
	taken, err := keptTaken(ctx, bucket)
	if err != nil {
		return err
	}
	for _, r := range []catalog.Range{
		{From: copyPrefix, To: numbered(copyPrefix, at.Number+1)},
		{From: manifestPrefix, To: numbered(manifestPrefix, at.Number)},
		{From: partPrefix, To: numbered(partPrefix, at.Number)},
		{From: appliedPrefix, To: numbered(appliedPrefix, at.Number)},
		{From: salvagePrefix, To: numbered(salvagePrefix, at.Number)},
		{From: logPrefix, To: numbered(logPrefix, at.Number+1)},
	} {
		if err := deleteRange(ctx, bucket, r.From, "", r.To, taken); err != nil {
			return err
		}
	}
	return deleteRange(ctx, bucket, markPrefix, kept.key(), markPrefix+"~", nil) // older marks sort later
}

// deleteRange deletes the keys under prefix that lie strictly between after and end. Those that are spared are emptied instead.
func deleteRange(ctx context.Context, bucket backing.Bucket, prefix, after, end string, spared map[string]bool) error {
	for {
		page, err := bucket.List(ctx, prefix, after)
		if err != nil {
			return err
		}
		var keys []string
		for _, e := range page.Entries {
			after = e.Key
			switch {
			case e.Key >= end:
			case !spared[e.Key]:
				keys = append(keys, e.Key)
			case e.Size > 0:
				if err := bucket.Put(ctx, e.Key); err != nil {
					return err
				}
			}
		}
		for batch := range slices.Chunk(keys, deleteBatch) {
			if err := bucket.Delete(ctx, batch...); err != nil {
				return err
			}
			sleep.For(ctx, deletePause)
		}
		if !page.More || after >= end {
			return nil
		}
	}
}

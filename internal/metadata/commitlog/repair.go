package commitlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/checkpoint"
)

// objectsPerCheckPeriod and maxFaults are round numbers that were not measured.
const (
	// The leading gateway looks for lost objects this often. The checkpoint that it lists grows with
	// the catalog, so the period grows by as much again for every objectsPerCheckPeriod.
	// See journal/lost-history.md.
	checkEvery            = 10 * time.Second
	objectsPerCheckPeriod = 20_000_000

	// maxFaults bounds the list of what is lost.
	maxFaults = 20
)

// Health is what a gateway's own checks of the log and the checkpoint have found.
type Health struct {
	// AtRisk says that something is lost from the bucket, and not repaired yet.
	AtRisk bool
	// Repairs counts the checkpoints that were written because of a loss.
	Repairs int64
}

// Health returns what this gateway has found while it led.
func (l *Log) Health() Health { return Health{l.atRisk.Load(), l.repairs.Load()} }

// checkAndRepair sees to it that the bucket holds all that a rebuild up to at needs.
func (l *Log) checkAndRepair(ctx context.Context, at catalog.Position) error {
	// The mark comes first. If it is gone because the bucket was put back, the survey then shows that, and none is written.
	known, err := newestMark(ctx, l.cfg.Bucket)
	if err != nil {
		return err
	}
	m, faults, err := survey(ctx, l.cfg.Bucket, at.Number, l.rotation.next)
	if err == nil && len(faults) > 0 {
		err = l.CheckNotPutBack(ctx)
	}
	if err != nil {
		return err
	}
	if known.number < at.Number { // the mark is lost, or its appender died before writing it
		if err := markAt(at).write(ctx, l.cfg.Bucket); err != nil {
			return err
		}
	}
	if len(faults) > 0 {
		return l.repairLoss(ctx, faults)
	}
	l.atRisk.Store(false)
	return finish(ctx, l.cfg.Bucket, m)
}

// unfinished reports whether the log still holds the last entry that a checkpoint covers. Truncation
// deletes that entry after everything else is written, so the writer is still at work, or has died.
func unfinished(ctx context.Context, bucket backing.Bucket, m manifest) (bool, error) {
	if !m.Exists() {
		return false, nil
	}
	return exists(ctx, bucket, numbered(logPrefix, m.Position.Number))
}

// finish does what a gateway left undone if it died just after it wrote a manifest.
func finish(ctx context.Context, bucket backing.Bucket, m manifest) error {
	unfinished, err := unfinished(ctx, bucket, m)
	if err != nil || !unfinished {
		return err
	}
	if err := m.Publish(ctx, bucket); err != nil {
		return err
	}
	return truncate(ctx, bucket, m.Position)
}

// exists looks for an object that is not empty, without fetching it.
func exists(ctx context.Context, bucket backing.Bucket, key string) (bool, error) {
	e, listed, err := backing.Find(ctx, bucket, key)
	return listed && e.Size > 0, err
}

func (l *Log) repairLoss(ctx context.Context, faults []string) error {
	l.atRisk.Store(true)
	l.cfg.Logger.Error("the bucket lacks part of the store's history, so a new checkpoint will replace it", "faults", faults)
	if err := l.Repair(ctx, faults...); err != nil {
		return err
	}
	l.repairs.Add(1)
	return nil
}

// Repair writes a checkpoint, after which no rebuild needs an earlier entry, or an object that one of the faults names.
// It stores again only the tables that are hurt.
func (l *Log) Repair(ctx context.Context, faults ...string) error {
	if err := writeLastKeys(ctx, l.cfg.Bucket); err != nil {
		return err
	}
	// A command that does nothing gives the new checkpoint a higher number than the damaged one.
	if _, err := l.Commit(ctx, catalog.Collected{}); err != nil {
		return err
	}
	base, err := newestCheckpoint(ctx, l.cfg.Bucket)
	if err != nil && !errors.Is(err, ErrIncomplete) {
		return err
	}
	snapshot, err := l.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	_, err = l.checkpoint(ctx, snapshot, base, faults, func(context.Context) error { return nil })
	if errors.Is(err, errOvertaken) { // the newer checkpoint may share the same tables
		return l.Repair(ctx, faults...)
	}
	return err
}

// survey returns the newest checkpoint, and says what is missing of it and of the entries
// from there to last. It also reads the items that are chosen, and says which are damaged.
func survey(ctx context.Context, bucket backing.Bucket, last uint64, choose func([]item) []item) (m manifest, faults []string, err error) {
	for {
		m, err = newestCheckpoint(ctx, bucket)
		if errors.Is(err, ErrIncomplete) {
			return m, []string{err.Error()}, nil
		}
		if err == nil {
			faults, err = missingSince(ctx, bucket, m, last)
		}
		if err == nil {
			var damaged []string
			damaged, err = inspect(ctx, bucket, choose(itemsUpTo(m, last)))
			faults = append(faults, damaged...)
		}
		if err != nil || len(faults) == 0 {
			return m, nil, err
		}
		// Truncation behind a newer checkpoint is no loss.
		newest, err := newestKey(ctx, bucket)
		if err != nil || newest < numbered(manifestPrefix, m.Position.Number+1) {
			return m, faults, err
		}
	}
}

func missingSince(ctx context.Context, bucket backing.Bucket, m manifest, last uint64) (faults []string, err error) {
	var entries, copies, manifests []string
	for number := m.Position.Number + 1; number <= last && len(entries) < maxSurveyed; number++ {
		entries = append(entries, numbered(logPrefix, number))
		copies = append(copies, numbered(copyPrefix, number))
	}
	// A manifest's copy is not lost if it was never written. This is asked before the
	// manifests are listed, because the writer may finish in between.
	unfinished, err := unfinished(ctx, bucket, m)
	if err != nil {
		return nil, err
	}
	if m.Exists() && !unfinished {
		manifests = checkpoint.BothCopies(m.Key())
	}
	parts, err := m.Missing(ctx, bucket)
	if err != nil {
		return nil, err
	}
	faults = describeMissing(partPrefix, parts)
	for _, group := range []struct {
		prefix string
		keys   []string
	}{{manifestPrefix, manifests}, {logPrefix, entries}, {copyPrefix, copies}, {wholePrefix, lastKeys()}} {
		missing, err := absent(ctx, bucket, group.prefix, group.keys)
		if err != nil {
			return nil, err
		}
		faults = append(faults, describeMissing(group.prefix, missing)...)
	}
	return faults, nil
}

func describeMissing(prefix string, keys []string) (faults []string) {
	for _, key := range keys[:min(len(keys), maxFaults)] {
		faults = append(faults, key+" is missing")
	}
	if len(keys) > maxFaults {
		faults = append(faults, fmt.Sprintf("more objects under %s are missing", prefix))
	}
	return faults
}

// maxSurveyed bounds a survey's memory. A checkpoint is due long before the log is that long.
// It is a round number that was not measured.
const maxSurveyed = 1 << 20

// absent returns those of keys, which all start with prefix, that the bucket does not list.
func absent(ctx context.Context, bucket backing.Bucket, prefix string, keys []string) ([]string, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	listed := map[string]bool{}
	err := backing.Walk(ctx, bucket, prefix, "", func(e backing.Entry) error {
		listed[e.Key] = true
		return nil
	})
	return slices.DeleteFunc(keys, func(key string) bool { return listed[key] }), err
}

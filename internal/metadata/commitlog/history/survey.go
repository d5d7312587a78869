package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

// maxFaults bounds the list of what is lost.
const maxFaults = 20

// Survey returns the newest checkpoint, and says what is missing of it and of the entries
// from there to last. It also reads the items that are chosen, and says which are damaged.
func Survey(ctx context.Context, bucket backing.Bucket, last uint64, choose func([]Item) []Item) (m checkpoint.Manifest, faults []string, err error) {
	for {
		m, err = NewestCheckpoint(ctx, bucket)
		if errors.Is(err, checkpoint.ErrIncomplete) {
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
		newest, err := NewestKey(ctx, bucket)
		if err != nil || newest < Numbered(ManifestPrefix, m.Position.Number+1) {
			return m, faults, err
		}
	}
}

// missingSince describes the objects that the bucket lacks of a checkpoint, and of the log from there up to last.
func missingSince(ctx context.Context, bucket backing.Bucket, m checkpoint.Manifest, last uint64) (faults []string, err error) {
	var entries, copies, manifests []string
	for number := m.Position.Number + 1; number <= last && len(entries) < maxSurveyed; number++ {
		entries = append(entries, Numbered(LogPrefix, number))
		copies = append(copies, Numbered(CopyPrefix, number))
	}
	// A manifest's copy is not lost if it was never written. This is asked before the
	// manifests are listed, because the writer may finish in between.
	unfinished, err := Unfinished(ctx, bucket, m)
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
	faults = describeMissing(PartPrefix, parts)
	for _, group := range []struct {
		prefix string
		keys   []string
	}{{ManifestPrefix, manifests}, {LogPrefix, entries}, {CopyPrefix, copies}, {wholePrefix, LastKeys()}} {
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

// Unfinished reports whether the log still holds the last entry that a checkpoint covers. Truncation
// deletes that entry after everything else is written, so the writer is still at work, or has died.
func Unfinished(ctx context.Context, bucket backing.Bucket, m checkpoint.Manifest) (bool, error) {
	if !m.Exists() {
		return false, nil
	}
	return exists(ctx, bucket, Numbered(LogPrefix, m.Position.Number))
}

// exists looks for an object that is not empty, without fetching it.
func exists(ctx context.Context, bucket backing.Bucket, key string) (bool, error) {
	e, listed, err := backing.Find(ctx, bucket, key)
	return listed && e.Size > 0, err
}

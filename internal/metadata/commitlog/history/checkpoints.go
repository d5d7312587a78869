package history

import (
	"context"
	"errors"
	"fmt"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

// PrepareCheckpoint stores tables and a draft under prefix, and returns the manifest that is yet to be published.
func PrepareCheckpoint(ctx context.Context, bucket backing.Bucket, prefix string, at catalog.Position, records catalog.Records) (checkpoint.Manifest, error) {
	m := checkpoint.New(prefix, at)
	if err := tables.Build(ctx, bucket, &m, records); err != nil {
		return m, err
	}
	return m, m.WriteDraft(ctx, bucket)
}

// NewestKey returns the key of the newest manifest, or "". An old manifest is
// deleted only after a newer exists, and that sorts later, so a listing cannot miss both.
// An empty object is no manifest: see CallOffSalvage.
func NewestKey(ctx context.Context, bucket backing.Bucket) (key string, err error) {
	err = backing.Walk(ctx, bucket, ManifestPrefix, "", func(e backing.Entry) error {
		if number, ok := NumberIn(e.Key, ManifestPrefix); ok && e.Size > 0 {
			key = Numbered(ManifestPrefix, number)
		}
		return nil
	})
	return key, err
}

// NewestCheckpoint returns the zero manifest if the bucket has none.
func NewestCheckpoint(ctx context.Context, bucket backing.Bucket) (m checkpoint.Manifest, err error) {
	for tried := ""; ; {
		key, listErr := NewestKey(ctx, bucket)
		switch {
		case listErr != nil, key == "":
			return checkpoint.Manifest{}, listErr
		case key == tried:
			return checkpoint.Manifest{}, err
		}
		m, err = checkpoint.ReadEither(ctx, bucket, key, checkpoint.Parse)
		if err == nil {
			err = CheckOwn(ctx, bucket, m)
		}
		if !errors.Is(err, checkpoint.ErrIncomplete) {
			return m, err
		}
		tried = key // a newer one may have replaced it since the listing
	}
}

// CheckOwn returns ErrIncomplete if m is a backup's, and this bucket's log began at or before its number. It has then
// been copied over a store. It lacks that store's entries, and yet its number would make them look truncated.
func CheckOwn(ctx context.Context, bucket backing.Bucket, m checkpoint.Manifest) error {
	if !m.Backup {
		return nil
	}
	starts, err := ListNumbers(ctx, bucket, StartPrefix, 1)
	if err != nil || len(starts) == 0 || starts[0] > m.Position.Number {
		return err
	}
	return fmt.Errorf("%w: a backup, which opens only in a bucket of its own, has been copied over this store, and its %s hides the log",
		checkpoint.ErrIncomplete, m.Key())
}

// Covered reports whether a checkpoint includes the entry of that number.
func Covered(ctx context.Context, bucket backing.Bucket, number uint64) (bool, error) {
	key, err := NewestKey(ctx, bucket)
	return key >= Numbered(ManifestPrefix, number), err
}

// WriteCheckpoint stores the records that a catalog had at a position.
func WriteCheckpoint(ctx context.Context, bucket backing.Bucket, at catalog.Position, records catalog.Records) error {
	m, err := PrepareCheckpoint(ctx, bucket, PartPrefix, at, records)
	if err != nil {
		return err
	}
	return m.Publish(ctx, bucket)
}

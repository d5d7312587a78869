package export

// This file reads the catalog of a store or a backup, of any format, from its bucket alone.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/history"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/migration"
	"mayfly/internal/metadata/rebuild"
	"mayfly/internal/object"
)

const recordsPerPage = 10_000

// check fails unless a bucket holds a store or a finished backup, and has all of its servers.
func check(ctx context.Context, bare backing.Bucket) error {
	bucket := backing.EachWithRetry(bare)
	epochs, err := identity.ReadEpochs(ctx, bucket)
	if err != nil {
		return err
	}
	if !epochs.Exist() {
		if err := CheckHasHistory(ctx, bucket); err != nil {
			return err
		}
	}
	return identity.CheckServers(ctx, bucket, epochs.Last.Store)
}

// ErrNoStore means that members would start a new store in a bucket.
var ErrNoStore = errors.New("the bucket holds neither a store nor a backup")

// CheckHasHistory fails unless a bucket that has no store's id holds a log or a finished backup.
func CheckHasHistory(ctx context.Context, bucket backing.Bucket) error {
	if err := identity.CheckVacant(ctx, bucket); err != nil {
		return err
	}
	for _, prefix := range []string{history.MarkPrefix, history.LogPrefix} {
		if _, exists, err := backing.First(ctx, bucket, prefix); err != nil || exists {
			return err
		}
	}
	return ErrNoStore
}

// Buckets visits the store's buckets, by name. Here and below, store is a bucket as Flags.Open returned it.
func Buckets(ctx context.Context, store backing.Bucket, visit func(object.Bucket) error) error {
	return scan(ctx, store, catalog.BucketRecords(), catalog.AsBuckets(visit))
}

// Objects visits those whose keys start with prefix, in order. Beside a running store it visits
// every key that exists throughout, with a version that the key had during the call.
func Objects(ctx context.Context, store backing.Bucket, bucket, prefix string, visit func(object.Version) error) error {
	exists := false
	err := scan(ctx, store, catalog.VersionRecords(bucket, prefix), catalog.AsVersions(bucket, func(v object.Version) error {
		exists = true
		return visit(v)
	}))
	if err != nil || exists {
		return err
	}
	err = Buckets(ctx, store, func(b object.Bucket) error {
		exists = exists || b.Name == bucket
		return nil
	})
	if err == nil && !exists {
		return fmt.Errorf("the store has no bucket %q: mayfly export without arguments lists those that it has", bucket)
	}
	return err
}

func scan(ctx context.Context, bare backing.Bucket, r catalog.Range, visit func(catalog.Pair) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // which closes the view
	store := backing.WithLongRetry(bare)
	// Each of the three takes several trips to the bucket.
	opened := begin(ctx, store, rebuild.OpenView)
	isOld := begin(ctx, store, migration.IsOld)
	if err := check(ctx, bare); err != nil {
		return fmt.Errorf("--backing-bucket: %w", err)
	}
	switch old, err := isOld(); {
	case err != nil:
		return err
	case old:
		return scanOld(ctx, store, r, visit)
	}
	view, err := opened()
	if err != nil {
		return err
	}
	for r.From < r.To {
		page, end, err := nextPage(ctx, view, r)
		for i := 0; i < len(page) && err == nil; i++ {
			err = visit(page[i])
		}
		if err != nil {
			return err
		}
		r.From = end
	}
	return nil
}

// begin starts a read, and returns a function that waits for its result.
func begin[T any](ctx context.Context, store backing.Bucket, read func(context.Context, backing.Bucket) (T, error)) func() (T, error) {
	result := sync.OnceValues(func() (T, error) { return read(ctx, store) })
	go result()
	return result
}

// nextPage follows a running store to a later checkpoint, if that has deleted the tables of the view's.
func nextPage(ctx context.Context, view *rebuild.View, r catalog.Range) ([]catalog.Pair, string, error) {
	for {
		snapshot, err := view.Snapshot(ctx)
		if err != nil {
			return nil, "", err
		}
		page, end, lost := snapshot.Page(ctx, r, recordsPerPage)
		if !errors.Is(lost, rebuild.ErrIncomplete) {
			return page, end, lost
		}
		before := view.Tables().Base().Folder
		if err := view.Advance(ctx); err != nil {
			return nil, "", err
		}
		if view.Tables().Base().Folder == before {
			return nil, "", lost
		}
	}
}

// scanOld replays the whole store in a temporary folder, since an old log holds requests and not records.
func scanOld(ctx context.Context, store backing.Bucket, r catalog.Range, visit func(catalog.Pair) error) error {
	dir, err := os.MkdirTemp("", "mayfly-export-")
	if err != nil {
		return fmt.Errorf("a store of an earlier format needs room for its catalog under $TMPDIR: %w", err)
	}
	defer os.RemoveAll(dir)
	return migration.Read(ctx, store, filepath.Join(dir, "records"), func(p catalog.Pair) error {
		if p.Key < r.From || p.Key >= r.To {
			return nil
		}
		return visit(p)
	})
}

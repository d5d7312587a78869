package export

// This file reads the catalog of a store or a backup, of any format, from its bucket alone.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"mayfly/internal/backing"
	"mayfly/internal/backup"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/migration"
	"mayfly/internal/object"
)

const recordsPerPage = 10_000

// check fails unless a bucket holds a store or a finished backup, and has all of its servers.
// It reports whether members have ever opened it.
func check(ctx context.Context, bare backing.Bucket) (opened bool, _ error) {
	bucket := backing.WithRetry(bare)
	epochs, err := identity.ReadEpochs(ctx, bucket)
	if err == nil && !epochs.Exist() {
		err = cmp.Or(CheckHasHistory(ctx, bucket), identity.CheckOrder(ctx, bare))
	}
	if err != nil {
		return false, err
	}
	return epochs.Exist(), identity.CheckServers(ctx, bare, epochs.Last.Store)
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

// ErrBackupReplaced ends the export of a backup, which is of one moment or fails.
var ErrBackupReplaced = errors.New("the backup has been replaced while it was read: for the state of one moment, export it again, to an empty place")

// UndecidedError names the keys that were left out because only the store can tell which version they have. All others were visited.
type UndecidedError struct{ Keys []string }

var errUndecided = fmt.Errorf("%w: the store is running, but its log has not decided a write of it: start the members, or stop the gateways", ErrKey)

func (e UndecidedError) Error() string { return fmt.Sprintf("each of %q %v", e.Keys, errUndecided) }

// Buckets visits the store's buckets, by name. Here and below, store is a bucket as Flags.Open returned it.
func Buckets(ctx context.Context, store backing.Bucket, visit func(object.Bucket) error) error {
	return scan(ctx, store, &onePass{catalog.BucketRecords()}, catalog.AsBuckets(visit), unheard())
}

// Objects visits those whose keys start with prefix, in order. Beside a running store it visits
// every key that exists throughout, with a version that the key had during the call.
func Objects(ctx context.Context, store backing.Bucket, bucket, prefix string, visit func(object.Version) error) error {
	return objectsOf(ctx, store, bucket, &onePass{catalog.VersionRecords(bucket, prefix)}, visit, unheard())
}

// doubts hears what Config.Presumed and Config.Missing are told.
type doubts struct{ presumed, missing func(key string) }

func unheard() doubts { return doubts{func(string) {}, func(string) {}} }

// ErrPresumed ends an export that has visited every key.
var ErrPresumed = errors.New("the versions of some keys are only presumed: run this again once the store serves and names no key as missing, or pass --accept-presumed")

// List is Objects for what Run would export, and like that fails if a version is presumed.
func List(ctx context.Context, cfg Config, visit func(object.Version) error) error {
	return list(ctx, cfg, &onePass{catalog.VersionRecords(cfg.Bucket, cfg.Prefix)}, visit)
}

func list(ctx context.Context, cfg Config, way course, visit func(object.Version) error) error {
	var doubt error
	err := objectsOf(ctx, cfg.Store, cfg.Bucket, way, visit, doubts{missing: cfg.Missing, presumed: func(key string) {
		cfg.Presumed(key)
		if !cfg.AcceptPresumed {
			doubt = ErrPresumed
		}
	}})
	return cmp.Or(err, doubt)
}

func objectsOf(ctx context.Context, store backing.Bucket, bucket string, way course, visit func(object.Version) error, told doubts) error {
	exists := false
	err := scan(ctx, store, way, catalog.AsVersions(bucket, func(v object.Version) error {
		exists = true
		return visit(v)
	}), told)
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

func scan(ctx context.Context, bare backing.Bucket, way course, visit func(catalog.Pair) error, told doubts) error {
	r := way.rest()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // which closes the view
	store := backing.WithLongRetry(bare)
	// Each of the three takes several trips to the bucket.
	opened := begin(ctx, store, func(ctx context.Context, b backing.Bucket) (*rebuild.View, error) {
		b, err := backup.WithoutStrays(ctx, b)
		if err != nil {
			return nil, err
		}
		return rebuild.OpenViewOf(ctx, b, r)
	})
	isOld := begin(ctx, store, migration.IsOld)
	isStore, err := check(ctx, bare)
	if err != nil {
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
	return source{View: view, isBackup: !isStore && view.Tables().Base().Backup, doubts: told}.scan(ctx, way, visit)
}

// source is a store or a backup of the present format.
type source struct {
	*rebuild.View
	isBackup bool
	doubts
}

func (s source) scan(ctx context.Context, way course, visit func(catalog.Pair) error) error {
	cancelled, err := s.Cancelled(ctx)
	if err != nil {
		return err
	}
	for _, in := range cancelled {
		s.presumed(in.Key)
	}
	if err := s.nameMissing(ctx, way.rest()); err != nil {
		return err
	}
	var leftOut []string
	for r := way.rest(); r.From < r.To; r = way.rest() {
		page, end, err := s.nextPage(ctx, r)
		if err == nil {
			page, err = way.take(page, end, s.Tables().Base())
		}
		undecided := s.undecided()
		for i := 0; i < len(page) && err == nil; i++ {
			key, isUndecided := undecided[page[i].Key]
			if isUndecided && !s.Guess().Stopped {
				leftOut = append(leftOut, key)
				continue
			}
			if isUndecided {
				s.presumed(key)
			}
			err = visit(page[i])
		}
		if err != nil {
			return err
		}
	}
	if leftOut != nil {
		return UndecidedError{leftOut}
	}
	return nil
}

// nameMissing tells of the keys whose first writes lack bytes. Such a write may have been acknowledged, so its absence is only presumed.
func (s source) nameMissing(ctx context.Context, r catalog.Range) error {
	snapshot, err := s.Snapshot(ctx)
	if err != nil {
		return err
	}
	missing, err := snapshot.MissingKeys(ctx, r)
	for _, k := range missing {
		s.missing(k.Key)
		s.presumed(k.Key)
	}
	return err
}

// undecided returns, by their records' keys, the keys whose versions the log has not decided.
func (s source) undecided() map[string]string {
	keys := map[string]string{}
	if guess := s.Guess(); guess != nil {
		for _, in := range guess.Writes {
			for _, record := range in.Written() {
				keys[record] = in.Key
			}
		}
	}
	return keys
}

// begin starts a read, and returns a function that waits for its result.
func begin[T any](ctx context.Context, store backing.Bucket, read func(context.Context, backing.Bucket) (T, error)) func() (T, error) {
	var result T
	var err error
	var reading sync.WaitGroup
	reading.Go(func() { result, err = read(ctx, store) })
	return func() (T, error) {
		reading.Wait()
		return result, err
	}
}

// nextPage follows a running store to a later checkpoint, if that has deleted the tables of the view's.
func (s source) nextPage(ctx context.Context, r catalog.Range) ([]catalog.Pair, string, error) {
	for {
		snapshot, err := s.Snapshot(ctx)
		if err != nil {
			return nil, "", err
		}
		page, end, lost := snapshot.Page(ctx, r, recordsPerPage)
		if !errors.Is(lost, rebuild.ErrIncomplete) {
			return page, end, lost
		}
		before := s.Tables().Base().Folder
		if err := s.Advance(ctx); err != nil {
			return nil, "", err
		}
		if s.Tables().Base().Folder == before {
			return nil, "", lost
		}
		if s.isBackup {
			return nil, "", ErrBackupReplaced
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

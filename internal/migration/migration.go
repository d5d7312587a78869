// Package migration moves a store of formats 1 to 6 to the present one. No other package reads their logs or checkpoints.
//
// Their logs hold requests, which only their own judge can replay (package oldcatalog). So the first
// leader does that once, before its rebuild:
//
//  1. It loads the old checkpoint, and replays the old log to its end (oldlog.go).
//  2. It takes the log's next number with a seal, which no earlier release can read. Their catalogs
//     never get beyond it, so they can neither commit nor sweep.
//  3. It notes a start there, so that truncation leaves the numbers up to the seal taken (history/takeover.go).
//  4. It writes the records as a checkpoint, some way beyond the seal. The manifest commits the move.
//
// The seal fixes what the old log holds, so whoever repeats these steps, after a crash or at the same
// time, writes the same records under the same number. Segments are not touched.
package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/recovery/rebuild"
)

const (
	seal = "The log of formats 1 to 6 ends here. A later version of Mayfly has upgraded this store.\n"
	// leap puts the new log beyond any entry that an old appender has sent without waiting for the one before.
	leap = 1024
)

// ErrOld is for a command that must not touch a store of an earlier format.
var ErrOld = errors.New("the store has an earlier format, so only the release before this one can salvage it")

// Run migrates a store of an earlier format to the present one.
//
// It does nothing to a store of format 7 or later, whose log and checkpoints are read as they are. Otherwise it uses dir for the records, and removes it.
// Like rebuild.Recover, it is for a caller that has opened the epoch, and may be called again after any error.
func Run(ctx context.Context, bucket backing.Bucket, dir string, epoch uint64, notes ...rebuild.Noted) error {
	return withOldLog(ctx, bucket, dir, epoch > 1, notes, func(l *oldLog) error {
		if err := l.seal(ctx); err != nil {
			return err
		}
		at, err := l.catalog.Position()
		if err != nil {
			return err
		}
		at.Number += leap
		return history.WriteCheckpoint(ctx, bucket, at, catalog.WithAccounts(l.catalog.Records))
	})
}

// Rehearse is Run without its writes. It is for the last moment at which the earlier release can still serve the store.
// If the store may have been spread over several servers, it also checks that none has been left out.
func Rehearse(ctx context.Context, bucket backing.Bucket, dir string, mayBeSpread bool) error {
	return withOldLog(ctx, bucket, dir, false, nil, func(l *oldLog) error {
		if err := l.catalog.Records(ctx, func(catalog.Pair) error { return nil }); err != nil || !mayBeSpread {
			return err
		}
		return identity.CheckLoneServer(ctx, bucket, func() (int64, error) { return l.missingBlobs(ctx) })
	})
}

// Read visits the records that Run would write, in order, and changes nothing in the bucket. It fails unless the store is old.
func Read(ctx context.Context, bucket backing.Bucket, dir string, visit func(catalog.Pair) error) error {
	result := errors.New("the store has just been upgraded: try again")
	err := withOldLog(ctx, bucket, dir, false, nil, func(l *oldLog) error {
		if result = l.checkNoNewLog(ctx); result == nil {
			result = l.catalog.Records(ctx, visit)
		}
		return nil
	})
	return cmp.Or(err, result)
}

// checkNoNewLog fails if the store only looks old, because the manifest of its migration is lost. Run writes that again.
func (l *oldLog) checkNoNewLog(ctx context.Context) error {
	if !l.sealed {
		return nil
	}
	later, err := history.ListEntries(ctx, l.bucket, l.last+leap+1)
	if err != nil || len(later) == 0 {
		return err
	}
	return lost("%s is missing with its copy: start the members, which write it again", history.Numbered(history.ManifestPrefix, l.last+leap))
}

func (l *oldLog) missingBlobs(ctx context.Context) (int64, error) {
	blobs, err := l.catalog.Blobs()
	if err != nil {
		return 0, err
	}
	lacking, err := backing.Lacking(ctx, l.bucket, blobs, backing.ListingWeight)
	return int64(len(lacking)), err
}

// IsOld reports whether the bucket's history has an earlier format, be it whole or not.
func IsOld(ctx context.Context, bucket backing.Bucket) (bool, error) {
	found, err := examine(ctx, bucket)
	return found.age == old, err
}

// withOldLog calls use with an old log that has been read to its end. A store without any history counts as
// old if it may have had a catalog, since the first releases would append to it however it goes on.
func withOldLog(ctx context.Context, bucket backing.Bucket, dir string, hadCatalog bool, notes []rebuild.Noted, use func(*oldLog) error) error {
	for {
		found, err := examine(ctx, bucket)
		if err != nil || found.age == current || found.age == blank && !hadCatalog {
			return err
		}
		l := &oldLog{bucket: bucket, notes: notes, start: found}
		err = l.read(ctx, dir, use)
		if errors.Is(err, rebuild.ErrIncomplete) {
			// What seems lost may have been truncated meanwhile.
			if moved := l.checkStillNewest(ctx); moved != nil {
				err = moved
			} else if found.age == old {
				err = fmt.Errorf("%w, and %w", err, ErrOld)
			}
		}
		if !errors.Is(err, errMoved) {
			return err
		}
	}
}

// seal is steps 2 and 3.
func (l *oldLog) seal(ctx context.Context) error {
	for !l.sealed {
		for key, data := range l.due {
			if err := create(ctx, l.bucket, key, data); err != nil {
				return err
			}
		}
		clear(l.due)
		err := create(ctx, l.bucket, history.Numbered(history.LogPrefix, l.last+1), []byte(seal))
		l.sealed = err == nil
		if errors.Is(err, errMoved) { // an old appender is still at work
			err = l.replay(ctx)
		}
		if err != nil {
			return err
		}
	}
	// A number is also free if it has been truncated.
	if err := l.checkStillNewest(ctx); err != nil {
		return err
	}
	end := l.last + 1
	if err := create(ctx, l.bucket, history.Numbered(history.CopyPrefix, end), []byte(seal)); err != nil && !errors.Is(err, errMoved) {
		return err
	}
	if err := history.WriteLastKeys(ctx, l.bucket); err != nil {
		return err
	}
	// Truncation keeps the copies' keys up to each start, which stops an appender of format 3 or later. An earlier one
	// knows no copies, and its rebuilds noted no start. It is stopped by the originals' keys before the first start.
	starts, err := history.ListNumbers(ctx, l.bucket, history.StartPrefix, 1)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(starts, func(start uint64) bool { return start <= end }) {
		end++
	}
	return l.bucket.Put(ctx, history.Numbered(history.StartPrefix, end), backing.AnyEncryption)
}

package backup

// This file keeps a store that has lost something from replacing the backup that still has it.
//
// A store whose bucket is put back to an earlier state keeps its id, and its log soon passes its old number. So
// each run leaves a trace in the store's bucket, after it has read the state that it copies. A bucket that has gone
// back to before that state lacks the trace for good. Salvage leaves the trace in place, but records a restore.
// So the trace names the restores up to its time.
//
// Traces are never deleted, since a copy of any earlier backup may be brought up to date.

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
)

var errWentBack = fmt.Errorf("%w: the store has gone back to an earlier state, or been salvaged, "+
	"and the last backup may hold what it has lost, so back it up to an empty bucket", ErrRefused)

var errUntraced = fmt.Errorf("%w: its last backup has lost its checkpoint, "+
	"and may hold bytes that the store has lost too, so back the store up to an empty bucket", ErrRefused)

func traceOf(folder string) string { return "backed-up/" + path.Base(folder) }

// leaveTrace stores the trace of the next backup, unless the store has lost anything since the last.
func (r *run) leaveTrace(ctx context.Context, next checkpoint.Manifest) error {
	restores, err := r.restoresUpTo(ctx, next.Position.Number-r.target.run)
	if err != nil {
		return err
	}
	if err := r.checkLastTrace(ctx, restores); err != nil {
		return err
	}
	return r.Source.Put(ctx, traceOf(next.Folder), backing.AnyEncryption, []byte(restores))
}

// checkHistory is checkLastTrace before the run has read the store.
func (r *run) checkHistory(ctx context.Context) error {
	restores, err := r.restoresUpTo(ctx, r.Reached.Number)
	if err != nil {
		return err
	}
	return r.checkLastTrace(ctx, restores)
}

// knowByTrace is for a target whose record cannot be read. A listing still gives the name of its backup's trace, which only this store can have.
func (r *run) knowByTrace(ctx context.Context, unreadable error) error {
	r.Recheck = All // its segments are probably under the same key
	finished, err := r.lastFinished(ctx)
	if err == nil {
		err = r.checkHistory(ctx)
	}
	if errors.Is(err, ErrRefused) || err == nil && finished == 0 {
		return fmt.Errorf("%w: nothing shows that its backup is of this store's history, so enable its KMS key for one more backup, or use an empty bucket: %w", ErrRefused, unreadable)
	}
	return err
}

// restoresUpTo names the restores of the history that ends at an entry. A salvage that lies beyond it is left out,
// whether it was never published, or only after this run had read the store.
func (r *run) restoresUpTo(ctx context.Context, last uint64) (string, error) {
	epochs, err := identity.ListEpochs(ctx, r.Source)
	var names []string
	for _, restore := range epochs.Restores {
		if restore.From() <= last {
			names = append(names, string(restore))
		}
	}
	return strings.Join(names, "\n"), err
}

// checkLastTrace fails if the target has a finished backup, unless the store has its trace, with these restores.
func (r *run) checkLastTrace(ctx context.Context, restores string) error {
	folders, err := r.lastFolders(ctx)
	for _, folder := range folders {
		err = cmp.Or(err, r.checkTrace(ctx, folder, restores))
	}
	return err
}

// lastFolders returns the folder of the target's finished backup, if it has one. Without its manifest, it returns all that have its number.
func (r *run) lastFolders(ctx context.Context) (folders []string, _ error) {
	finished, err := r.lastFinished(ctx)
	if err != nil || finished == 0 {
		return nil, err
	}
	last, err := history.NewestCheckpoint(ctx, r.Target)
	if err != nil && !isUnusable(err) {
		return nil, err
	}
	if err == nil && last.Position.Number >= finished {
		return []string{last.Folder}, nil
	}
	err = backing.Walk(ctx, r.Target, history.Numbered(partPrefix, finished), "", func(e backing.Entry) error {
		if folder, _, ours := checkpoint.FolderOf(e.Key); ours {
			folders = append(folders, folder)
		}
		return nil
	})
	if len(folders) == 0 {
		return nil, cmp.Or(err, errUntraced)
	}
	return slices.Compact(folders), err
}

func (r *run) checkTrace(ctx context.Context, folder, restores string) error {
	then, err := r.Source.Get(ctx, traceOf(folder))
	if errors.Is(err, object.ErrKeyRefused) { // restores are only ever added, so the trace's size tells as much
		trace, _, err := backing.Find(ctx, r.Source, traceOf(folder))
		if err != nil || trace.Size == int64(len(restores)) {
			return err
		}
		return errWentBack
	}
	if errors.Is(err, backing.ErrNotFound) || err == nil && string(then) != restores {
		return errWentBack
	}
	return err
}

// lastFinished returns the number of the target's last backup, as far as a mark or a manifest's key shows it, or 0.
func (r *run) lastFinished(ctx context.Context) (uint64, error) {
	mark, err := history.NewestMark(ctx, r.Target)
	if err != nil {
		return 0, err
	}
	key, err := history.NewestKey(ctx, r.Target)
	number, _ := history.NumberIn(key, history.ManifestPrefix)
	return max(mark.Number, number), err
}

// checkOutside fails if the target is one of the store's own buckets, reached through a gateway. The store then has the run's record as an object.
func (r *run) checkOutside(ctx context.Context, store *rebuild.View) error {
	b, err := store.Bucket(ctx, r.TargetName)
	if errors.Is(err, object.ErrNoSuchBucket) {
		return nil
	}
	if err != nil {
		return err
	}
	found, err := store.Lookup(ctx, b.BucketRef, r.target.recordKey())
	if found.Version != nil && found.Version.ETag == fmt.Sprintf("%x", md5.Sum(r.target.record)) {
		return fmt.Errorf("%w: it is a bucket of the store itself, and would be lost with it", ErrRefused)
	}
	return err
}

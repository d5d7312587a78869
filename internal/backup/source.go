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
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/checkpoint"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/rebuild"
	"mayfly/internal/object"
)

var errWentBack = fmt.Errorf("%w: the store has gone back to an earlier state, or been salvaged, "+
	"and the last backup may hold what it has lost, so back it up to an empty bucket", ErrRefused)

func traceOf(m checkpoint.Manifest) string { return "backed-up/" + path.Base(m.Folder) }

// leaveTrace stores the trace of the next backup, unless the store has lost anything since the last.
func (r *run) leaveTrace(ctx context.Context, next checkpoint.Manifest) error {
	epochs, err := identity.ListEpochs(ctx, r.Source)
	if err != nil {
		return err
	}
	restores := strings.Join(epochs.Restores, "\n")
	if r.last.Exists() {
		then, err := r.Source.Get(ctx, traceOf(r.last))
		if errors.Is(err, backing.ErrNotFound) || err == nil && string(then) != restores {
			return errWentBack
		}
		if err != nil {
			return err
		}
	}
	return r.Source.Put(ctx, traceOf(next), backing.AnyEncryption, []byte(restores))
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
	if found.Version != nil && slices.Equal(found.Version.Inline, r.target.record) {
		return fmt.Errorf("%w: it is a bucket of the store itself, and would be lost with it", ErrRefused)
	}
	return err
}

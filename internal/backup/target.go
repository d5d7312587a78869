package backup

// This file keeps apart all who may be at work on one target: any number of backups, each of which
// can be paused at any step, and the members that open it as a store. It needs no clock and no lock.
//
// Between backups:
//
//  1. Each run takes the next number under backups/. It goes on only while no run has a higher one, and
//     looks after it has read the store. So a run with a higher number copies a later state.
//  2. A run's checkpoint has the number of the store's last entry plus that of the run. So a late
//     manifest never replaces a later run's.
//  3. A run deletes only after it has published. It lists, then looks for a higher number, then deletes. What it has
//     listed was thus copied for an earlier state, and it deletes only what the store has given up for good.
//
// Between a backup and members:
//
//  4. A run stores its draft, then looks for an epoch record, then creates its manifest. Members store an epoch
//     record, then list the drafts, then create each one's manifest, empty. So either the run gives
//     up, or one key decides which backup is opened. The look of rule 3 is for an epoch record too.

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/gc"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/object"
)

// partPrefix is where a backup's tables go. Those under checkpoint.PartPrefix would
// show that their number was applied, and so make the last finished backup look incomplete.
const partPrefix = checkpoint.SalvagePrefix

// ErrRefused means that this run may not write to the target.
var ErrRefused = errors.New("the target is refused")

// runRecord is what a run stores under its number.
type runRecord struct {
	Of identity.Store `json:"of"`
	// Reached is the last entry that this run, or any before it, knew the store to have.
	Reached uint64 `json:"reached"`
	// Nonce tells a run's own record from that of a rival for its number.
	Nonce string `json:"nonce"`
	// Round is absent from the records of release 62376a93, whose turn was the run's number.
	Round *round `json:"round,omitempty"`
}

// target is the bucket of a backup, as one run sees it.
type target struct {
	backing.Bucket
	run, reached uint64
	turn         uint64 // see turns.go
	record       []byte
}

func (t target) recordKey() string { return history.Numbered(identity.BackupPrefix, t.run) }

// claim is rule 1. It writes nothing unless the bucket is empty, or holds backups of that store.
func (r *run) claim(ctx context.Context) (target, error) {
	bucket, of, reached := r.Target, r.Store, r.Reached.Number
	if err := checkUnopened(ctx, bucket); err != nil {
		return target{}, err
	}
	last, err := lastRun(ctx, bucket)
	if err != nil {
		return target{}, err
	}
	var earlier runRecord
	if last == 0 {
		err = checkEmpty(ctx, bucket)
	} else {
		earlier, err = readRun(ctx, bucket, last)
	}
	if last > 0 && err == nil && !earlier.Of.Is(of) {
		err = fmt.Errorf("%w: it is a backup of %v, and not of %v", ErrRefused, earlier.Of, of)
	}
	if errors.Is(err, object.ErrKeyRefused) {
		err = r.knowByTrace(ctx, err)
	}
	if err == nil {
		err = discardStrays(ctx, bucket)
	}
	if err == nil && reached > earlier.Reached { // another history's number would shut the right one out
		err = r.checkHistory(ctx)
	}
	if err != nil {
		return target{}, err
	}
	finished, err := history.NewestMark(ctx, bucket)
	if err != nil {
		return target{}, err
	}
	own := cmp.Or(earlier.Round, &round{Turn: last + 1}).next(finished.Number, r.Recheck)
	t := target{Bucket: bucket, run: last + 1, reached: max(reached, earlier.Reached), turn: own.Turn}
	t.record, _ = json.Marshal(runRecord{of, t.reached, rand.Text(), &own}) // only numbers and strings
	err = history.Create(ctx, bucket, t.recordKey(), t.record, history.MaxHedgeDelay)
	if errors.Is(err, history.ErrTaken) {
		err = errOvertaken
	}
	return t, err
}

var errOvertaken = fmt.Errorf("%w: another backup to it has begun, and takes over from this one", ErrRefused)

func lastRun(ctx context.Context, bucket backing.Bucket) (uint64, error) {
	runs, err := history.ListNumbers(ctx, bucket, identity.BackupPrefix, 1)
	return slices.Max(append(runs, 0)), err
}

func checkUnopened(ctx context.Context, bucket backing.Bucket) error {
	epochs, err := identity.ListEpochs(ctx, bucket)
	if err == nil && epochs.Exist() {
		return fmt.Errorf("%w: it has been opened as a store, so back up to an empty bucket", ErrRefused)
	}
	return err
}

func checkEmpty(ctx context.Context, bucket backing.Bucket) error {
	first, exists, err := backing.First(ctx, bucket, "")
	if exists {
		return fmt.Errorf("%w: it is neither empty nor a backup, since it holds %q", ErrRefused, first.Key)
	}
	return err
}

func readRun(ctx context.Context, bucket backing.Bucket, run uint64) (record runRecord, _ error) {
	key := history.Numbered(identity.BackupPrefix, run)
	data, err := bucket.Get(ctx, key)
	if err != nil {
		return record, err
	}
	if err := json.Unmarshal(data, &record); err != nil {
		return record, fmt.Errorf("%w: %s", ErrRefused, checkpoint.Unreadable(key, err))
	}
	return record, nil
}

// checkStillOurs is the look of rules 1, 3 and 4. It also reads the run's record, since
// numbers begin again in a target that is emptied, and may then be another store's.
func (t target) checkStillOurs(ctx context.Context) error {
	record, err := t.Get(ctx, t.recordKey())
	if err != nil && !errors.Is(err, backing.ErrNotFound) {
		return err
	}
	last, err := lastRun(ctx, t)
	if err == nil {
		err = checkUnopened(ctx, t)
	}
	if err == nil && (last != t.run || !slices.Equal(record, t.record)) {
		return errOvertaken
	}
	return err
}

// publish finishes a backup whose draft and segments are stored.
func (t target) publish(ctx context.Context, m checkpoint.Manifest) error {
	if err := t.checkStillOurs(ctx); err != nil {
		return err
	}
	err := t.storeManifestAndMarks(ctx, m)
	// If the draft is gone, a newer checkpoint has replaced this one, or the target has been emptied: see strays.go.
	if _, hasDraft, lookErr := backing.First(ctx, t, m.Folder); hasDraft || lookErr != nil {
		return cmp.Or(err, lookErr)
	}
	return errors.Join(errOvertaken, t.takeBack(ctx, m))
}

func (t target) storeManifestAndMarks(ctx context.Context, m checkpoint.Manifest) error {
	for _, key := range checkpoint.BothCopies(m.Key()) {
		err := history.Create(ctx, t, key, m.Marshal(), history.MaxHedgeDelay)
		if errors.Is(err, history.ErrTaken) {
			return fmt.Errorf("%w: it has just been opened as a store", ErrRefused)
		}
		if err != nil {
			return err
		}
	}
	if err := history.MarkAt(m.Position).Write(ctx, t); err != nil {
		return err
	}
	return t.Put(ctx, copyOfMark(m), backing.AnyEncryption)
}

// copyOfMark is needed because a backup with nothing under history.MarkPrefix counts as unfinished, and never opens.
func copyOfMark(m checkpoint.Manifest) string {
	return history.MarkAt(m.Position).Key() + checkpoint.CopySuffix
}

// StopBackups is the members' half of rule 4. A rebuild calls it before it looks for a checkpoint.
// If the bucket was not a backup until now, it takes one listing.
func StopBackups(ctx context.Context, bucket backing.Bucket) error {
	runs, err := keysUnder(ctx, bucket, identity.BackupPrefix, isRun)
	if err != nil || len(runs) == 0 {
		return err
	}
	if err := discardStrays(ctx, bucket); err != nil {
		return err
	}
	finished, err := history.NewestMark(ctx, bucket)
	if err != nil {
		return err
	}
	unfinished, err := history.ListNumbers(ctx, bucket, partPrefix, finished.Number+1)
	if err != nil {
		return err
	}
	for _, number := range slices.Compact(unfinished) {
		err := history.Create(ctx, bucket, history.Numbered(history.ManifestPrefix, number), nil, history.MaxHedgeDelay)
		if err != nil && !errors.Is(err, history.ErrTaken) { // or else that backup has finished just in time
			return err
		}
	}
	if len(runs) > 1 { // a run that has tidied up leaves only its own record
		if err := gc.NoteLeftovers(ctx, bucket); err != nil {
			return err
		}
	}
	return bucket.Delete(ctx, runs...)
}

func isRun(key string) bool {
	_, ok := history.NumberIn(key, identity.BackupPrefix)
	return ok
}

// discard is the end of rule 3, for keys that have been listed.
func (t target) discard(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	if err := t.checkStillOurs(ctx); err != nil {
		return err
	}
	return t.Delete(ctx, keys...)
}

// discardEarlier deletes all but the segments of the runs before the one that has published m.
func (t target) discardEarlier(ctx context.Context, m checkpoint.Manifest) error {
	garbage, err := m.Garbage(ctx, t)
	if err != nil {
		return err
	}
	for prefix, kept := range map[string]uint64{
		history.ManifestPrefix: m.Position.Number, history.AppliedPrefix: m.Position.Number, identity.BackupPrefix: t.run,
	} {
		keys, err := keysUnder(ctx, t, prefix, func(key string) bool {
			return key < history.Numbered(prefix, kept) && (history.IsOwn(key) || isRun(key))
		})
		if err != nil {
			return err
		}
		garbage = append(garbage, keys...)
	}
	marks, err := keysUnder(ctx, t, history.MarkPrefix, func(key string) bool { return key > copyOfMark(m) && history.IsOwn(key) }) // they count down
	if err != nil {
		return err
	}
	return t.discard(ctx, append(garbage, marks...))
}

func keysUnder(ctx context.Context, bucket backing.Bucket, prefix string, wanted func(string) bool) (keys []string, err error) {
	err = backing.Walk(ctx, bucket, prefix, "", func(e backing.Entry) error {
		if wanted(e.Key) {
			keys = append(keys, e.Key)
		}
		return nil
	})
	return keys, err
}

package store

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// commitCopy commits a copy.
//
// Conditions on the source's date are judged here, because the log cannot tell when a date is too coarse to decide one.
// The log is then told to copy exactly the version that passed. If the source has changed meanwhile, its new version is
// judged in turn.
func (w *Write) commitCopy(ctx context.Context, op catalog.Copy) (catalog.Result, error) {
	asked := op.Source.FromIf
	if asked.ModifiedSince.IsZero() && asked.UnmodifiedSince.IsZero() {
		return w.commitBesideSource(ctx, op)
	}
	var tried uint64
	for range maxOvertaken {
		source, err := w.store.Head(ctx, op.Source.From, op.Source.FromKey)
		if err == nil {
			err = asked.Judge(&source, w.store.now())
		}
		if err != nil {
			return catalog.Result{}, err
		}
		if source.Stamp == tried { // so it was the target's condition that failed
			return catalog.Result{}, object.ErrPreconditionFailed
		}
		tried = source.Stamp
		op.Source.FromIf = object.Condition{Stamp: source.Stamp}
		if result, err := w.commitBesideSource(ctx, op); !errors.Is(err, object.ErrPreconditionFailed) {
			return result, err
		}
	}
	return catalog.Result{}, object.ErrOvertaken
}

// RedateIfRefused gives a version a later date, if its present one has just made a condition fail.
//
// Dates have whole seconds. If two versions of a key share a second, a condition that names that second could mean
// either, so it is refused. Once the version has a second of its own, a client that reads it again can succeed.
// No date may lie in the future, so the call waits for that second to begin, unless a wrong clock has put it further off.
func (s *Store) RedateIfRefused(ctx context.Context, outcome error, b object.BucketRef, key string, c object.Condition) {
	byDate := !c.UnmodifiedSince.IsZero() || !c.ModifiedAt.IsZero()
	if !byDate || !errors.Is(outcome, object.ErrPreconditionFailed) {
		return
	}
	found, err := s.catalog.Lookup(ctx, b, key)
	v := found.Version
	if err != nil || v == nil || !v.SharesSecond() {
		return
	}
	named := v.DatedAt(c.UnmodifiedSince) || v.DatedAt(c.ModifiedAt)
	rest := object.NextSecond(v.Modified).Sub(s.now())
	if named && rest <= time.Second && sleep.For(ctx, rest) {
		s.log.CommitInBackground(catalog.Redate{Bucket: b, Key: key, Modified: v.Modified})
	}
}

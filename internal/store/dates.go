package store

import (
	"context"
	"errors"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// commitCopy commits a copy. The log cannot tell a date that is uncertain, so a condition by date is judged
// here, and the log is told to copy the very version that passed. If that has changed, the next one is judged.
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

// RedateIfRefused is given the outcome of a condition. If that refused the key's version only for sharing
// its second, the version is soon given a date of its own, by which its holder can then go on.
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
	begun := v.Modified.Unix() <= s.now().Unix() // or the dates of a busy key could run ahead without bound
	if named && begun {
		s.log.CommitInBackground(catalog.Redate{Bucket: b, Key: key, Modified: v.Modified})
	}
}

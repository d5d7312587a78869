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
	s.redate(ctx, s.appendRedate(ctx, nil, outcome, b, key, c))
}

// appendRedate adds the op that RedateIfRefused would commit, if any.
func (s *Store) appendRedate(ctx context.Context, ops []catalog.Op, outcome error, b object.BucketRef, key string, c object.Condition) []catalog.Op {
	byDate := !c.UnmodifiedSince.IsZero() || !c.ModifiedAt.IsZero()
	if !byDate || !errors.Is(outcome, object.ErrPreconditionFailed) {
		return ops
	}
	found, err := s.catalog.Lookup(ctx, b, key)
	v := found.Version
	if err != nil || v == nil || !v.SharesSecond() {
		return ops
	}
	named := v.DatedAt(c.UnmodifiedSince) || v.DatedAt(c.ModifiedAt)
	rest := object.NextSecond(v.Modified).Sub(s.now())
	if named && rest <= time.Second && sleep.For(ctx, rest) {
		return append(ops, catalog.Redate{Bucket: b, Key: key, Modified: v.Modified})
	}
	return ops
}

// redateWait keeps a log that is stalled from holding up a refusal.
const redateWait = time.Second

// redate waits for the commit, so that a client which reads the date after its refusal gets the new one.
func (s *Store) redate(ctx context.Context, ops []catalog.Op) {
	if len(ops) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, redateWait)
	defer cancel()
	if _, err := s.log.CommitAll(ctx, ops); err != nil {
		for _, op := range ops {
			s.log.CommitInBackground(op)
		}
	}
}

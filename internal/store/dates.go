package store

import (
	"context"
	"errors"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// commitCopy dates and commits a copy. A restated condition may name its source by the stamp, which
// a change of tags moves too. So a refusal of that stands only if the next look finds the same.
func (s *Store) commitCopy(ctx context.Context, op catalog.Copy) (catalog.Result, error) {
	from := op.Source
	refusedStamp := uint64(0)
	for range maxOvertaken {
		restated, err := s.restateIfByDate(ctx, from)
		if err != nil {
			return catalog.Result{}, err
		}
		op.Source.FromIf = restated
		op.Time = s.now()
		result, err := s.commitOne(ctx, op)
		stands := restated.Stamp == from.FromIf.Stamp || restated.Stamp == refusedStamp
		if stands || !errors.Is(err, object.ErrPreconditionFailed) {
			return result, err
		}
		refusedStamp = restated.Stamp
	}
	return catalog.Result{}, object.ErrOvertaken
}

// restateIfByDate returns what a copy asks of its source, in terms that the log can judge.
func (s *Store) restateIfByDate(ctx context.Context, from object.Copy) (object.Condition, error) {
	if from.FromIf.ModifiedSince.IsZero() && from.FromIf.UnmodifiedSince.IsZero() {
		return from.FromIf, nil
	}
	now := s.now()
	found, err := s.catalog.Lookup(ctx, from.From, from.FromKey)
	if _, refused := errors.AsType[object.Refusal](err); err != nil && !refused {
		return object.Condition{}, err
	}
	return from.FromIf.Restated(found.Version, now), nil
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

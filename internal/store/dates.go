package store

import (
	"context"
	"errors"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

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

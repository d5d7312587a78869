package store

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// noteWait is how long an answer waits for its note, which goes on without it. It is a round number that was not measured.
const noteWait = 500 * time.Millisecond

// noteDelay is called when a version has taken effect. If that was long after its date, a client
// may have downloaded the version before in between, and may quote that time in a condition.
// The appender notes it too, but may die first, and does not make the answer wait.
func (s *Store) noteDelay(ctx context.Context, b object.BucketRef, key string, date time.Time) {
	now := s.now()
	if now.Sub(date) < catalog.LongDelay {
		return
	}
	noted := make(chan struct{})
	go func() {
		defer close(noted)
		_, _ = s.log.Commit(context.WithoutCancel(ctx), catalog.NoteDelay{Bucket: b, Key: key, Modified: date, Until: now}) // the write stands anyway
	}()
	select {
	case <-noted:
	case <-time.After(noteWait):
	}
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

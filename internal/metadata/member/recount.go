package member

// At level 0, a nameless judge may have led before this member, and left the catalog's counts short. See catalog/nameless.go.

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
)

// keepRecounting tries until it has succeeded once. It leaves a rebuild to download its tables first.
func (l *incarnation) keepRecounting(ctx context.Context, s *server, appender *Appender) {
	for pause := levelEvery; sleep.For(ctx, pause); {
		began := time.Now()
		if s.records.Missing() == 0 && l.recount(ctx, s, appender) == nil {
			return
		}
		pause = max(levelEvery, 10*time.Since(began))
	}
}

// recount returns nil once the counts lack nothing.
func (l *incarnation) recount(ctx context.Context, s *server, appender *Appender) error {
	records := catalog.New(s.records)
	for {
		snapshot, err := records.Snapshot(ctx)
		if err != nil || snapshot.Head.Level > 0 {
			return err
		}
		lacking, err := snapshot.Recount(ctx)
		if errors.Is(err, catalog.ErrRecordsLost) {
			return nil // the collector stops, and reports that
		}
		if err != nil || !lacking.Needed() {
			return err
		}
		// Or a rebuild would replay the counts without their records.
		if err := l.checkSaved(ctx, snapshot.Head); err != nil {
			return err
		}
		head, err := records.Head(ctx) // since a command's id must be recent
		if err != nil {
			return err
		}
		head.Opening = snapshot.Head.Opening
		if err := appender.CommitOwn(ctx, head, lacking); err != nil {
			return err
		}
		l.logger.Warn("counted acknowledged writes that an earlier release had left out of the log",
			"objects", lacking.Head.Objects, "bytes", lacking.Head.Bytes, "copies", len(lacking.Copies))
	}
}

var errUnsaved = errors.New("no checkpoint covers the entries of the earlier release yet")

// checkSaved returns nil if the bucket has all that nameless judges had left in the tables by a head.
func (l *incarnation) checkSaved(ctx context.Context, head catalog.Head) error {
	bucket := l.member.cfg.Bucket
	newest, err := history.NewestCheckpoint(ctx, bucket)
	if err != nil || head.Level > 0 {
		return err
	}
	found, err := history.AnyNameless(ctx, bucket, newest.Position.Number+1, head.Number)
	if found {
		return errUnsaved
	}
	return err
}

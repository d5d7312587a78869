package backup

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func TestABackupHasNoWriteThatTheLogGoesOnToCancel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a"), backingtest.New()
		client := &revoked{now: make(chan struct{})} // which holds its write up, as a dead gateway would
		defer close(client.now)
		write := s.NewWrite(client, catalog.Origin{}, time.Now())
		go write.Put(t.Context(), s.ref(), "a", object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, 2*object.MaxInline)))
		time.Sleep(time.Second) // for its intent and its bytes to reach the bucket
		s.put("acknowledged, and not yet settled")
		s.backUp(to)
		expectOneOf(t, to, s.written)
	})
}

func TestABackupDoesNotDecideForALogThatStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, "a")
		cfg := s.config(backingtest.New())
		cfg.Source = copyOf(t, s.bucket)
		if _, err := Run(t.Context(), cfg); !errors.Is(err, errUndecided) {
			t.Error(err)
		}
	})
}

func TestABackupHasNoEntryWhoseLoneCopyLosesItsNumber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, s, to := t.Context(), newSite(t, "a"), backingtest.New()
		time.Sleep(time.Second)
		cfg := s.config(to)
		late := catalog.Entry{Number: cfg.Reached.Number + 1, Previous: cfg.Reached.Hash, Clears: []catalog.Range{catalog.VersionRecords("b", "")}}
		must(t, s.bucket.Create(ctx, history.Numbered(history.CopyPrefix, late.Number), late.Seal()))
		ended := make(chan error)
		go func() {
			_, err := Run(ctx, cfg)
			ended <- err
		}()
		time.Sleep(time.Second)
		s.remove("none")
		must(t, <-ended)
		expectOneOf(t, to, s.written)
	})
}

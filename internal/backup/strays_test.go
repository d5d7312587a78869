package backup

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/recovery/rebuild"
)

// undeleting is the target of a run that is killed before it can take anything back.
type undeleting struct{ backing.Bucket }

func (undeleting) Delete(context.Context, ...string) error { return backing.ErrRejected }

func TestALateManifestHidesNoBackupInATargetThatWasEmptied(t *testing.T) {
	for name, killed := range map[string]bool{"its run goes on": false, "its run is killed": true} {
		t.Run(name, func(t *testing.T) {
			atEachStep(t, func(t *testing.T, pause func(Config) func() error) {
				ctx, longer, s, to := t.Context(), newSite(t, strings.Split("aaaaaaaa", "")...), newSite(t, "b"), backingtest.New()
				cfg := longer.config(to)
				if killed {
					cfg.Target = undeleting{to}
				}
				cfg.Store.ID = "OTHER"
				resume := pause(cfg)
				must(t, to.Delete(ctx, to.Keys()...))
				s.backUp(to)
				_ = resume() // it may have finished before the target was emptied

				var read backing.Bucket = to
				var hiding error
				if killed {
					read, hiding = WithoutStrays(ctx, to)
				}
				view, err := rebuild.OpenView(ctx, read)
				must(t, errors.Join(hiding, err))
				must(t, view.Close())
				expectOneOf(t, to, s.written)
				s.put("c")
				s.backUp(to)
				expectOneOf(t, to, s.written)
			})
		})
	}
}

func TestALaterBackupThatIsHalfSyncedOverAnEarlierOneIsNoStray(t *testing.T) {
	for _, deletes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, s, to := t.Context(), newSite(t, "a", "b"), backingtest.New()
			s.backUp(to)
			kept := copyOf(t, to)
			s.put("a")
			s.checkpoint()
			s.backUp(to)
			for _, key := range slices.Compact(slices.Sorted(slices.Values(append(kept.Keys(), to.Keys()...)))) {
				if data, err := to.Get(ctx, key); err == nil {
					must(t, kept.Put(ctx, key, backing.AnyEncryption, data))
				} else if deletes {
					must(t, kept.Delete(ctx, key))
				}
				if found, err := strays(ctx, kept); err != nil || found != nil {
					t.Errorf("once the sync has passed %s, %q pass for strays (%v)", key, found, err)
				}
			}
			expectOneOf(t, kept, s.written)
		})
	}
}

func TestTheNextBackupOpensThoughALateNoteHasLandedAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a"), backingtest.New()
		s.backUp(to)
		must(t, to.Put(t.Context(), history.Numbered(history.AppliedPrefix, 100), backing.AnyEncryption))
		s.backUp(to)
		expectOneOf(t, to, s.written)
	})
}

func TestAStrayMarkHidesNoBackupBesideAnUnfinishedRun(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		ctx, s, to := t.Context(), newSite(t, "a"), backingtest.New()
		s.backUp(to)
		_, err := (&run{Config: s.config(to)}).claim(ctx)
		must(t, errors.Join(err, history.Mark{Number: 100}.Write(ctx, to)))
		read, err := WithoutStrays(ctx, to)
		must(t, err)
		var view *rebuild.View
		if view, failure = rebuild.OpenView(ctx, read); failure == nil {
			must(t, view.Close())
		}
	})
	knownissue.Expect(t, "bugs/late-manifest-hides-a-backup.md", failure)
}

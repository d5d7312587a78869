package backup

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/recovery/salvage"
)

// withLostLog backs a store up, and returns a copy of its bucket that has lost the last write.
func withLostLog(t *testing.T) (s *site, to, damaged *backingtest.Fake) {
	s, to = newSite(t, "a"), backingtest.New()
	s.checkpoint()
	s.put("lost")
	s.backUp(to)
	time.Sleep(time.Second) // for the mark
	damaged = copyOf(t, s.bucket)
	must(t, damaged.Delete(t.Context(), keysWith(damaged, "log")...))
	return s, to, damaged
}

// interrupted is the bucket of a salvage that gets Ctrl-C as it stores its manifest.
type interrupted struct {
	backing.Bucket
	lands  bool
	cancel context.CancelFunc
}

func (b interrupted) Create(ctx context.Context, key string, body ...[]byte) error {
	if strings.HasPrefix(key, history.ManifestPrefix) {
		defer b.cancel()
		if !b.lands {
			return context.Canceled
		}
	}
	return b.Bucket.Create(ctx, key, body...)
}

func interruptSalvage(t *testing.T, bucket backing.Bucket, manifestLands bool) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	left, err := salvage.Read(t.Context(), interrupted{bucket, manifestLands, cancel})
	must(t, err)
	defer left.Close()
	if left.Accept(ctx, func() error { return nil }) == nil {
		t.Fatal("the salvage was not interrupted")
	}
}

func TestASalvageThatIsInterruptedAfterItsManifestDoesNotCostTheBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to, damaged := withLostLog(t)
		interruptSalvage(t, damaged, true)
		salvaged, err := open(t, damaged)
		must(t, err)
		salvaged.expectRefusal(to)
		expectOneOf(t, to, s.written)
	})
}

func TestASalvageThatIsInterruptedBeforeItsManifestDoesNotEndTheBackups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to, damaged := withLostLog(t)
		interruptSalvage(t, damaged, false)
		copyOver(t, s.bucket, damaged)
		mended, err := open(t, damaged)
		must(t, err)
		mended.backUp(to)
		expectOneOf(t, to, s.written)
	})
}

func TestABackupWithoutASoundManifestIsReplacedOnlyByAStoreThatHasLostNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to, damaged := withLostLog(t)
		acceptLoss(t, damaged)
		salvaged, err := open(t, damaged)
		must(t, err)
		spoilt, missing := copyOf(t, to), copyOf(t, to)
		for _, key := range keysWith(to, history.ManifestPrefix) {
			must(t, spoilt.Put(t.Context(), key, backing.AnyEncryption, []byte("spoilt")))
			must(t, missing.Delete(t.Context(), key))
		}
		for _, target := range []*backingtest.Fake{spoilt, missing} {
			salvaged.expectRefusal(copyOf(t, target))
			s.backUp(target)
			if !slices.Equal(segmentsIn(target), segmentsIn(to)) {
				t.Errorf("the backup has become %q", target.Keys())
			}
		}
	})
}

package identity_test

import (
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/identity"
)

// openNext opens another epoch a minute later, and returns how many pauses the bucket then has.
func openNext(t *testing.T, bucket backing.Bucket, name string) int {
	time.Sleep(time.Minute)
	epochs, err := identity.ReadEpochs(t.Context(), bucket)
	must(t, err)
	record, err := epochs.Append(t.Context(), bucket, identity.EpochRecord{})
	must(t, err)
	for range 2 { // as two leaders of one epoch may
		_, err = identity.MarkOpened(t.Context(), bucket, name, record.Epoch)
		must(t, err)
	}
	pauses, err := backing.ListAll(t.Context(), bucket, identity.PausePrefix)
	must(t, err)
	return len(pauses)
}

func TestTheFirstOpeningOfAPlainCopyPausesTheLifecycleRules(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, copied := backingtest.New(), backingtest.New()
		openNext(t, original, "b")
		time.Sleep(time.Minute)
		for _, key := range original.Keys() {
			data, err := original.Get(t.Context(), key)
			must(t, err)
			must(t, copied.Put(t.Context(), key, backing.AnyEncryption, data))
		}
		for _, c := range []struct {
			what   string
			bucket backing.Bucket
			name   string
			pauses int
		}{
			{"a restart", original, "b", 0},
			{"a copy of the same name", copied, "b", 1},
			{"a restart on that copy", copied, "b", 1},
			{"a replica, which keeps the dates", original, "replica", 1},
			{"a restart on that replica", original, "replica", 1},
		} {
			if got := openNext(t, c.bucket, c.name); got != c.pauses {
				t.Errorf("after %s there are %d pauses, want %d", c.what, got, c.pauses)
			}
		}
	})
}

// openedByAnEarlierRelease returns a store whose last epoch, which is the first, has recorded no site.
func openedByAnEarlierRelease(t *testing.T) backing.Bucket {
	bucket := backingtest.New()
	openNext(t, bucket, "b")
	epochs, err := identity.ReadEpochs(t.Context(), bucket)
	must(t, err)
	record, err := bucket.Get(t.Context(), epochs.LastKey())
	must(t, err)
	must(t, bucket.Put(t.Context(), epochs.LastKey()+".opened", backing.AnyEncryption, record))
	return bucket
}

func TestACopyOfAStoreThatOnlyAnEarlierReleaseHasOpenedPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := openedByAnEarlierRelease(t)
		must(t, identity.PauseIfSiteUnknown(t.Context(), bucket, 2))
		if openNext(t, bucket, "replica") == 0 {
			t.Error("the copy has no pause")
		}
	})
}

func TestARollingUpgradeTellsAStoreFromItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, want := range map[string]int{"b": 0, "replica": 1} {
			bucket := openedByAnEarlierRelease(t)
			must(t, identity.RecordSite(t.Context(), bucket, "b", 1))
			must(t, identity.RecordSite(t.Context(), bucket, name, 1)) // a later leader changes nothing
			must(t, identity.PauseIfSiteUnknown(t.Context(), bucket, 2))
			if got := openNext(t, bucket, name); got != want {
				t.Errorf("bucket %q has %d pauses, want %d", name, got, want)
			}
		}
	})
}

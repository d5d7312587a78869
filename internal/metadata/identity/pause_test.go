package identity_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/knownissue"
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

func TestACopyOfAStoreThatOnlyAnEarlierReleaseHasOpenedPauses(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		bucket := backingtest.New()
		openNext(t, bucket, "b")
		epochs, err := identity.ReadEpochs(t.Context(), bucket)
		must(t, err)
		record, err := bucket.Get(t.Context(), epochs.LastKey())
		must(t, err)
		must(t, bucket.Put(t.Context(), epochs.LastKey()+".opened", backing.AnyEncryption, record)) // as that release wrote it
		if openNext(t, bucket, "replica") == 0 {
			failure = errors.New("the copy has no pause")
		}
	})
	knownissue.Expect(t, "bugs/copy-of-an-upgraded-store-runs-its-rules.md", failure)
}

package commitlog_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/store/storetest"
)

func withLongLog(t *testing.T) *storetest.Rig {
	r := storetest.New(t)
	for range 400 {
		_, err := r.CommitLog.Commit(t.Context(), catalog.Collected{})
		must(t, err)
	}
	return r
}

func TestAnEntryThatIsOverwrittenInALongLogIsRepairedAtTheNextCheck(t *testing.T) {
	for _, age := range []time.Duration{0, 30 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			r := withLongLog(t)
			time.Sleep(age)
			data, err := r.Backing.Get(t.Context(), entryKey(390))
			must(t, err)
			data[len(data)/2] ^= 1
			must(t, r.Backing.Put(t.Context(), entryKey(390), backing.AnyEncryption, data))
			time.Sleep(15 * time.Second)
			if slices.Contains(under(r, "log/"), entryKey(390)) {
				t.Errorf("an entry that was damaged at the age of %v is still needed", age)
			}
		})
	}
}

// rotten gives other bytes for one key than its listing stands for.
type rotten struct {
	backing.Bucket
	key string
}

func (b rotten) Get(ctx context.Context, key string) ([]byte, error) {
	if key == b.key {
		return []byte("rotten"), nil
	}
	return b.Bucket.Get(ctx, key)
}

func TestAnEntryThatRotsInALongLogIsFoundAtTheNextCheck(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		_, faults, err := new(history.Rotation).Survey(t.Context(), rotten{withLongLog(t).Backing, entryKey(390)}, 400)
		must(t, err)
		if !strings.Contains(strings.Join(faults, " "), entryKey(390)) {
			failure = errors.New("the check does not find it")
		}
	})
	knownissue.Expect(t, "bugs/damaged-entry-waits-minutes-for-repair.md", failure)
}

func TestARebuildStoresTheCopyOfAManifestThatHasNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := checkpointed(t)
		copied := slices.Max(under(r, "checkpoints/"))
		bucket := without(t, r, copied)
		rebuilt(t, bucket)
		if !slices.Contains(bucket.Keys(), copied) {
			t.Errorf("%s is still missing", copied)
		}
	})
}

package commitlog_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/store/storetest"
)

func failToRead(bucket *backingtest.Fake, keys ...string) *backingtest.Fake {
	bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
		if c.Op == "get" && slices.Contains(keys, c.Key) {
			return backingtest.Fail
		}
		return backingtest.None
	})
	return bucket
}

func TestOneObjectThatTheServerCannotReadCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 5)
		must(t, r.Upkeep.Repair(t.Context()))
		for _, prefix := range []string{"log/", "log-copies/", "checkpoint-parts/", "checkpoints/"} {
			grow(t, r, 5)
			key := under(r, prefix)[0]
			if strings.HasPrefix(prefix, "log") {
				key = slices.Max(under(r, prefix))
			}
			same(t, r.Catalog, rebuilt(t, failToRead(without(t, r), key)))

			repairs := r.Upkeep.Health().Repairs
			failToRead(r.Backing, key)
			time.Sleep(time.Minute)
			if r.Upkeep.Health().Repairs != repairs+1 || slices.Contains(r.Backing.Keys(), key) {
				t.Errorf("%s was not replaced: %+v", key, r.Upkeep.Health())
			}
		}
	})
}

// Without a mark the copy may be a rival's. And what cannot be read now is not lost, so nobody may salvage it.
func TestARebuildWaitsForAnUnreadableObjectThatItCannotDoWithout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 5)
		onlyACopy := without(t, r, "marks/")
		must(t, onlyACopy.Delete(t.Context(), entryKey(2)))
		for _, bucket := range []*backingtest.Fake{
			failToRead(without(t, r, "marks/"), entryKey(2)),
			failToRead(without(t, r), entryKey(2), copyKey(2)),
			failToRead(onlyACopy, copyKey(2)),
		} {
			if err := rebuild.Recover(t.Context(), quiet, catalog.New(memkv.New()), bucket, 1); err == nil || errors.Is(err, rebuild.ErrIncomplete) {
				t.Errorf("the rebuild gives %v", err)
			}
		}
	})
}

func TestAWriteIsAcknowledgedIfOnlyTheCopyOfItsEntryCanBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWitnessing(t)
		must(t, w.commitForAClient())
		failToRead(w.bucket, entryKey(2))
		must(t, w.commitForAClient())
		failToRead(w.bucket, entryKey(3), copyKey(3))
		if w.commitForAClient() == nil {
			t.Error("a write is acknowledged whose entry cannot be read at all")
		}
		time.Sleep(time.Minute) // for the searches under way
	})
}

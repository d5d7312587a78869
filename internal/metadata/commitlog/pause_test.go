package commitlog_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/store/storetest"
)

func pausesIn(bucket *backingtest.Fake) int {
	return len(slices.DeleteFunc(bucket.Keys(), func(key string) bool { return !strings.HasPrefix(key, identity.PausePrefix) }))
}

func TestOnlyTheFirstOpeningOfABackupPausesEvenIfItsManifestComesLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 20_000) // which leaves a checkpoint at the log's end, as a backup has
		store, empty := without(t, r), backingtest.New()
		rebuilt(t, store)
		rebuilt(t, empty)
		if pausesIn(store)+pausesIn(empty) > 0 {
			t.Error("a store is paused that is no backup")
		}

		onTime := without(t, r, history.StartPrefix)
		rebuilt(t, onTime)
		rebuilt(t, onTime)

		late, c := without(t, r, history.StartPrefix, history.ManifestPrefix), catalog.New(memkv.New())
		if rebuild.Recover(t.Context(), quiet, c, late, 1) == nil {
			t.Fatal("a backup has opened without its manifest")
		}
		for _, key := range under(r, history.ManifestPrefix) {
			data, err := r.Backing.Get(t.Context(), key)
			must(t, err)
			must(t, late.Put(t.Context(), key, backing.AnyEncryption, data))
		}
		must(t, rebuild.Recover(t.Context(), quiet, c, late, 1))
		if pausesIn(onTime) != 1 || pausesIn(late) != 1 {
			t.Errorf("a backup has %d pauses, and %d if its manifest was late", pausesIn(onTime), pausesIn(late))
		}
	})
}

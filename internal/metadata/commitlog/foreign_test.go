package commitlog_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/recovery/salvage"
	"mayfly/internal/store/storetest"
)

func TestForeignObjectsStopNoRebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 5)
		for _, folder := range []string{"checkpoints/", "checkpoint-parts/", "log/", "log-copies/", "epoch-starts/", "marks/"} {
			for _, name := range []string{"", "notes.txt", "2027", "00000000000000000009.bak", "9-00000000000000000000000000000000"} {
				bucket := without(t, r)
				must(t, bucket.Put(t.Context(), folder+name, backing.AnyEncryption, []byte("Do not delete these.")))
				same(t, r.Catalog, rebuilt(t, bucket))
				if salvaged, err := salvage.Read(t.Context(), bucket); err != nil || len(salvaged.Lost) > 0 {
					t.Errorf("beside %s%s: %+v, %v", folder, name, salvaged, err)
				}
			}
		}
	})
}

func TestACheckpointDeletesNoForeignObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 5)
		var foreign []string
		for _, folder := range []string{"-applied/", "checkpoints/", "checkpoint-parts/", "salvage-parts/", "log/", "log-copies/", "marks/"} {
			for _, name := range []string{"", ".keep", "exam.csv", "00000000000000000001.bak"} {
				foreign = append(foreign, folder+name)
				must(t, r.Backing.Put(t.Context(), folder+name, backing.AnyEncryption, []byte("Do not delete these.")))
			}
		}
		must(t, r.Upkeep.Repair(t.Context(), "a test"))
		time.Sleep(time.Hour) // for the truncation
		if first := history.Numbered(history.LogPrefix, 1); slices.Contains(r.Backing.Keys(), first) {
			t.Fatalf("%s is left, so the test proves nothing", first)
		}
		if gone := slices.DeleteFunc(foreign, func(key string) bool { return slices.Contains(r.Backing.Keys(), key) }); len(gone) > 0 {
			t.Errorf("it has deleted %q", gone)
		}
	})
}

package commitlog_test

import (
	"testing"
	"testing/synctest"

	"mayfly/internal/backing"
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

package commitlog_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/recovery/salvage"
)

func TestTheKeysOfABarrierDoNotHideATruncationFromSalvage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r := t.Context(), checkpointed(t)
		part := under(r, "checkpoint-parts/")[0]
		objects := func(bucket backing.Bucket) int64 {
			salvaged, err := salvage.Read(ctx, bucket)
			must(t, err)
			return salvaged.Objects
		}
		plain, upgraded := without(t, r, "checkpoints/", part), without(t, r, "checkpoints/", part, "epoch-starts/")
		must(t, errors.Join(upgraded.Put(ctx, entryKey(1), backing.AnyEncryption), upgraded.Put(ctx, "epoch-starts/00000000000000000002", backing.AnyEncryption)))
		if got, want := objects(upgraded), objects(plain); got != want || want < 1000 {
			t.Errorf("salvage leaves %d objects, and %d without a barrier", got, want)
		}
	})
}

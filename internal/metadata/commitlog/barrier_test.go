package commitlog_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/store/storetest"
)

// An appender before format 3 applies the entries that it can read, and takes the first number that is free.
func expectBarred(t *testing.T, bucket backing.Bucket, entries uint64, when string) {
	for number := entries + 1 - min(entries, 12); ; number++ {
		data, err := bucket.Get(t.Context(), entryKey(number))
		if errors.Is(err, backing.ErrNotFound) {
			t.Fatalf("%s a log of %d entries, number %d is free", when, entries, number)
		}
		if number > entries && (len(data) == 0 || data[0] > 2) {
			return
		}
	}
}

func TestAfterAnUpgradeNoNumberIsFreeForAnOlderAppender(t *testing.T) {
	for _, entries := range []uint64{0, 4, 40} { // a rebuild first reads four
		synctest.Test(t, func(t *testing.T) {
			ctx, r := t.Context(), storetest.New(t)
			for range entries {
				_, err := r.CommitLog.Commit(ctx, catalog.Collected{})
				must(t, err)
			}
			bucket := copyWhere(t, r, func(key string) bool { return slices.Contains(under(r, "log/"), key) })

			c := catalog.New(memkv.New())
			must(t, commitlog.Recover(ctx, c, bucket, 2))
			expectBarred(t, bucket, entries, "after the rebuild of")
			log := storetest.StartLog(t, c, bucket)
			must(t, log.Repair(ctx))
			expectBarred(t, bucket, entries, "after the truncation of")

			time.Sleep(time.Minute)
			if proof, err := commitlog.Prove(ctx, c, bucket); err != nil || len(proof.Faults) > 0 || log.Health().Repairs > 0 {
				t.Errorf("afterwards: %+v, %v, %+v", proof, err, log.Health())
			}
		})
	}
}

func TestTheKeysOfABarrierDoNotHideATruncationFromSalvage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r := t.Context(), checkpointed(t)
		part := under(r, "checkpoint-parts/")[0]
		objects := func(bucket backing.Bucket) int64 {
			salvaged, err := commitlog.Salvage(ctx, bucket)
			must(t, err)
			return salvaged.Objects
		}
		plain, upgraded := without(t, r, "checkpoints/", part), without(t, r, "checkpoints/", part, "epoch-starts/")
		must(t, errors.Join(upgraded.Put(ctx, entryKey(1)), upgraded.Put(ctx, "epoch-starts/00000000000000000002")))
		if got, want := objects(upgraded), objects(plain); got != want || want < 1000 {
			t.Errorf("salvage leaves %d objects, and %d without a barrier", got, want)
		}
	})
}

// The first rebuild after the upgrade is stuck, and so salvage is the first to end the old log.
func TestAfterASalvageNoNumberIsFreeForAnOlderAppender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entries = 20
		ctx, r := t.Context(), storetest.New(t)
		for range entries {
			_, err := r.CommitLog.Commit(ctx, catalog.Collected{})
			must(t, err)
		}
		time.Sleep(time.Second) // for the mark
		bucket := without(t, r, "epoch-starts/", "whole/", entryKey(2))
		salvaged, err := commitlog.Salvage(ctx, bucket)
		must(t, err)
		must(t, salvaged.Accept(ctx, func() error { return nil }))
		expectBarred(t, bucket, entries, "after the salvage of")

		c := catalog.New(memkv.New())
		must(t, commitlog.Recover(ctx, c, bucket, 2))
		must(t, storetest.StartLog(t, c, bucket).Repair(ctx))
		expectBarred(t, bucket, entries, "after the truncation of")
	})
}

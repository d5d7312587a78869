package catalog_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"mayfly/internal/catalog"
	"mayfly/internal/catalog/memkv"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// watchedKV counts reads, and fails them while it is down.
type watchedKV struct {
	catalog.KV
	reads atomic.Int64
	down  atomic.Bool
}

func (kv *watchedKV) Get(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	if kv.reads.Add(1); kv.down.Load() {
		return make([][]byte, len(keys)), 0, object.ErrUnavailable
	}
	return kv.KV.Get(ctx, keys...)
}

func TestReadingAheadChangesNothing(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			entries := randomLog(r, 0).entries
			plain, kv := memkv.New(), &watchedKV{KV: memkv.New()}
			c, head := readyCatalog(t, plain)
			if _, err := c.Apply(t.Context(), head, entries); err != nil {
				t.Fatal(err)
			}

			c, head = readyCatalog(t, kv)
			ahead := c.Lookahead(head)
			for applied, expected := 0, 0; applied < len(entries); {
				for limit := min(applied+r.IntN(12), len(entries)); expected < limit; expected++ {
					kv.down.Store(r.IntN(10) == 0)
					ahead.Expect(t.Context(), entries[expected])
					synctest.Wait()
				}
				kv.down.Store(false)
				next := min(applied+1+r.IntN(3), len(entries))
				if _, err := ahead.Apply(t.Context(), entries[applied:next]); err != nil {
					t.Fatal(err)
				}
				applied, expected = next, max(expected, next)
			}
			if !reflect.DeepEqual(everything(plain), everything(kv)) {
				t.Fatalf("seed %d: the same log gave two catalogs", seed)
			}
		})
	}
}

// overwrites returns a log that writes one key n times, an entry for each.
func overwrites(n byte) []catalog.Entry {
	log := newChain()
	for i := range n {
		content := stripe.ContentID{i + 1}
		v := object.Version{Key: "k", Content: content, Blobs: []stripe.Blob{{Content: content, Size: 1}}}
		log.add(log.command(catalog.Put{Bucket: bucket, Version: v}))
	}
	return log.entries
}

func TestAnExpectedEntryIsAppliedWithoutReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entries, kv := overwrites(5), &watchedKV{KV: memkv.New()}
		c, head := readyCatalog(t, kv)
		ahead := c.Lookahead(head)
		for _, e := range entries {
			ahead.Expect(t.Context(), e)
		}
		synctest.Wait()
		before, released := kv.reads.Load(), 0
		for i := range entries {
			applied, err := ahead.Apply(t.Context(), entries[i:i+1])
			if err != nil {
				t.Fatal(err)
			}
			released += len(applied.Released)
		}
		if reads := kv.reads.Load() - before; reads > 0 || released != 4 {
			t.Errorf("%d reads and %d blobs released, want none and 4", reads, released)
		}
	})
}

func TestWhatWasReadBeforeARivalWroteIsNeverApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entries := overwrites(2)
		c, head := readyCatalog(t, memkv.New())
		ahead := c.Lookahead(head)
		ahead.Expect(t.Context(), entries[2])
		synctest.Wait()
		if _, err := c.Apply(t.Context(), head, entries[:2]); err != nil {
			t.Fatal(err)
		}
		if _, err := ahead.Apply(t.Context(), entries); !errors.Is(err, catalog.ErrConflict) {
			t.Errorf("got %v, want a conflict", err)
		}
	})
}

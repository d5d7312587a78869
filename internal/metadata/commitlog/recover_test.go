package commitlog_test

import (
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

var quiet = slog.New(slog.DiscardHandler)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// grow commits n objects of 100 bytes, and leaves time for a checkpoint.
func grow(t *testing.T, r *storetest.Rig, n int) {
	r.CreateBucket(t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: "b"}})
	b, err := r.Bucket(t.Context(), "b")
	must(t, err)
	head, err := r.Catalog.Head(t.Context())
	must(t, err)
	var ops []catalog.Op
	for i := range n {
		v := object.Version{Key: fmt.Sprint(head.Number, "/", i), Size: 100, Inline: make([]byte, 100)}
		ops = append(ops, catalog.Put{Bucket: b.BucketRef, Version: v})
	}
	for batch := range slices.Chunk(ops, 1000) {
		_, err := r.CommitLog.CommitAll(t.Context(), batch)
		must(t, err)
	}
	time.Sleep(time.Minute)
}

func same(t *testing.T, a, b *catalog.Catalog) {
	t.Helper()
	var contents [2][]any
	for i, c := range []*catalog.Catalog{a, b} {
		s, err := c.Snapshot(t.Context())
		must(t, err)
		contents[i] = []any{s.Head.Position, s.Head.Parts}
		must(t, s.Records(t.Context(), func(p catalog.Pair) error {
			contents[i] = append(contents[i], p)
			return nil
		}))
	}
	if !reflect.DeepEqual(contents[0], contents[1]) {
		t.Fatalf("%d records at %+v, against %d at %+v", len(contents[0])-1, contents[0][0], len(contents[1])-1, contents[1][0])
	}
}

func under(r *storetest.Rig, prefix string) []string {
	return slices.DeleteFunc(r.Backing.Keys(), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

func TestCheckpointsBoundTheBucketAndRebuildTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, old := storetest.New(t), catalog.New(memkv.New())
		for epoch, n := range []int{10, 10, 20_000, 10, 20_000, 10} {
			grow(t, r, n)
			must(t, rebuild.Recover(t.Context(), quiet, old, r.Backing, uint64(epoch+1)))
			same(t, r.Catalog, old)
		}
		if entries, manifests := under(r, "log/"), under(r, "checkpoints/"); len(entries) > 10 || len(manifests) != 2 { // one and its copy
			t.Fatalf("the bucket keeps %d entries and %d checkpoints", len(entries), len(manifests))
		}
		if parts := under(r, "checkpoint-parts/"); len(parts) < 4 || parts[0][:50] != parts[len(parts)-1][:50] {
			t.Fatalf("the bucket keeps these parts: %v", parts)
		}
		if rebuild.Recover(t.Context(), quiet, old, r.Backing, 1) == nil {
			t.Fatal("the catalog went back to an earlier epoch")
		}
	})
}

func TestARebuildResumesAfterAnyFailureAndAnswersNothingBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 20_000)
		grow(t, r, 10)
		c := catalog.New(memkv.New())
		for allowed := 0; ; allowed++ {
			r.Backing.SetHook(func(call backingtest.Call) backingtest.Fault {
				if call.N > allowed {
					return backingtest.Fail
				}
				return backingtest.None
			})
			if rebuild.Recover(t.Context(), quiet, c, r.Backing, 1) == nil {
				break
			}
			if _, err := c.Bucket(t.Context(), "b"); !errors.Is(err, object.ErrUnavailable) {
				t.Fatalf("a half-built catalog answered %v", err)
			}
		}
		same(t, r.Catalog, c)
	})
}

func TestDamageStopsARebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 20_000)
		grow(t, r, 10)
		for _, key := range []string{under(r, "log/")[0], under(r, "checkpoint-parts/")[0], under(r, "checkpoints/")[0]} {
			good, err := r.Backing.Get(t.Context(), key)
			must(t, err)
			copies := slices.Concat(under(r, key), under(r, strings.Replace(key, "log/", "log-copies/", 1)))
			for _, at := range []int{len(good) / 3, len(good) / 2} {
				bad := slices.Clone(good)
				bad[at] ^= 1
				for _, key := range copies {
					must(t, r.Backing.Put(t.Context(), key, backing.AnyEncryption, bad))
				}
				if rebuild.Recover(t.Context(), quiet, catalog.New(memkv.New()), r.Backing, 1) == nil {
					t.Errorf("a flipped bit in %s went unnoticed", key)
				}
			}
			for _, key := range copies {
				must(t, r.Backing.Put(t.Context(), key, backing.AnyEncryption, good))
			}
		}
		c := catalog.New(memkv.New())
		c.Expect(7)
		must(t, rebuild.Recover(t.Context(), quiet, c, r.Backing, 1))
		c.Expect(8)
		if rebuild.Recover(t.Context(), quiet, c, backingtest.New(), 2) == nil {
			t.Error("a catalog was taken for that of another bucket")
		}
	})
}

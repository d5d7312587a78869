package gc

import (
	"testing"

	"mayfly/internal/backing"
)

func TestObjectsWithoutBytesAreReportedAfterARebuildUntilTheyAreMended(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	r.put("whole", nil)
	for _, key := range []string{"first", "second"} {
		r.must(r.Backing.Delete(ctx, r.put(key, nil).Blobs[0].SegmentKeys()[0]))
	}
	head, err := r.Catalog.Head(ctx)
	r.must(err)
	rebuilt := head
	rebuilt.Opening.Number = head.Number
	r.must(r.Catalog.Move(ctx, head, rebuilt))

	expect := func(want int64) {
		t.Helper()
		r.must(r.collector.findHoles(ctx))
		if got := r.collector.Stats().ObjectsWithoutBytes; got != want {
			t.Fatalf("%d objects are reported, and %d lack bytes", got, want)
		}
	}
	expect(2)
	expect(2)
	r.delete("second")
	expect(1)
	r.put("first", nil)
	expect(0)
}

func TestOnlyTheNewestObjectsAreLookedFor(t *testing.T) {
	r := newRig(t)
	for _, key := range []string{"c", "a", "g", "e", "f", "b", "d"} {
		r.put(key, nil)
	}
	snapshot, err := r.Catalog.Snapshot(t.Context())
	r.must(err)
	keys, err := newestKeys(t.Context(), r.Catalog, snapshot, 2)
	r.must(err)
	if len(keys) != 2 || keys[0].key+keys[1].key != "db" {
		t.Error(keys)
	}
}

func TestASegmentThatWasCutShortIsAHole(t *testing.T) {
	r := newRig(t)
	segment := r.put("key", nil).Blobs[0].SegmentKeys()[0]
	r.must(r.Backing.Delete(t.Context(), segment))
	r.must(r.Backing.Put(t.Context(), segment, backing.AnyEncryption, []byte("short")))
	if hole, err := r.collector.hasHole(t.Context(), recentKey{bucket: r.bucket, key: "key"}); !hole {
		t.Errorf("no hole was found: %v", err)
	}
}

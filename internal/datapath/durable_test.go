package datapath_test

import (
	"errors"
	"testing"

	"mayfly/internal/datapath"
)

func TestABlobIsDurableOnlyWithEveryOneOfItsSegments(t *testing.T) {
	r := newRig(t, usual(), 12<<20)
	blob := r.blobs[0]
	for _, key := range blob.SegmentKeys() {
		if durable, err := r.Durable(t.Context(), blob); !durable || err != nil {
			t.Fatalf("with all its segments: %v, %v", durable, err)
		}
		segment, err := r.bucket.Get(t.Context(), key)
		r.must(err)
		r.must(r.bucket.Delete(t.Context(), key))
		if durable, err := r.Durable(t.Context(), blob); durable || err != nil {
			t.Fatalf("without %s: %v, %v", key, durable, err)
		}
		r.must(r.bucket.Put(t.Context(), key, segment))
	}
	r.breakBucket()
	if _, err := r.Durable(t.Context(), blob); !errors.Is(err, datapath.ErrUnavailable) {
		t.Fatalf("without the bucket: %v", err)
	}
}

func TestABlobWithASegmentThatWasCutShortIsNotDurable(t *testing.T) {
	r := newRig(t, usual(), 12<<20)
	blob := r.blobs[0]
	key := blob.SegmentKeys()[1]
	segment, err := r.bucket.Get(t.Context(), key)
	r.must(err)
	for _, size := range []int{0, len(segment) - 1} {
		r.must(r.bucket.Put(t.Context(), key, segment[:size]))
		if durable, err := r.Durable(t.Context(), blob); durable || err != nil {
			t.Errorf("with %d of %d bytes: %v, %v", size, len(segment), durable, err)
		}
	}
}

package gc

import (
	"slices"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
)

func TestAuditFindsSpoiltSegments(t *testing.T) {
	r := newRig(t)
	r.put("sound", nil)
	for key, spoil := range map[string]func([]byte) []byte{
		"cut":     func(data []byte) []byte { return data[:len(data)-1] },
		"flipped": func(data []byte) []byte { return append([]byte{data[0] ^ 1}, data[1:]...) },
	} {
		segment := r.put(key, nil).Blobs[0].SegmentKeys()[0]
		data, err := r.Backing.Get(t.Context(), segment)
		r.must(err)
		r.must(r.Backing.Put(t.Context(), segment, spoil(data)))
	}
	cut := Damage{Bucket: "b", Key: "cut", Spoilt: 1}
	flipped := Damage{Bucket: "b", Key: "flipped", Spoilt: 1}

	listed, err := Audit(t.Context(), r.Catalog, r.Backing, time.Now())
	if err != nil || !slices.Equal(listed.Damaged, []Damage{cut}) {
		t.Errorf("by the listing: %+v, %v", listed, err)
	}
	read, err := AuditBytes(t.Context(), r.Catalog, r.Backing, time.Now())
	if err != nil || !slices.Equal(read.Damaged, []Damage{cut, flipped}) || read.SpoiltSegments != 2 {
		t.Errorf("by reading: %+v, %v", read, err)
	}
}

func TestTheSweepTakesNothingFromACatalogThatHasLostOneObject(t *testing.T) {
	r := newRig(t)
	r.put("kept", nil)
	lost := r.put("lost", nil)
	r.must(r.collector.commit(t.Context(), catalog.Condemn{Attempts: []catalog.Attempt{attemptOf(lost.Blobs[0])}}))
	r.must(r.KV.Write(t.Context(), catalog.Batch{If: catalog.Pair{Key: "absent"}, Writes: []catalog.Pair{{Key: "ob/lost"}}}))
	r.expectKeys("kept")

	time.Sleep(leastOrphanAge)
	if err := r.collector.sweep(t.Context()); err == nil || r.collector.Stats().HeldSegments != 1 {
		t.Errorf("the sweep gives %v, and %+v", err, r.collector.Stats())
	}
	r.expectSegments(2)
}

func TestTheSweepTakesNothingFromACatalogThatHasLostOnePart(t *testing.T) {
	r := newRig(t)
	r.upload("open")
	r.must(r.KV.Write(t.Context(), catalog.Batch{If: catalog.Pair{Key: "absent"}, Clears: []catalog.Range{{From: "p", To: "q"}}}))

	time.Sleep(leastOrphanAge)
	if err := r.collector.sweep(t.Context()); err == nil || r.collector.Stats().HeldSegments != 1 {
		t.Errorf("the sweep gives %v, and %+v", err, r.collector.Stats())
	}
	r.expectSegments(1)
}

package gc

import (
	"bytes"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

// A gateway died with two parts announced. The bucket has the first, so it may have been acknowledged.
func TestUnconfirmedPartsAreNotSweptAndNotReportedAsDamage(t *testing.T) {
	r := newRig(t)
	id, err := r.CreateUpload(t.Context(), r.bucket, object.Upload{Key: "key"})
	r.must(err)
	content, _ := object.UploadContent(id)
	tier := storetest.Tier{Bucket: r.Backing}
	for number := 1; number <= 2; number++ {
		part := object.Part{Number: number, Blob: tier.NewBlob(content, int64(len(data())))}
		_, err := r.CommitLog.Commit(t.Context(), catalog.AnnouncePart{Bucket: r.bucket, Key: "key", ID: id, Part: part})
		r.must(err)
		if number == 1 {
			r.must(tier.Write(t.Context(), part.Blob, "", bytes.NewReader(data())))
		}
	}
	r.sweep()
	r.expectSegments(1)
	got, err := Audit(t.Context(), r.Catalog, r.Backing, time.Now())
	if err != nil || got.DamagedCount != 0 || got.Leaked.Segments != 0 || got.Live.Segments != 1 {
		t.Errorf("%+v, %v", got, err)
	}
	r.must(r.Abort(t.Context(), r.bucket, "key", id))
	r.collect()
	r.expectSegments(0)
}

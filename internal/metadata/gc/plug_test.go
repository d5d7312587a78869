package gc

import (
	"testing"
	"time"

	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

// If the plug went, the segment of a write that a rebuild has cancelled could still arrive.
func TestAPlugIsNotSweptAndNotReportedAsALeak(t *testing.T) {
	r := newRig(t)
	blob := storetest.Tier{}.NewBlob(stripe.NewContentID(), int64(len(data())))
	r.must(r.Backing.Create(t.Context(), blob.SegmentKeys()[0]))
	r.sweep()
	r.expectSegments(1)
	got, err := Audit(t.Context(), r.Catalog, r.Backing, time.Now())
	if err != nil || got.DamagedCount != 0 || got.Leaked.Segments != 0 || len(got.Leaks) > 0 {
		t.Errorf("%+v, %v", got, err)
	}
}

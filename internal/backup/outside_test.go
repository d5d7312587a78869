package backup

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

// Under KMS even a tiny record is kept in a segment, as the long one is here.
func TestATargetThatIsABucketOfTheStoreIsRefusedHoweverItsRecordIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		for _, size := range []int{100, 2 * object.MaxInline} {
			r := run{Config: s.config(backingtest.New()), target: target{run: 1, record: bytes.Repeat([]byte("r"), size)}}
			for stored, want := range map[string]error{"r": ErrRefused, "x": nil} {
				_, err := s.Put(t.Context(), s.ref(), r.target.recordKey(), object.Attributes{}, object.Condition{}, storetest.Body(bytes.Repeat([]byte(stored), size)))
				must(t, err)
				view, err := rebuild.OpenView(t.Context(), s.bucket)
				must(t, err)
				if err := r.checkOutside(t.Context(), view); !errors.Is(err, want) {
					t.Errorf("with %d bytes of %q: %v, want %v", size, stored, err, want)
				}
				must(t, view.Close())
			}
		}
	})
}

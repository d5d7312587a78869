package residency_test

import (
	"fmt"
	"testing"
	"time"

	"mayfly/internal/admin/residency"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/stripe"
)

func TestWarmingACopyKeepsThePinOfItsSource(t *testing.T) {
	source := newCatalog(1)
	copied := catalog{source[0]}
	copied[0].Key = "staged"
	shared := &memory{load: func(stripe.Stripe) (int, error) { return 14, nil }}
	do := func(objects catalog, r residency.Request) int64 {
		report, err := residency.Service{Catalog: objects, Memory: shared}.Do(t.Context(), r, func(int64) {})
		if err != nil {
			t.Fatal(err)
		}
		return report.BytesPinned
	}
	if pinned := do(source, residency.Request{Action: residency.Warm, Pin: 6 * time.Hour}); pinned != objectSize {
		t.Fatalf("%d bytes are pinned", pinned)
	}
	do(copied, residency.Request{Action: residency.Warm})
	var failure error
	if pinned := do(source, residency.Request{Action: residency.Stat}); pinned != objectSize {
		failure = fmt.Errorf("%d bytes of the source are still pinned", pinned)
	}
	knownissue.Expect(t, "bugs/warming-a-copy-ends-a-pin.md", failure)
}

package directory

import (
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"mayfly/internal/fleet/pool"
	"mayfly/internal/stripe"
)

func TestTheFormatOfPinsIsFixed(t *testing.T) {
	now := time.Unix(0x100, 0)
	usual := stripe.Stripe{ID: stripe.ID{Content: stripe.ContentID{1}, Attempt: 2, Index: 3}, Size: 4, Data: 5, Key: 6}
	large := usual
	large.LargeSegments = true
	pins := []pool.Pin{{Stripe: usual, For: 7 * time.Second}, {Stripe: large, For: 7 * time.Second}}
	const before, after = "01000000000000000000000000000000" + "0000000000000002" + "00000003" + "00000004", "0006" + "0000000000000107"
	record := encodePins(pins, now)
	if got := hex.EncodeToString(record); got != before+"05"+after+before+"85"+after {
		t.Errorf("they are stored as %s", got)
	}
	if got := decodePins(record, now); !slices.Equal(got, pins) {
		t.Errorf("they come back as %+v", got)
	}
}

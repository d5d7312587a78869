package catalog

import (
	"reflect"
	"testing"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

func TestAnOutcomeIsReadAsItWasWritten(t *testing.T) {
	blob := stripe.NewBlob(stripe.NewContentID(), 1<<30, stripe.Shape{Data: 10, Rows: 64})
	dated := Result{Copied: &Copied{Size: 7}, Modified: time.Unix(1_800_000_000, 0).UTC()}
	for _, sent := range []Outcome{
		{Busy: true},
		{Results: []Result{{}, dated, {Refusal: object.ErrNoSuchKey}, {Expired: true}}, Entries: []uint64{8, 0, 9, 9}, Number: 9, Hash: Hash{1}, Released: []stripe.Blob{blob, blob}},
	} {
		got, err := DecodeOutcome(sent.Encode())
		if err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("sent %+v, got %+v: %v", sent, got, err)
		}
	}
}

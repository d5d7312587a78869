package commitlog_test

import (
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

// A leader that has inherited the entry tells only the result. The gateway then confirms the commit by that number alone.
func TestTheResultOfARecallNamesTheEntryThatHoldsIt(t *testing.T) {
	r := storetest.New(t)
	first := catalog.CommandID{Nonce: [12]byte{9}}
	for i, op := range []catalog.Op{catalog.CreateBucket{Bucket: object.Bucket{BucketRef: object.BucketRef{Name: "b"}}}, catalog.Recall{}} {
		head, err := r.Catalog.Head(t.Context())
		must(t, err)
		command := catalog.Command{ID: catalog.CommandID{Seen: head.Number, Nonce: [12]byte{1, byte(i)}}, Op: op, First: first}
		results, err := r.CommitLog.CommitFenced(t.Context(), &catalog.Fence{Began: head.Number, Wanted: head.Number}, commitlog.BytesCheck{}, []catalog.Command{command})
		must(t, err)
		if got := results[0]; got.Err() != nil || got.Entry <= head.Number {
			t.Errorf("%T after entry %d: %+v", op, head.Number, got)
		}
	}
}

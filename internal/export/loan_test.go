package export

import (
	"testing"

	"mayfly/internal/object"
)

func TestACopyInPartsIsExportedAfterItsRenameAndItsSourcesDeletion(t *testing.T) {
	r := newRig(t)
	data, _ := r.put("source", 70_001)
	id, err := r.CreateUpload(t.Context(), r.ref, object.Upload{Key: "copy"})
	must(t, err)
	part, err := r.Borrow(t.Context(), r.ref, "copy", id, "source", object.Part{Number: 1, Size: 70_001})
	must(t, err)
	must(t, r.Delete(t.Context(), r.ref, "source", object.Condition{}))
	_, err = r.CompleteWith(t.Context(), r.ref, "copy", id, part)
	must(t, err)
	must(t, r.Rename(t.Context(), r.ref, object.Rename{From: "copy", To: "renamed"}))
	r.export("")
	r.expectFiles(map[string][]byte{"renamed": data})
}

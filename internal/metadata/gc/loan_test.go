package gc

import (
	"testing"
	"time"

	"mayfly/internal/object"
)

// borrowAndDelete leaves an upload of "copy" whose loan is all that names some bytes.
func (r *rig) borrowAndDelete() (id string, part object.Part) {
	r.put("source", nil)
	id, err := r.CreateUpload(r.t.Context(), r.bucket, object.Upload{Key: "copy"})
	r.must(err)
	part, err = r.Borrow(r.t.Context(), r.bucket, "copy", id, "source", object.Part{Number: 1, Size: int64(len(data()))})
	r.must(err)
	r.delete("source")
	return id, part
}

func TestALoanKeepsItsBytesFromTheCollectorAndTheSweep(t *testing.T) {
	r := newRig(t)
	id, part := r.borrowAndDelete()
	r.collect()
	r.sweep()
	report, err := Audit(t.Context(), r.Catalog, r.Backing, time.Now())
	if err != nil || report.Live.Segments != 1 || report.Leaked.Segments != 0 {
		t.Errorf("%+v, %v", report, err)
	}
	_, err = r.CompleteWith(t.Context(), r.bucket, "copy", id, part)
	r.must(err)
	r.collect()
	r.finishRead(r.get("copy"))
	r.delete("copy")
	r.collect()
	r.expectSegments(0)
}

func TestAnAbortFreesTheBytesOfALoan(t *testing.T) {
	r := newRig(t)
	id, _ := r.borrowAndDelete()
	r.must(r.Abort(t.Context(), r.bucket, "copy", id))
	r.collect()
	r.expectSegments(0)
}

func TestAnAuditNamesTheUploadWhoseLoanIsLost(t *testing.T) {
	r := newRig(t)
	id, _ := r.borrowAndDelete()
	r.must(r.Backing.Delete(t.Context(), r.segmentKeys()...))
	report, err := Audit(t.Context(), r.Catalog, r.Backing, time.Now())
	if err != nil || len(report.Damaged) != 1 || report.Damaged[0].Upload != id {
		t.Errorf("%+v, %v", report, err)
	}
}

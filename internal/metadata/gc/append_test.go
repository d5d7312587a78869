package gc

import (
	"fmt"
	"testing"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func TestAnAbortedAppendsBytesAreFreedWhileItsFileIsRead(t *testing.T) {
	r := newRig(t)
	ctx := t.Context()
	r.put("log", nil)
	id, err := r.CreateUpload(ctx, r.bucket, object.Upload{Key: "log"})
	r.must(err)
	_, err = r.Borrow(ctx, r.bucket, "log", id, "log", object.Part{Number: 1, Size: int64(len(data()))})
	r.must(err)
	u, err := r.Upload(ctx, r.bucket, "log", id)
	r.must(err)
	added := storetest.Body(data())
	added.Continues = u.Continues
	_, err = r.PutPart(ctx, r.bucket, "log", id, 2, added)
	r.must(err)
	r.must(r.Abort(ctx, r.bucket, "log", id))

	reading := r.get("log")
	r.collect()
	var failure error
	if left := len(r.segmentKeys()); left != 1 {
		failure = fmt.Errorf("the bucket holds %d segments, and the file has one", left)
	}
	r.finishRead(reading)
	r.collect()
	r.expectSegments(1)
	knownissue.Expect(t, "bugs/appends-garbage-stays-while-read.md", failure)
}

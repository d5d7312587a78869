package s3api_test

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
)

// overAMarker has the bucket judge conditions on "k" as versitygw does once a version with those bytes has been deleted.
// It returns how many changes of the key have been accepted, each of which gives it those bytes again.
func (rig *linkRig) overAMarker(deleted string) (accepted *atomic.Int64) {
	accepted = new(atomic.Int64)
	rig.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Server", "VERSITYGW")
		switch {
		case r.URL.Query().Has("versions"):
			fmt.Fprintf(w, "<ListVersionsResult><Version><Key>k</Key><ETag>%s</ETag></Version></ListVersionsResult>", etagOf(deleted))
		case r.Method != http.MethodPut && r.Method != http.MethodPost:
			return false
		case r.Header.Get("If-Match") != etagOf(deleted):
			refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
		default:
			accepted.Add(1)
			rig.direct.do("PUT /refs/k", deleted).is("200")
			io.WriteString(w, "<CompleteMultipartUploadResult><ChecksumType>FULL_OBJECT</ChecksumType></CompleteMultipartUploadResult>")
		}
		return true
	})
	rig.do("HEAD /refs/k", "").is("404") // the link learns what kind of server it has
	return accepted
}

func TestADeletedLinkedVersionMeetsNoIfMatch(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/k", "old").is("200")
	upload := "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "").all("UploadId")
	c.do("PUT "+upload+"&partNumber=1", "", "X-Amz-Copy-Source: /refs/k").is("200")
	c.do("DELETE /refs/k", "").is("204")
	c.overAMarker("old")
	c.do("POST "+upload, onePart(etagOf("old"))).is("404 NoSuchKey")
	c.do("PUT /refs/k", "new", "If-Match: "+etagOf("old")).is("404 NoSuchKey")
	c.do("HEAD /refs/k", "").is("404")
}

func TestExactlyOneOfThoseWhoWantADeletedLinkedKeyAbsentGetsIt(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	accepted := c.overAMarker("lock")
	var winners atomic.Int64
	var rivals sync.WaitGroup
	for range 8 {
		rivals.Go(func() {
			if got := c.do("PUT /refs/k", "lock", "If-None-Match: *"); got.status == http.StatusOK {
				winners.Add(1)
			} else {
				got.is("412 PreconditionFailed")
			}
		})
	}
	rivals.Wait()
	if winners.Load() != 1 || accepted.Load() != 1 {
		t.Errorf("%d were acknowledged, and %d stored", winners.Load(), accepted.Load())
	}
}

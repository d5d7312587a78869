package s3api_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"mayfly/internal/linked"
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

func TestAPutThatWantsADeletedLinkedKeyAbsentIsNotToldThatItExists(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	accepted := c.overAMarker("lock")
	var rivals sync.WaitGroup
	for range 8 {
		rivals.Go(func() { c.do("PUT /refs/k", "lock", "If-None-Match: *").is("503 ServiceUnavailable") })
	}
	rivals.Wait()
	c.do("HEAD /refs/k", "").is("404")
	c.direct.do("PUT /refs/k", "lock").is("200")
	c.do("PUT /refs/k", "lock", "If-None-Match: *").is("412 PreconditionFailed")
	if accepted.Load() != 0 {
		t.Error("it was sent with a condition that a direct writer's version would meet")
	}
}

// The bucket answers the second Complete as versitygw does.
func TestTheCompleteOfAnAbortedUploadFailsThoughItsKeyHasTheSameParts(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	upload := func(metadata string) string {
		upload := "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "", "X-Amz-Meta-A: "+metadata).all("UploadId")
		c.do("PUT "+upload+"&partNumber=1", "same").is("200")
		return upload
	}
	etag := c.do("POST "+upload("old"), onePart(etagOf("same"))).is("200").all("ETag")
	aborted := upload("new")
	c.do("DELETE "+aborted, "").is("204")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Server", "VERSITYGW")
		if r.Method == http.MethodPost {
			fmt.Fprintf(w, "<CompleteMultipartUploadResult><ETag>%s</ETag></CompleteMultipartUploadResult>", etag)
		}
		return r.Method == http.MethodPost
	})
	c.do("POST "+aborted, onePart(etagOf("same"))).is("404 NoSuchUpload")
}

func TestOnlyTheCompleteThatMadeALinkedObjectCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	asVersitygw := func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Server", "VERSITYGW")
		lacksIt := r.Method == http.MethodPost && r.URL.Query().Has("uploadId") && c.direct.do("GET "+r.RequestURI, "").status == http.StatusNotFound
		if lacksIt {
			io.WriteString(w, "<CompleteMultipartUploadResult><ETag>any</ETag></CompleteMultipartUploadResult>")
		}
		return lacksIt
	}
	c.onRequest(asVersitygw)
	list := onePart(etagOf("same"))
	upload := func() string {
		upload := "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "").all("UploadId")
		c.do("PUT "+upload+"&partNumber=1", "same").is("200")
		return upload
	}
	lose := func(upload string) {
		c.holdBack("POST")
		c.do("POST "+upload, list).is("503 ServiceUnavailable")
		c.onRequest(asVersitygw)
		c.locks.lapse()
	}
	c.do("POST "+upload(), list).is("200")
	refused, lost, made, lostLast := upload(), upload(), upload(), upload()
	c.do("POST "+refused, list, "If-None-Match: *").is("412 PreconditionFailed")
	c.direct.do("DELETE "+refused, "").is("204")
	lose(lost)
	c.do("DELETE "+lost, "").is("204")
	c.do("POST "+made, list).is("200")
	lose(lostLast)
	c.direct.do("DELETE "+lostLast, "").is("204")
	for _, aborted := range []string{lostLast, lost, refused} {
		c.do("POST "+aborted, list).is("404 NoSuchUpload")
	}
	c.do("POST "+made, list).is("200")
}

func TestRacesThatLargePutsHaveLostDoNotCostALaterOneItsAbsentKey(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t, func(c *linked.Config) { c.MaxKept = 1 << 20 })
	var losses atomic.Int64
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Server", "VERSITYGW")
		loses := r.Method == http.MethodPut && losses.Add(1) <= 2
		if loses {
			_, _ = io.Copy(io.Discard, r.Body)
			refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
		}
		return loses
	})
	c.do("HEAD /refs/k", "").is("404")
	for _, want := range []string{"503 SlowDown", "503 SlowDown", "200"} {
		c.do("PUT /refs/k", strings.Repeat("x", 2<<20), "If-None-Match: *").is(want)
	}
}

func TestALargePutThatWantsItsKeyAbsentAndLosesARaceGets412(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t, keeping64MiB)
	c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("Server", "VERSITYGW")
		return false
	})
	c.do("HEAD /refs/k", "").is("404")
	putAndLose(c, "If-None-Match: *").is("412 PreconditionFailed")
}

func TestARaceThatAPutWantingAbsenceHasLostDoesNotCostAPlainOneItsCondition(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t, func(c *linked.Config) { c.MaxKept = 1 << 20 })
	var sent atomic.Int64
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Server", "VERSITYGW")
		if r.Method != http.MethodPut {
			return false
		}
		if r.Header.Get("If-None-Match") == "" {
			t.Error("a PUT was sent without its condition after one lost race")
		}
		loses := sent.Add(1) <= 2
		if loses {
			_, _ = io.Copy(io.Discard, r.Body)
			refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
		}
		return loses
	})
	c.do("HEAD /refs/k", "").is("404")
	c.do("PUT /refs/k", strings.Repeat("x", 2<<20), "If-None-Match: *").is("503 SlowDown")
	c.do("PUT /refs/k", "x").is("200")
}

// versitygw looks at the file of every part beyond the marker, however few are asked for.
func TestALinkedCompleteAsksOnlyAboutItsLastPart(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	upload := "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "").all("UploadId")
	c.do("PUT "+upload+"&partNumber=600", "part").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Server", "VERSITYGW")
		if query := r.URL.Query(); r.Method == http.MethodGet && strings.HasSuffix(upload, "="+query.Get("uploadId")) && query.Get("part-number-marker") != "599" {
			t.Errorf("it asked for %s", r.URL)
		}
		return false
	})
	c.do("POST "+upload, "<CompleteMultipartUpload><Part><PartNumber>600</PartNumber><ETag>"+etagOf("part")+"</ETag></Part></CompleteMultipartUpload>").is("200")
}

func TestAPartThatIsCopiedToALinkedBucketAsksAboutNoOtherParts(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /bkt/k", "own").is("200")
	part := "PUT /refs/k?partNumber=1&uploadId=" + c.do("POST /refs/k?uploads", "", "X-Amz-Checksum-Algorithm: SHA256").all("UploadId")
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if query := r.URL.Query(); r.Method == http.MethodGet && query.Has("uploadId") && query.Get("part-number-marker") != "9999" {
			t.Errorf("it asked for %s", r.URL)
		}
		return false
	})
	c.do(part, "", "X-Amz-Copy-Source: /bkt/k").is("200")
}

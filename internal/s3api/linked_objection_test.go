package s3api_test

// These are about a bucket that objects to what keeps a late change out: our condition, or our signature's early end.

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// noLinkedChangeSucceeds sends a PUT over an object, a PUT of a new key, a delete and a Complete, once the bucket objects.
// None may succeed, or leave a trace.
func noLinkedChangeSucceeds(t *testing.T, want string, objection func(w http.ResponseWriter, r *http.Request) (answered bool)) {
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "first").is("200")
	upload := "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "").all("UploadId")
	c.do("PUT "+upload+"&partNumber=1", "part").is("200")
	c.onRequest(objection)
	c.do("PUT /refs/k", "later").is(want)
	c.do("PUT /refs/k/", strings.Repeat("x", 200_000)).is(want)
	c.do("DELETE /refs/k", "").is(want)
	c.do("POST "+upload, onePart(etagOf("part"))).is(want)
	c.direct.do("GET /refs/k", "").holds("first")
	c.direct.do("HEAD /refs/k/", "").is("404")
}

func TestALinkedChangeFailsRatherThanDropItsCondition(t *testing.T) {
	t.Parallel()
	for want, objection := range map[string]struct {
		status int
		code   string
	}{
		"501 NotImplemented": {http.StatusNotImplemented, "NotImplemented"},
		"503 SlowDown":       {http.StatusPreconditionFailed, "PreconditionFailed"},
	} {
		noLinkedChangeSucceeds(t, want, func(w http.ResponseWriter, r *http.Request) bool {
			conditional := r.Header.Get("If-Match")+r.Header.Get("If-None-Match") != ""
			if conditional {
				_, _ = io.Copy(io.Discard, r.Body)
				refuse(w, objection.status, objection.code)
			}
			return conditional
		})
	}
}

func TestALinkedChangeFailsIfItsKeyMayNotBeLookedAt(t *testing.T) {
	t.Parallel()
	noLinkedChangeSucceeds(t, "403 AccessDenied", func(w http.ResponseWriter, r *http.Request) bool {
		denied := (r.Method == http.MethodHead || r.Method == http.MethodGet) && strings.HasPrefix(r.URL.Path, "/refs/k")
		if denied {
			refuse(w, http.StatusForbidden, "AccessDenied")
		}
		return denied
	})
}

func TestALinkedChangeFailsRatherThanDropItsExpiry(t *testing.T) {
	t.Parallel()
	noLinkedChangeSucceeds(t, "503 ServiceUnavailable", func(w http.ResponseWriter, r *http.Request) bool {
		signed, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
		tooOld := time.Since(signed) > 14*time.Minute // the server is a minute ahead of what the answers say
		if tooOld {
			_, _ = io.Copy(io.Discard, r.Body)
			refuse(w, http.StatusForbidden, "RequestTimeTooSkewed")
		}
		return tooOld
	})
}

func TestALinkedChangeWhoseSignatureEndedOnItsWayIsSignedAnew(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var puts atomic.Int64
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		late := r.Method == http.MethodPut && puts.Add(1) == 1
		if late {
			refuse(w, http.StatusForbidden, "RequestTimeTooSkewed")
		}
		return late
	})
	c.do("PUT /refs/k", "x").is("200")
}

// If it were sent and came late, "*" would match any later version.
func TestAChangeThatWantsAnAbsentLinkedKeyPresentIsNotSent(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut || r.Method == http.MethodDelete {
			t.Errorf("a %s was sent with If-Match: %s", r.Method, r.Header.Get("If-Match"))
		}
		return false
	})
	for _, method := range []string{"PUT", "DELETE"} {
		own := c.do(method+" /bkt/k", "", "If-Match: *")
		if got := c.do(method+" /refs/k", "", "If-Match: *"); got.status != own.status {
			t.Errorf("%s got %d, and %d in an own bucket", method, got.status, own.status)
		}
	}
}

// AWS documents that the upload must then be begun again.
func TestALinkedCompleteThatGets409IsNotSentAgain(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var sent atomic.Int64
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		conflicts := r.Method != http.MethodHead && r.Method != http.MethodGet && sent.Add(1) == 1
		if conflicts {
			refuse(w, http.StatusConflict, "ConditionalRequestConflict")
		}
		return conflicts
	})
	c.do("POST /refs/k?uploadId=1", onePart(etagOf("part"))).is("409 ConditionalRequestConflict")
	if n := sent.Swap(0); n != 1 {
		t.Errorf("the Complete was sent %d times", n)
	}
	c.do("PUT /refs/k", "x").is("200") // a PUT may be repeated
}

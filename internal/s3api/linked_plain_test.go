package s3api_test

// These are about a server that keeps files, whose conditions and dates may disagree with its HEAD.

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// showPlainFile answers reads of k until that is written. Like versitygw, the bucket's conditions take it for absent.
func (rig *linkRig) showPlainFile(w http.ResponseWriter, r *http.Request, etag string) (answered bool) {
	reads := r.Method == http.MethodHead || r.Method == http.MethodGet
	if !reads || r.URL.RequestURI() != "/refs/k" || rig.direct.do("HEAD /refs/k", "").status == http.StatusOK {
		return false
	}
	if etag != "" {
		w.Header().Set("ETag", etag)
	}
	w.Header().Set("Content-Type", "text/plain")
	http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader("plain"))
	return true
}

func TestAFileWhoseETagNoConditionAcceptsCanBeReplaced(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && r.Header.Get("If-Match")+r.Header.Get("If-None-Match") == "" {
			t.Error("it was sent without a condition")
		}
		return c.showPlainFile(w, r, `"x"`)
	})
	c.do("PUT /refs/k", "new").is("200")
}

func TestALargeBodyReplacesADeleteMarkerThatConditionsTakeForAnObject(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t, keeping64MiB)
	var late atomic.Bool
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("If-None-Match") == "" {
			return false
		}
		if late.Load() {
			_, _ = io.Copy(io.Discard, r.Body)
		}
		refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
		return true
	})
	body := strings.Repeat("0123456789abc", 5<<20)
	c.do("PUT /refs/early", body).is("200").has("ETag: " + etagOf(body))
	late.Store(true) // as behind a proxy that takes the whole body first
	c.do("PUT /refs/late", body).is("503 SlowDown")
	c.do("PUT /refs/late", body).is("503 SlowDown")
	c.do("PUT /refs/late", body).is("200")
}

func TestAPutOverADeleteMarkerRequiresTheVersionThatWasDeleted(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		switch {
		case r.URL.Query().Has("versions"):
			io.WriteString(w, `<ListVersionsResult><DeleteMarker><Key>k</Key></DeleteMarker><Version><Key>k</Key><ETag>"deleted"</ETag></Version>
				<Version><Key>k</Key><ETag>"older"</ETag></Version></ListVersionsResult>`)
		case r.Method != http.MethodPut:
			return false
		case r.Header.Get("If-None-Match") != "":
			refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
		case r.Header.Get("If-Match") != `"deleted"`:
			t.Errorf("it was sent with If-Match: %q", r.Header.Get("If-Match"))
		}
		return true
	})
	c.do("PUT /refs/k", "new").is("200")
}

func TestBrokenConnectionsDoNotCostAPutOfAnAbsentKeyItsCondition(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var sent atomic.Int64
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && r.Header.Get("If-None-Match") == "" {
			t.Errorf("try %d does not require that the key is absent", sent.Load()+1)
		}
		if r.Method == http.MethodPut && sent.Add(1) <= 2 {
			panic(http.ErrAbortHandler)
		}
		return false
	})
	c.do("PUT /refs/k", strings.Repeat("x", 32<<20)).is("200") // more than sockets hold
}

func TestALatePutOverAFileWithoutAnETagUndoesNoWrite(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	deliver := c.holdBack("PUT")
	hold := *c.meddle.Load()
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool { return c.showPlainFile(w, r, "") || hold(w, r) })
	c.do("PUT /refs/k", "failed").is("503 ServiceUnavailable")
	c.locks.lapse()
	c.do("PUT /refs/k", "later").is("200")
	deliver()
	c.do("GET /refs/k", "").holds("later")
}

func TestACopyInPartsOfAFileWithoutAnETagOntoItselfUndoesNoWrite(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool { return c.showPlainFile(w, r, "") })
	var uploads [3]string
	for i := range uploads {
		uploads[i] = "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "").all("UploadId")
	}
	for _, upload := range uploads[:2] {
		c.do("PUT "+upload+"&partNumber=1", "", "X-Amz-Copy-Source: /refs/k").is("200")
	}
	c.do("POST "+uploads[0], onePart(etagOf("plain"))).is("200")
	c.do("PUT /refs/k", "later").is("200")
	c.do("POST "+uploads[1], onePart(etagOf("plain"))).is("412 PreconditionFailed")
	c.do("PUT "+uploads[2]+"&partNumber=1", "", "X-Amz-Copy-Source: /refs/k").is("412 PreconditionFailed")
	c.do("GET /refs/k", "").holds("later")
}

func TestACopyOfAFileWithoutAnETagOntoItselfUndoesNoWrite(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var read atomic.Bool
	var heads atomic.Int64
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodHead && read.Load() && heads.Add(1) == 2 { // the first confirms what was read
			c.direct.do("PUT /refs/k", "later", "Content-Type: text/plain").is("200")
		}
		read.CompareAndSwap(false, r.Method == http.MethodGet)
		return c.showPlainFile(w, r, "")
	})
	c.do("PUT /refs/k", "", "X-Amz-Copy-Source: /refs/k", "X-Amz-Metadata-Directive: REPLACE")
	c.direct.do("GET /refs/k", "").holds("later")
}

func TestConditionsOnExistenceSeeAFileThatTheServerTakesForAbsent(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /bkt/new", "new").is("200")
	upload := "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "").all("UploadId")
	c.do("PUT "+upload+"&partNumber=1", "new").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Server", "VERSITYGW")
		return c.showPlainFile(w, r, "")
	})
	c.do("HEAD /refs/k", "").is("200")
	c.do("PUT /refs/k", "new", "If-None-Match: *").is("412 PreconditionFailed")
	c.do("PUT /refs/k", "", "If-None-Match: *", "X-Amz-Copy-Source: /bkt/new").is("412 PreconditionFailed")
	c.do("POST "+upload, onePart(etagOf("new")), "If-None-Match: *").is("412 PreconditionFailed")
	c.do("GET /refs/k", "").holds("plain")
	c.do("DELETE /refs/k", "", "If-Match: *").is("204") // the rig goes on showing the file
	c.do("PUT /refs/k", "new", "If-Match: *").is("200")
}

func TestConditionsOnAFileWithoutAnETagAreJudgedAsInAnOwnBucket(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /bkt/k", "plain").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Server", "VERSITYGW")
		return c.showPlainFile(w, r, "")
	})
	c.do("HEAD /refs/k", "").is("200")
	for _, key := range []string{"/bkt/k", "/refs/k"} {
		for _, condition := range []string{`If-None-Match: "*"`, `If-None-Match: "x", *`, "If-Match: " + etagOf("other")} {
			c.do("PUT "+key, "new", condition).is("412 PreconditionFailed")
		}
		c.do("GET "+key, "").holds("plain")
		c.do("PUT "+key, "new", `If-Match: "*"`).is("200")
		c.do("PUT "+key+"2", "new", `If-None-Match: "*"`).is("200")
	}
}

func TestTheConditionsOfALinkedGetObjectAttributesAreJudgedThoughTheServerIgnoresThem(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/k", "text").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("attributes") {
			w.Header().Set("Last-Modified", c.direct.do("HEAD /refs/k", "").header.Get("Last-Modified"))
			w.Header().Set("Date", time.Now().Add(5*time.Second).UTC().Format(http.TimeFormat))
			io.WriteString(w, "<GetObjectAttributesResponse><ObjectSize>4</ObjectSize></GetObjectAttributesResponse>")
		}
		return r.URL.Query().Has("attributes")
	})
	for condition, want := range map[string]string{
		"If-Match: " + etagOf("text"): "200", "If-Match: " + etagOf("other"): "412 PreconditionFailed", "If-None-Match: " + etagOf("text"): "304",
	} {
		c.do("GET /refs/k?attributes", "", "X-Amz-Object-Attributes: ObjectSize", condition).is(want)
	}
}

func TestAFileWhoseETagNoConditionAcceptsIsNotReportedAbsent(t *testing.T) {
	t.Parallel()
	shown := etagOf("plain")
	withPlainFile := func() *linkRig {
		c := newLinkRig(t)
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("Server", "VERSITYGW")
			writes := r.Method == http.MethodPut && !r.URL.Query().Has("uploadId") || r.Method == http.MethodPost && r.URL.Query().Has("uploadId")
			if writes && r.Header.Get("If-Match")+r.Header.Get("If-None-Match") == "" {
				t.Error("it was sent without a condition")
			}
			return c.showPlainFile(w, r, shown)
		})
		c.do("HEAD /refs/k", "").is("200")
		return c
	}
	withPlainFile().do("PUT /refs/k", "", "X-Amz-Copy-Source: /refs/k", "X-Amz-Metadata-Directive: REPLACE").is("200")
	withPlainFile().do("PUT /refs/k", "new", "If-Match: "+shown).is("200")
	withPlainFile().do("PUT /refs/k", "new", "If-Match: *").is("200")
	withPlainFile().do("PUT /refs/k", "new", "If-Match: "+etagOf("other")).is("412 PreconditionFailed")
	withPlainFile().do("PUT /refs/absent", "new", "If-Match: "+shown).is("404 NoSuchKey")

	c := withPlainFile()
	upload := "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "").all("UploadId")
	c.do("PUT "+upload+"&partNumber=1", "", "X-Amz-Copy-Source: /refs/k").is("200")
	c.do("POST "+upload, onePart(shown)).is("200")
	c.direct.do("GET /refs/k", "").holds("plain")

	c = withPlainFile()
	show := *c.meddle.Load()
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && r.Header.Get("If-Match") == "" {
			c.direct.do("PUT /refs/k", "later").is("200")
		}
		return show(w, r)
	})
	c.do("PUT /refs/k", "new", "If-Match: "+shown).is("412 PreconditionFailed")
	c.direct.do("GET /refs/k", "").holds("later")
}

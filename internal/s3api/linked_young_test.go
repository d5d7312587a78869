package s3api_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
)

// The bucket's second lasts until it has answered so often, and the key is written again in it.
func TestIfUnmodifiedSinceTellsTwoLinkedVersionsOfOneSecondApart(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"GET", "HEAD"} {
		c := newLinkRig(t)
		second := time.Unix(1e9, 0)
		var answers atomic.Int64
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			text, now := "first", second
			if answers.Add(1) > 2 {
				text, now = "later", second.Add(5*time.Second)
			}
			w.Header().Set("ETag", etagOf(text))
			w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
			http.ServeContent(w, r, "", second, strings.NewReader(text))
			return true
		})
		told := c.do(method+" /refs/k", "").is("200").header
		answers.Add(2)
		c.do("GET /refs/k", "", "If-Unmodified-Since: "+told.Get("Last-Modified")).is("200").has("ETag: " + told.Get("ETag"))
	}
}

func TestAYoungLinkedObjectIsJudgedAsASettledOneIs(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	const text = "0123456789"
	etag := etagOf(text)
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool { // it knows no lists of ETags, and no range of a suffix
		if asked := r.Header.Get("If-Match"); asked != "" && asked != etag {
			refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
			return true
		}
		if strings.HasPrefix(r.Header.Get("Range"), "bytes=-") {
			r.Header.Del("Range")
		}
		r.Header.Del("If-Range")
		w.Header().Set("ETag", etag)
		w.Header().Set("Cache-Control", "no-cache")
		w.Header().Set("Date", time.Unix(1e9+1, 0).UTC().Format(http.TimeFormat))
		http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader(text))
		return true
	})
	c.do("GET /refs/k", "", `If-Match: "other", `+etag).is("200").holds(text)
	c.do("GET /refs/k", "", "If-None-Match: "+etag).is("304").has("ETag: " + etag).has("Cache-Control: no-cache")
	c.do("GET /refs/k", "", "Range: bytes=20-", "If-Range: "+etag).is("416 InvalidRange").has("Content-Range: bytes */10")
	c.do("GET /refs/k?response-content-type=text%2Fcsv", "").has("Content-Type: text/csv")
	c.do("GET /refs/k", "", "Range: bytes=-3").is("206").holds("789").has("Content-Range: bytes 7-9/10")
}

func TestALinkedListingTellsNoDateThatALaterVersionHas(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	second := time.Unix(1e9, 0).UTC()
	page := func(etag string, size int) string {
		entry := "<Contents><Key>%s</Key><LastModified>%s</LastModified><ETag>%s</ETag><Size>%d</Size></Contents>"
		old := fmt.Sprintf(entry, "a", "2000-01-01T00:00:00.000Z", "&quot;old&quot;", 1)
		return "<ListBucketResult>" + strings.Repeat(old, 900) + fmt.Sprintf(entry, "k%20k", "2001-09-09T01:46:40.123Z", etag, size) +
			fmt.Sprintf(entry, "same", "2001-09-09T01:46:40.000Z", "&quot;same&quot;", 11) + "<EncodingType>url</EncodingType></ListBucketResult>"
	}
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Date", second.Format(http.TimeFormat))
		if r.Method == http.MethodGet {
			io.WriteString(w, page("&quot;first&quot;", 5))
			return true
		}
		w.Header().Set("ETag", map[string]string{"/refs/k k": `"later"`, "/refs/same": `"same"`}[r.URL.Path])
		http.ServeContent(w, r, "", second, strings.NewReader("later bytes"))
		return true
	})
	c.do("GET /refs?list-type=2&encoding-type=url", "").is("200").holds(page("&#34;later&#34;", 11))
}

func TestTheAttributesOfALinkedObjectTellNoDateThatALaterVersionHas(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	second := time.Unix(1e9, 0).UTC().Format(http.TimeFormat)
	var asked atomic.Bool
	c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
		etag := "first"
		if asked.Swap(true) {
			etag = "later"
		}
		w.Header().Set("Date", second)
		w.Header().Set("Last-Modified", second)
		fmt.Fprintf(w, "<GetObjectAttributesResponse><ETag>%s</ETag></GetObjectAttributesResponse>", etag)
		return true
	})
	c.do("GET /refs/k?attributes", "", "X-Amz-Object-Attributes: ETag").is("200").says("ETag: later")
}

// Two uploads began in one second, and the second one has been completed long after.
func TestNoConditionPassesOnTheDateOfALinkedUploadInParts(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var etag atomic.Value
	etag.Store(`"aa-2"`)
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		version := etag.Load().(string)
		w.Header().Set("ETag", version)
		if r.URL.Query().Has("attributes") {
			etag.Store(`"cc-2"`)
		}
		http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader(version))
		return true
	})
	told := c.do("HEAD /refs/k", "").is("200").header.Get("Last-Modified")
	etag.Store(`"bb-2"`)
	const uncertain = "501 NotImplemented"
	for _, line := range []string{"GET /refs/k", "GET /refs/k?partNumber=1"} {
		c.do(line, "", "If-Unmodified-Since: "+told).is(uncertain)
		c.do(line, "", "If-Unmodified-Since: "+told, `If-Match: "bb-2"`).is("200")
		c.do(line, "", "If-Modified-Since: "+told).is("200")
	}
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: refs/k", "X-Amz-Copy-Source-If-Unmodified-Since: "+told).is(uncertain)
	c.do("DELETE /refs/k", "", "X-Amz-If-Match-Last-Modified-Time: "+told).is(uncertain)
	c.do("GET /refs/k?attributes", "", "X-Amz-Object-Attributes: ObjectSize", `If-Match: "cc-2"`).is("200").holds(`"cc-2"`)
	c.do("GET /refs/fixed/k", "", "If-Unmodified-Since: "+told).is("200")
}

func TestASlowLinkedCopyTellsItsObjectsDate(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /bkt/k", "bytes").is("200")
	c.fresh.Store(true)
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			time.Sleep(2200 * time.Millisecond)
		}
		return false
	})
	told, err := time.Parse(time.RFC3339, c.do("PUT /refs/k", "", "X-Amz-Copy-Source: /bkt/k").is("200").all("LastModified"))
	must(t, err)
	c.direct.do("HEAD /refs/k", "").has("Last-Modified: " + told.Format(http.TimeFormat))
}

func TestALinkedUploadInPartsIsNotToldWithTheDateOfTheVersionBefore(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	dateOf := func(etag string) string {
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("ETag", etag)
			http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader(etag)) // the upload began in the second of the PUT
			return true
		})
		return c.do("HEAD /refs/k", "").is("200").has("ETag: " + etag).header.Get("Last-Modified")
	}
	var failure error
	if put, completed := dateOf(`"aa"`), dateOf(`"bb-2"`); put == completed {
		failure = fmt.Errorf("both versions are dated %q", put)
	}
	knownissue.Expect(t, "bugs/linked-upload-is-dated-by-its-start.md", failure)
}

func TestALinkedUploadIsNotBegunInTheSecondOfItsKeysVersion(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/k", "placeholder").is("200")
	c.fresh.Store(true)
	asked := time.Now()
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if waited := time.Since(asked); r.Method == http.MethodPost && waited < time.Second {
			t.Errorf("it was begun %v after the start of that second", waited)
		}
		return false
	})
	c.do("POST /refs/k?uploads", "").is("200")
}

package s3api_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// The bucket's second lasts for ever, and the key is written again in it.
func TestIfUnmodifiedSinceTellsTwoLinkedVersionsOfOneSecondApart(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"GET", "HEAD"} {
		c := newLinkRig(t)
		second := time.Unix(1e9, 0)
		var text atomic.Value
		text.Store("first")
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			text := text.Load().(string)
			w.Header().Set("ETag", etagOf(text))
			w.Header().Set("Date", second.UTC().Format(http.TimeFormat))
			http.ServeContent(w, r, "", second, strings.NewReader(text))
			return true
		})
		told := c.do(method+" /refs/k", "").is("200").has("ETag: " + etagOf("first")).header.Get("Last-Modified")
		text.Store("later")
		c.do("GET /refs/k", "", "If-Unmodified-Since: "+told).is("501 NotImplemented")
		c.do("GET /refs/k", "", "If-Modified-Since: "+told).is("200").holds("later")
		c.do("GET /refs/k", "", "If-Range: "+told, "Range: bytes=2-").is("200").holds("later")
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

// The bucket's second lasts for ever. A request that waited for its end would ask again.
func TestNoLinkedRequestWaitsForADate(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t, withASilentPeer)
	second := time.Unix(1e9, 0).UTC()
	const page = "<ListBucketResult><Contents><Key>k</Key><LastModified>2001-09-09T01:46:40.000Z</LastModified></Contents></ListBucketResult>"
	c.do("HEAD /refs", "").is("200")
	asked := make(chan string, 100)
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "/k") && r.URL.Query().Get("prefix") != "k" {
			return false
		}
		asked <- r.Method
		w.Header().Set("Date", second.Format(http.TimeFormat))
		w.Header().Set("ETag", etagOf(page))
		http.ServeContent(w, r, "", second, strings.NewReader(page))
		return true
	})
	for line, want := range map[string]string{
		"HEAD /refs/k": "HEAD", "GET /refs/k": "HEAD GET", "GET /refs?list-type=2&prefix=k": "GET", "GET /refs/k?attributes": "GET",
	} {
		c.do(line, "", "X-Amz-Object-Attributes: ETag").is("200")
		var got []string
		for len(asked) > 0 {
			got = append(got, <-asked)
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s sent the bucket %v, want %s", line, got, want)
		}
	}
}

func TestADateNamesALinkedVersionOnlyUnderAnImmutablePrefix(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	const failed, refused = "412 PreconditionFailed", "501 NotImplemented"
	type answers struct{ modified, unmodified, ifRange, copyIfModified string }
	before, own, uncertain := answers{"200", failed, "200", "200"}, answers{"304", "200", "206", failed}, answers{"200", refused, "200", refused}
	shared := answers{"200", refused, "200", "200"}
	for key, rule := range map[string]map[time.Duration]answers{
		"k":       {-time.Second: before, 0: shared, time.Second: uncertain, 1000 * time.Hour: uncertain},
		"fixed/k": {-time.Second: before, 0: own, time.Second: uncertain},
	} {
		c.direct.do("PUT /refs/"+key, "bytes").is("200")
		modified, _ := http.ParseTime(c.do("HEAD /refs/"+key, "").is("200").header.Get("Last-Modified"))
		for after, want := range rule {
			date := modified.Add(after).Format(http.TimeFormat)
			c.do("GET /refs/"+key, "", "If-Modified-Since: "+date).is(want.modified)
			c.do("GET /refs/"+key, "", "If-Unmodified-Since: "+date).is(want.unmodified)
			c.do("GET /refs/"+key, "", "If-Range: "+date, "Range: bytes=1-").is(want.ifRange)
			c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: refs/"+key, "X-Amz-Copy-Source-If-Modified-Since: "+date).is(want.copyIfModified)
			c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: refs/"+key, "X-Amz-Copy-Source-If-Unmodified-Since: "+date).is(want.unmodified)
			if key == "k" {
				c.do("DELETE /refs/k", "", "X-Amz-If-Match-Last-Modified-Time: "+date).is(want.unmodified)
			}
		}
	}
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
	synctest.Test(t, func(t *testing.T) {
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
	})
}

func TestALinkedUploadInPartsIsToldWithTheBucketsDateThoughTheVersionBeforeHadIt(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	began := time.Unix(1e9, 0) // the upload began in the second of the PUT
	date := began.UTC().Format(http.TimeFormat)
	for _, etag := range []string{`"aa"`, `"bb-2"`} {
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("ETag", etag)
			http.ServeContent(w, r, "", began, strings.NewReader(etag))
			return true
		})
		c.do("HEAD /refs/k", "").is("200").has("ETag: " + etag).has("Last-Modified: " + date)
		c.do("GET /refs/k", "", "If-Unmodified-Since: "+date).is("501 NotImplemented")
		c.do("GET /refs/k", "", "If-Modified-Since: "+date).is("200").holds(etag)
	}
}

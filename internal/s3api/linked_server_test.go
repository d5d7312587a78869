package s3api_test

// These are about a link to a server that is not S3, which is read-only and has immutable prefixes only.

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/linked"
	"mayfly/internal/object"
)

func onAnotherServer(c *linked.Config) {
	l := &c.Links[0]
	l.IsS3 = false
	l.Readers = append(l.Readers, l.Users...)
	l.Users = nil
}

func TestAnotherServerIsOnlyReadAndOnlyUnderItsImmutablePrefixes(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t, onAnotherServer)
	for _, key := range []string{"fixed/k", "loose", "fixed"} {
		c.direct.do("PUT /refs/"+key, "bytes").is("200")
	}
	c.do("PUT /bkt/k", "own").is("200")
	c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("Server", "AmazonS3") // which proves nothing
		return false
	})
	c.do("HEAD /refs", "").is("200")
	c.do("GET /refs/fixed/k", "").holds("bytes")
	c.do("HEAD /refs/fixed/", "").is("404")
	c.do("GET /refs?prefix=fixed/", "").says("Key: fixed/k")
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/fixed/k").says("ETag: " + etagOf("bytes"))

	before := c.requests.Load()
	for _, key := range []string{"loose", "fixed", "fixed/../loose", "/fixed/k", "fixed/.."} {
		for _, query := range []string{"", "?partNumber=1", "?tagging", "?uploadId=1"} {
			c.do("GET /refs/"+key+query, "").is("403 AccessDenied")
		}
		c.do("GET /refs/"+key+"?attributes", "", "X-Amz-Object-Attributes: ETag").is("403 AccessDenied")
		c.do("HEAD /refs/"+key, "").is("403")
		c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/"+key).is("403 AccessDenied")
	}
	for _, query := range []string{"", "?list-type=2", "?uploads", "?prefix=fixed", "?prefix=fixed/../", "?prefix=fixed/../l"} {
		c.do("GET /refs"+query, "").is("403 AccessDenied")
	}
	for _, key := range []string{"loose", "fixed/k", "fixed/new"} {
		for _, line := range []string{"PUT /refs/" + key, "DELETE /refs/" + key, "POST /refs/" + key + "?uploads", "DELETE /refs/" + key + "?tagging"} {
			c.do(line, "").is("403 AccessDenied")
		}
		c.do("PUT /refs/"+key, "", "X-Amz-Copy-Source: /bkt/k").is("403 AccessDenied")
		c.do("POST /refs?delete", "<Delete><Object><Key>"+key+"</Key></Object></Delete>").is("403 AccessDenied")
	}
	if _, err := c.links.Find("refs").Versions(t.Context(), object.Query{Limit: 10}); err == nil {
		t.Error("the whole bucket can be warmed")
	}
	if n := c.requests.Load() - before; n != 0 {
		t.Errorf("%d refused requests reached the bucket", n)
	}
}

// A file is being copied into the server's folder, and grows. The clock that dates it may be behind the server's.
func TestAnObjectOnAnotherServerIsNotRememberedBeforeItHasSettled(t *testing.T) {
	t.Parallel()
	for _, behind := range []time.Duration{0, time.Minute} {
		c := newLinkRig(t, onAnotherServer)
		written := time.Now()
		var whole, settled atomic.Bool
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			text, now := "half", written
			if whole.Load() {
				text = "half and half"
			}
			if settled.Load() {
				now = written.Add(time.Hour)
			}
			w.Header().Set("ETag", `"1"`)
			w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
			http.ServeContent(w, r, "", written.Add(-behind), strings.NewReader(text))
			return true
		})
		size := func() int64 {
			found, err := c.links.Find("refs").Lookup(t.Context(), "fixed/k")
			must(t, err)
			return found.Version.Size
		}
		size()
		whole.Store(true)
		if got := size(); got != 13 {
			t.Errorf("with a clock %v behind, the file is remembered with %d bytes", behind, got)
		}
		settled.Store(true)
		size()
		before := c.requests.Load()
		if size() != 13 || c.requests.Load() != before {
			t.Errorf("with a clock %v behind, the settled file is not remembered", behind)
		}
	}
}

// versitygw shows a new file a moment before it has its tags.
func TestACopyOfAYoungObjectGetsTheTagsThatFollowItsBytes(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t, onAnotherServer)
	c.direct.do("PUT /refs/fixed/k", "x").is("200")
	c.fresh.Store(true)
	var requests atomic.Int64
	c.onRequest(func(http.ResponseWriter, *http.Request) bool {
		if requests.Add(1) == 5 {
			c.direct.do("PUT /refs/fixed/k?tagging", "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>").is("200")
		}
		return false
	})
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/fixed/k").is("200")
	c.do("GET /bkt/copy?tagging", "").says("Value: b")
}

func TestACopyMayQuoteTheEmptyETagOfAPlainFile(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t, onAnotherServer)
	c.direct.do("PUT /refs/fixed/object", "bytes").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		isFile := r.URL.Path == "/refs/fixed/file"
		if isFile {
			http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader("plain"))
		}
		return isFile
	})
	copyOf := func(source string) answer {
		r := c.request("PUT /bkt/copy", "", "X-Amz-Copy-Source: "+source, "X-Amz-Copy-Source-If-Match:  ")
		got, err := c.http.Do(r)
		must(t, err)
		return read(t, source, got)
	}
	copyOf("/refs/fixed/file").is("200")
	copyOf("/refs/fixed/object").is("412 PreconditionFailed")
	copyOf("/bkt/copy").is("400 InvalidArgument")
	c.do("GET /bkt/copy", "").holds("plain")
}

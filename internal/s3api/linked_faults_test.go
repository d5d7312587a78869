package s3api_test

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoValueThatAServerMightTakeForAPathIsPassedOn(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /bkt/k", "new").is("200")
	before := c.requests.Load()
	for _, id := range []string{"../../../other", "..", ".", "/", "id/1", `..\other`, "%2e%2e", "id\x00"} {
		id = url.QueryEscape(id)
		for _, method := range []string{"GET", "POST", "DELETE"} {
			c.do(method+" /refs/k?uploadId="+id, "").is("404 NoSuchUpload")
		}
		c.do("PUT /refs/k?partNumber=1&uploadId="+id, "x").is("404 NoSuchUpload")
		c.do("PUT /refs/k?partNumber=1&uploadId="+id, "", "X-Amz-Copy-Source: /bkt/k").is("404 NoSuchUpload")
		c.do("GET /refs?uploads&key-marker=k&upload-id-marker="+id, "").is("400 InvalidArgument")
	}
	for _, number := range []string{"", "=", "=../1", "=0", "=10001"} {
		c.do("PUT /refs/k?uploadId=1&partNumber"+number, "x").is("400 InvalidArgument")
		c.do("GET /refs/k?partNumber"+number, "").is("400 InvalidArgument")
	}
	c.do("PUT /refs/k?uploadId=1", "x").is("400 InvalidArgument")
	for _, prefix := range []string{"../other/", "a/../../", ".sgwtmp/"} {
		c.do("GET /refs?prefix="+prefix, "").is("403 AccessDenied")
	}
	for _, key := range []string{"..%5Cother%5Ck", "fixed%5Ck", "/fixed/", ".sgwtmp/multipart/hash/id/1"} {
		c.do("PUT /refs/"+key, "x").is("403 AccessDenied")
	}
	if n := c.requests.Load() - before; n != 0 {
		t.Errorf("%d requests reached the bucket", n)
	}
	c.do("GET /refs?prefix=..", "").is("200")
}

func TestEveryBodyReachesALinkedBucketWithAChecksum(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /bkt/k", "body").is("200")
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && r.Header.Get("X-Amz-Trailer")+r.Header.Get("X-Amz-Checksum-Crc32") == "" {
			t.Errorf("PUT %s has no checksum", r.URL)
		}
		if framed := r.Header.Get("X-Amz-Trailer") != ""; framed != (r.Header.Get("Content-Encoding") == "aws-chunked") {
			t.Errorf("PUT %s is framed (%v), and labelled %q", r.URL, framed, r.Header.Get("Content-Encoding"))
		}
		return false
	})
	upload := "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "").all("UploadId")
	for _, target := range []string{"/refs/k", upload + "&partNumber=1"} {
		c.do("PUT "+target, "", "X-Amz-Copy-Source: /bkt/k").is("200").says("ChecksumCRC32: ")
		c.do("PUT "+target, strings.Repeat("x", 200_000)).is("200")
		c.do("PUT "+target, "body").is("200").has("x-amz-checksum-crc32: ")
	}
	c.do("POST "+upload, onePart(etagOf("body"))).is("200")
}

func onePart(etag string) string {
	return "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
}

func TestABatchOfDeletesIsAnsweredOnlyWhenNoneIsUnderWay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		c.direct.do("PUT /refs/slow", "x").is("200")
		c.direct.do("PUT /refs/throttled", "x").is("200")
		arrived := make(chan struct{})
		var applied atomic.Bool
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			switch r.Method + " " + r.URL.Path {
			case "DELETE /refs/throttled":
				<-arrived
				refuse(w, http.StatusServiceUnavailable, "SlowDown")
			case "DELETE /refs/slow":
				close(arrived)
				time.Sleep(500 * time.Millisecond)
				applied.Store(true)
			}
			return r.Method == http.MethodDelete
		})
		c.do("POST /refs?delete", "<Delete><Object><Key>slow</Key></Object><Object><Key>throttled</Key></Object></Delete>").is("503 SlowDown")
		if !applied.Load() {
			t.Error("the batch was answered while one of its deletes was under way")
		}
	})
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func TestAnObjectOfThisSecondIsReadWithOneRequestAndNotKept(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.fresh.Store(true)
	c.direct.do("PUT /refs/k", "whole").is("200")
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Range") == "bytes=0-4" {
			t.Error("the data path asked for the object")
		}
		return false
	})
	c.do("GET /refs/k", "").is("200").holds("whole")
	c.do("GET /refs/k", "", "Range: bytes=2-", "If-Range: "+etagOf("whole")).is("206").holds("ole")
	c.do("GET /refs/k", "", "Range: bytes=2-", "If-Range: "+etagOf("other")).is("200").holds("whole")
	c.do("GET /refs/k", "", "Range: bytes=9-", "If-Range: "+etagOf("other")).is("200").holds("whole")
	upload := "/bkt/k?uploadId=" + c.do("POST /bkt/k?uploads", "").all("UploadId")
	c.do("PUT "+upload+"&partNumber=1", "", "X-Amz-Copy-Source: /refs/k", "X-Amz-Copy-Source-Range: bytes=1-2").says("ETag: " + etagOf("ho"))
}

// A program rewrites the server's file in place, which changes no mark within the second.
func TestMemoryGetsNoBytesOfAnObjectUntilItsSecondHasPassed(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	written := time.Now().UTC()
	var gets atomic.Int64
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		now, body := written, "old"
		if r.Method == http.MethodGet && gets.Add(1) > 1 {
			now, body = written.Add(2*time.Second), "new"
		}
		w.Header().Set("ETag", `"1"`)
		w.Header().Set("Last-Modified", written.Format(http.TimeFormat))
		w.Header().Set("Date", now.Format(http.TimeFormat))
		io.WriteString(w, body)
		return true
	})
	found, err := c.links.Find("refs").Lookup(t.Context(), "k")
	must(t, err)
	defer c.links.Hold(found.Origin)()
	body, err := c.links.ReadStripe(t.Context(), found.Version.Blobs[0].Stripe(0), 0, int(found.Version.Blobs[0].Stripe(0).Size))
	must(t, err)
	defer body.Close()
	if got, _ := io.ReadAll(body); string(got) != "new" {
		t.Errorf("memory was given %q", got)
	}
}

func TestACopyOntoItselfUndoesNoNewTags(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "result", "X-Amz-Tagging: expire=soon").is("200")
	var retagged atomic.Bool
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Range") != "" && !retagged.Swap(true) {
			c.do("PUT /refs/k?tagging", "<Tagging><TagSet><Tag><Key>expire</Key><Value>never</Value></Tag></TagSet></Tagging>").is("200")
		}
		return false
	})
	c.do("PUT /refs/k", "", "X-Amz-Copy-Source: /refs/k", "X-Amz-Metadata-Directive: REPLACE").is("200")
	c.direct.do("GET /refs/k?tagging", "").says("Value: never")
}

func TestACopyOntoItselfInPartsUndoesNoWriteOrDelete(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	for meanwhile, want := range map[string]string{"GET": "200", "PUT": "412 ConditionalRequestConflict", "DELETE": "404 NoSuchKey"} {
		c.do("PUT /refs/k", "old").is("200")
		upload := "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "").all("UploadId")
		c.do("PUT "+upload+"&partNumber=1", "", "X-Amz-Copy-Source: /refs/k").is("200")
		c.do(meanwhile+" /refs/k", "")
		if meanwhile == "PUT" {
			c.do("PUT /refs/k", "new").is("200")
			c.do("PUT "+upload+"&partNumber=2", "", "X-Amz-Copy-Source: /refs/k").is(want)
		}
		c.do("POST "+upload, onePart(etagOf("old"))).is(want)
	}

	c.do("PUT /refs/k", "old").is("200")
	part := "PUT /refs/k?partNumber=1&uploadId=" + c.do("POST /refs/k?uploads", "").all("UploadId")
	c.do("PUT /refs/k", "longer").is("200")
	c.do(part, "", "X-Amz-Copy-Source: /refs/k", "X-Amz-Copy-Source-Range: bytes=0-2").is("412 ConditionalRequestConflict")
	c.do(part, "", "X-Amz-Copy-Source: /refs/k", "X-Amz-Copy-Source-If-Match: "+etagOf("longer")).is("412 PreconditionFailed")
}

func TestAConditionThatALinkedBucketMightIgnoreIsNotPassedOn(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	before := c.requests.Load()
	c.do("DELETE /refs/k", "", "X-Amz-If-Match-Size: 4.5").is("400 InvalidArgument")
	c.do("DELETE /refs/k", "", "X-Amz-If-Match-Last-Modified-Time: 2020-01-01 00:00:00").is("400 InvalidArgument")
	c.do("DELETE /refs/k", "", `If-Match: ""`).is("412 PreconditionFailed")
	c.do("PUT /refs/k", "x", `If-Match: ""`).is("412 PreconditionFailed")
	c.do("POST /refs?delete", `<Delete><Object><Key>k</Key><ETag>""</ETag></Object></Delete>`)
	if n := c.requests.Load() - before; n != 0 {
		t.Errorf("%d requests reached the bucket", n)
	}
}

func TestACopyToOrFromALinkedBucketKeepsItsChecksum(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	sum := sha256.Sum256([]byte("x"))
	value := base64.StdEncoding.EncodeToString(sum[:])
	c.do("PUT /bkt/k", "x", "X-Amz-Checksum-Sha256: "+value).is("200")
	c.do("PUT /refs/k", "", "X-Amz-Copy-Source: /bkt/k").says("ChecksumSHA256: " + value)
	c.do("PUT /bkt/back", "", "X-Amz-Copy-Source: /refs/k").says("ChecksumSHA256: " + value)
}

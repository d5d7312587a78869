package s3api_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// The bucket's clock is years behind the gateway's, and the copy is replaced within its second.
func TestTheDateOfALinkedCopyPassesForNoLaterVersion(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /bkt/k", "first").is("200")
	second := time.Unix(1e9, 0)
	var written, replaced atomic.Bool
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		_, _ = io.Copy(io.Discard, r.Body)
		text, now := "first", second
		if replaced.Load() {
			text, now = "later", second.Add(5*time.Second)
		}
		w.Header().Set("ETag", etagOf(text))
		w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
		if r.Method == http.MethodPut {
			written.Store(true)
			return true
		}
		if written.Load() && r.URL.Path == "/refs/k" {
			replaced.Store(true)
		}
		http.ServeContent(w, r, "", second, strings.NewReader(text))
		return true
	})
	told, err := time.Parse(time.RFC3339, c.do("PUT /refs/k", "", "X-Amz-Copy-Source: /bkt/k").is("200").all("LastModified"))
	must(t, err)
	replaced.Store(true)
	c.do("GET /refs/k", "", "If-Unmodified-Since: "+told.Format(http.TimeFormat)).is("501 NotImplemented")
	c.do("GET /refs/k", "", "If-Modified-Since: "+told.Format(http.TimeFormat)).is("200").holds("later")
}

func TestALinkedListingNamesNoAccountOfItsBucket(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/%3CID%3Eada", "x").is("200")
	upload := c.direct.do("POST /refs/k?uploads", "").is("200").all("UploadId")
	for _, line := range []string{"GET /refs", "GET /refs?list-type=2&fetch-owner=true", "GET /refs?uploads", "GET /refs/k?uploadId=" + upload} {
		direct := c.direct.do(line, "").is("200")
		if direct.all("ID") == "" {
			t.Fatalf("%s names nobody", line)
		}
		c.as("bob").do(line, "").is("200").holds(strings.ReplaceAll(direct.body, ">ada<", ">***<"))
	}
}

// The test's client signs as Go's SDK does, and so do an agent that lends its key, and a link.
func TestTextThatEndsInANoBreakSpaceIsStoredAsItWasSent(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	text := []string{"X-Amz-Meta-Title: \u3000a  b \u00a0", "Content-Disposition: attachment; filename=a\u00a0"}
	for _, key := range []string{"/bkt/k", "/refs/k"} {
		c.do("PUT "+key, "x", text...).is("200")
		c.do("HEAD "+key, "").has(text...)
	}
	c.do("PUT /bkt/k%C2%A0", "another key").is("200")
	forged := c.request("PUT /bkt/copy", "", "X-Amz-Copy-Source: /bkt/k")
	forged.Header.Set("X-Amz-Copy-Source", "/bkt/k\u00a0")
	response, err := c.http.Do(forged)
	must(t, err)
	read(t, "a copy of another key", response).is("403 SignatureDoesNotMatch")

	put, err := http.NewRequest(http.MethodPut, c.url+"/bkt/k?X-Amz-Expires=600", nil)
	must(t, err)
	put.Header.Set("X-Amz-Meta-Title", "a")
	key := aws.Credentials{AccessKeyID: "ada", SecretAccessKey: "ada-secret"}
	presigned, _, err := v4.NewSigner().PresignHTTP(t.Context(), key, put, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now())
	must(t, err)
	line := "PUT " + strings.TrimPrefix(presigned, c.url)
	c.bare(line, "x", "X-Amz-Meta-Title: a\u00a0").is("403 SignatureDoesNotMatch")
	c.bare(line, "x", "X-Amz-Meta-Title: a").is("200")
}

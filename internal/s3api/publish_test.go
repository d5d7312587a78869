package s3api_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

func TestPublishingToALinkAsksItNothingInVain(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var headsBeforePut, listingsOfParts atomic.Int64
	var put atomic.Bool
	c.meddle.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
		switch {
		case !strings.HasSuffix(r.URL.Path, "/to"):
		case r.Method == http.MethodPut:
			put.Store(true)
		case r.Method == http.MethodHead && !put.Load():
			headsBeforePut.Add(1)
		case r.Method == http.MethodGet && r.URL.Query().Has("uploadId"):
			listingsOfParts.Add(1)
		}
		return false
	}))
	for _, body := range []string{"new", "and replaced"} {
		c.do("PUT /bkt/from", body).is("200")
		c.do("PUT /refs/to", "", "X-Amz-Copy-Source: /bkt/from").says("ETag: " + etagOf(body))
		c.do("GET /refs/to", "").holds(body)
	}
	upload := "/refs/to?uploadId=" + c.direct.do("POST /refs/to?uploads", "").all("UploadId") // as another gateway would
	for number := range 3 {
		c.do(fmt.Sprint("PUT ", upload, "&partNumber=", number+1), "", "X-Amz-Copy-Source: /bkt/from").is("200")
	}
	if headsBeforePut.Load() != 0 || listingsOfParts.Load() != 1 {
		t.Errorf("%d HEADs before a new key's copy, and %d listings for three parts", headsBeforePut.Load(), listingsOfParts.Load())
	}
	c.do("DELETE "+upload, "").is("204")
	c.do("PUT "+upload+"&partNumber=1", "", "X-Amz-Copy-Source: /bkt/from").is("404 NoSuchUpload")
}

func TestABodyWithoutAChecksumGetsOneThatItsLinkedBucketTakes(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool { // as under a default retention
		unchecked := r.Method == http.MethodPut && r.Header.Get("X-Amz-Sdk-Checksum-Algorithm") == ""
		if unchecked {
			refuse(w, http.StatusBadRequest, "InvalidRequest")
		}
		return unchecked
	})
	c.do("PUT /bkt/empty", "").is("200")
	c.do("PUT /refs/_SUCCESS", "", "X-Amz-Copy-Source: bkt/empty").is("200")
	id := c.do("POST /refs/k?uploads", "", "X-Amz-Checksum-Algorithm: CRC32C", "X-Amz-Checksum-Type: FULL_OBJECT").all("UploadId")
	c.do("PUT /refs/k?partNumber=1&uploadId="+id, "part").is("200")
	c.do("POST /refs/k?uploadId="+id, onePart(etagOf("part"))).is("200")
}

func TestPublishingFromASlowBucketNeverLeavesItsPutSilent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		body := strings.Repeat("0123456789", 400_000)
		c.do("PUT /bkt/k", body).is("200")
		c.site.tier.Tier = slowToSend{c.site.tier.Tier, body}
		c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				r.Body = impatientBody{r.Body, t}
			}
			return false
		})
		c.do("PUT /refs/k", "", "X-Amz-Copy-Source: bkt/k").is("200").says("ETag: " + etagOf(body))
	})
}

type impatientBody struct {
	io.ReadCloser
	t *testing.T
}

func (b impatientBody) Read(p []byte) (int, error) {
	defer time.AfterFunc(20*time.Second, func() { b.t.Error("the PUT was silent for as long as S3 waits") }).Stop()
	return b.ReadCloser.Read(p)
}

// slowToSend has an object in memory, and a bucket that sends it at 100 kB a second.
type slowToSend struct {
	store.Tier
	body string
}

func (s slowToSend) Open(_ context.Context, _ []stripe.Blob, _, _ int64, intent store.Intent) (store.Stream, error) {
	if !intent.Stored {
		return wholeStream{bytes.NewReader([]byte(s.body))}, nil
	}
	return scripted{closed: make(chan struct{}), writeTo: func(w io.Writer) (int64, error) {
		for piece := range slices.Chunk([]byte(s.body), 100_000) {
			time.Sleep(time.Second)
			w.Write(piece)
		}
		return int64(len(s.body)), nil
	}}, nil
}

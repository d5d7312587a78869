package s3api_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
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
	upload := "/refs/to?uploadId=" + c.do("POST /refs/to?uploads", "").all("UploadId")
	for number := range 3 {
		c.do(fmt.Sprint("PUT ", upload, "&partNumber=", number+1), "", "X-Amz-Copy-Source: /bkt/from").is("200")
	}
	if headsBeforePut.Load() != 0 || listingsOfParts.Load() != 1 {
		t.Errorf("%d HEADs before a new key's copy, and %d listings for three parts", headsBeforePut.Load(), listingsOfParts.Load())
	}
	c.do("DELETE "+upload, "").is("204")
	c.do("PUT "+upload+"&partNumber=1", "", "X-Amz-Copy-Source: /bkt/from").is("404 NoSuchUpload")
}

package s3api_test

import (
	"net/http"
	"testing"
)

func TestMalformedTagsAreNotPassedOn(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(http.ResponseWriter, *http.Request) bool { return true })
	c.do("PUT /refs/k?tagging", "<Tagging><Tag><Key>a</Key><Value>b</Value></Tag></Tagging>").is("400 MalformedXML")
}

func TestACopyIntoALinkedBucketKeepsItsSourcesRedirect(t *testing.T) {
	t.Parallel()
	const header = "X-Amz-Website-Redirect-Location: "
	c := newLinkRig(t)
	for _, source := range []string{"/bkt/k", "/refs/k"} {
		c.do("PUT "+source, "", header+"/old").is("200")
		for given, kept := range map[string]string{"X-Amz-Metadata-Directive: COPY": "/old", "X-Amz-Metadata-Directive: REPLACE": "", header + "/new": "/new"} {
			c.do("PUT /refs/copy", "", "X-Amz-Copy-Source: "+source, given).is("200")
			c.direct.do("HEAD /refs/copy", "").has(header + kept)
		}
	}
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

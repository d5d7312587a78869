package s3api_test

import (
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

// A proxy could hold the end of a longer one past its signature.
func TestAShortListOfPartsIsSentWithoutItsPadding(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	upload, list := c.beginOnFiles(1)
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Server", "VERSITYGW")
		if r.ContentLength > 8192 {
			t.Errorf("the bucket was sent %d bytes", r.ContentLength)
		}
		return false
	})
	padding := strings.Repeat(" ", 9000)
	c.do("POST "+upload, strings.Replace(list, "<ETag>", "<ETag>"+padding, 1)).is("400 MalformedXML")
	padded := strings.Replace(list, "<Part>", "<Part><!--"+padding+"-->"+padding, 1)
	sum := md5.Sum([]byte(padded))
	c.do("POST "+upload, padded, "Content-MD5: "+base64.StdEncoding.EncodeToString(sum[:])).is("200")
	c.direct.do("GET /refs/k", "").holds("part")
}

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

func TestACompleteCanBeRepeatedWhereETagsAreChecksums(t *testing.T) {
	t.Parallel()
	list := fmt.Sprintf("<CompleteMultipartUpload>"+strings.Repeat("<Part><PartNumber>%d</PartNumber><ETag>CRC64NVME-AAAAAAAAAAA=</ETag><ChecksumCRC32>%s</ChecksumCRC32></Part>", 2)+
		"</CompleteMultipartUpload>", 1, crc32Of("1"), 2, crc32Of("22"))
	for key, repeatGets := range map[[2]string]string{
		{"122", "2"}: "200", {"other bytes", "2"}: "404 NoSuchUpload", {"122", ""}: "404 NoSuchUpload", // what the key holds, and in how many parts
	} {
		c := newLinkRig(t)
		var joined atomic.Bool
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("Server", "VERSITYGW")
			switch {
			case r.Method == http.MethodPost && !joined.Swap(true):
				io.WriteString(w, "<a><ETag>any</ETag><ChecksumType>FULL_OBJECT</ChecksumType></a>")
			case r.Method == http.MethodPost:
				io.WriteString(w, "<a><ETag>any</ETag></a>")
			case r.URL.Query().Has("uploadId") && !joined.Load():
				io.WriteString(w, "<a><Part/></a>")
			case r.Method == http.MethodHead && joined.Load():
				w.Header().Set("ETag", `"CRC32-`+crc32Of(key[0])+`"`)
				w.Header().Set("X-Amz-Mp-Parts-Count", key[1])
				w.Header().Set("Content-Length", cmp.Or(r.URL.Query().Get("partNumber"), "3"))
			default:
				refuse(w, http.StatusNotFound, "NoSuchKey")
			}
			return true
		})
		c.do("GET /refs/k", "").is("404 NoSuchKey")
		c.do("POST /refs/k?uploadId=1", list).is("200")
		c.do("POST /refs/k?uploadId=1", list).is(repeatGets)
	}
}

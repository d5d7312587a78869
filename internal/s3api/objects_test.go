package s3api_test

import (
	"fmt"
	"strings"
	"testing"

	"mayfly/internal/s3api/auth"
)

const longAgo, farAhead = "Sat, 29 Oct 1994 19:43:31 GMT", "Fri, 29 Oct 2100 19:43:31 GMT"

func TestAnObjectKeepsWhatItsWriterSaid(t *testing.T) {
	_, c := withBucket(t)
	said := []string{"Content-Type: text/x-vcf", "Cache-Control: no-cache", "Content-Disposition: inline",
		"Content-Language: en", "Expires: " + farAhead, "x-amz-meta-sample: NA12878 é"}
	c.do("PUT /bkt/k", "hello", append(said, "Content-Encoding: gzip, aws-chunked", "x-amz-tagging: a=1&b=", "x-amz-checksum-crc32: NhCmhg==")...).
		is("200").has("ETag: "+etagOf("hello"), "x-amz-checksum-crc32: NhCmhg==", "x-amz-object-size: 5")
	for _, method := range []string{"GET", "HEAD"} {
		c.do(method+" /bkt/k", "").is("200").has(said...).
			has("Content-Length: 5", "Content-Encoding: gzip", "x-amz-tagging-count: 2", "x-amz-checksum-crc32")
	}
	c.do("GET /bkt/k", "", "x-amz-checksum-mode: ENABLED").holds("hello").has("x-amz-checksum-crc32: NhCmhg==", "x-amz-checksum-type: FULL_OBJECT")
	c.do("GET /bkt/k", "", "x-amz-checksum-mode: ENABLED", "Range: bytes=1-2").has("x-amz-checksum-crc32")
	c.do("GET /bkt/k?response-content-type=a/b&response-cache-control=c", "").has("Content-Type: a/b", "Cache-Control: c")
	c.do("GET /bkt/k?attributes", "", "x-amz-object-attributes: ETag, ObjectSize,Checksum").
		says("ObjectSize: 5", "ChecksumCRC32: NhCmhg==", "ETag: "+strings.Trim(etagOf("hello"), `"`), "StorageClass")
	c.do("GET /bkt/k?versionId=null", "").holds("hello")
	c.do("GET /bkt/k?versionId=7", "").is("400 InvalidArgument")

	c.do("PUT /bkt/k", "").is("200")
	c.do("GET /bkt/k", "").holds("").has("Content-Type: binary/octet-stream", "x-amz-meta-sample", "x-amz-tagging-count")
	c.do("DELETE /bkt/k", "").is("204")
	c.do("DELETE /bkt/k", "").is("204")
	c.do("GET /bkt/k", "").is("404 NoSuchKey")
	c.do("HEAD /bkt/k", "").is("404").has("x-amz-delete-marker: false")
	c.do("PUT /bkt/k", "", "x-amz-website-redirect-location: ftp://a").is("400 InvalidRedirectLocation")
	c.do("PUT /bkt/k", "", "x-amz-tagging: =1").is("400 InvalidArgument")
	c.do("GET /absent/k", "").is("404 NoSuchBucket")
}

func TestHostileKeysAreOnlyKeys(t *testing.T) {
	_, c := withBucket(t)
	keys := []string{"../x", "../../bkt/x", "x", "./x", "/x", "a//b", "a/", ".", "a b+c%20d?e#f&g;h", "nul\x00nul", "<&>", strings.Repeat("é", 512)}
	for _, key := range keys {
		c.do("PUT /bkt/"+auth.Escape(key, "/"), key).is("200")
	}
	for _, key := range keys {
		c.do("GET /bkt/"+auth.Escape(key, "/"), "").holds(key)
		c.do("PUT /bkt/copy", "", "x-amz-copy-source: bkt/"+auth.Escape(key, "/")).says("ETag: " + etagOf(key))
	}
	c.do("GET /bkt?list-type=2", "").says(fmt.Sprint("KeyCount: ", len(keys)+1))
	c.do("PUT /bkt/"+strings.Repeat("k", 1025), "").is("400 KeyTooLongError")
	c.do("PUT /bkt/%FF", "").is("400 InvalidURI")
	c.do("GET /../bkt/x", "").is("404 NoSuchBucket")
}

func TestRanges(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/k", "0123456789")
	c.do("PUT /bkt/empty", "")
	for asked, want := range map[string]string{"2-4": "2-4 234", "7-": "7-9 789", "-2": "8-9 89", "8-99999999999999999999": "8-9 89", "-99": "0-9 0123456789"} {
		bounds, body, _ := strings.Cut(want, " ")
		c.do("GET /bkt/k", "", "Range: bytes="+asked).is("206").holds(body).has("Content-Range: bytes " + bounds + "/10")
	}
	for _, ignored := range []string{"bytes=4-2", "bytes=0-1,3-4", "bytes=-", "lines=1-2", "bytes=a-b"} {
		c.do("GET /bkt/k", "", "Range: "+ignored).is("200").holds("0123456789")
	}
	c.do("GET /bkt/k", "", "Range: bytes=10-").is("416 InvalidRange").has("Content-Range: bytes */10")
	c.do("GET /bkt/k", "", "Range: bytes=-0").is("416 InvalidRange")
	c.do("GET /bkt/empty", "", "Range: bytes=0-5").is("416 InvalidRange")
	c.do("HEAD /bkt/k", "", "Range: bytes=2-4").is("206").has("Content-Length: 3")
	c.do("GET /bkt/k", "", "Range: bytes=2-4", `If-Range: "other"`).is("200")
	c.do("GET /bkt/k?partNumber=1", "").is("206").holds("0123456789")
	c.do("GET /bkt/k?partNumber=2", "").is("400 InvalidPart")
	c.do("GET /bkt/k?partNumber=1", "", "Range: bytes=2-4").is("400 InvalidRequest")
}

func TestConditions(t *testing.T) {
	_, c := withBucket(t)
	const failed = "412 PreconditionFailed"
	one := etagOf("one")
	c.do("PUT /bkt/k", "one", "If-Match: *").is("404 NoSuchKey")
	c.do("PUT /bkt/k", "one", "If-None-Match: *").is("200")
	modified := c.do("HEAD /bkt/k", "").header.Get("Last-Modified")

	c.do("GET /bkt/k", "", "If-Match: "+one, "If-Unmodified-Since: "+longAgo).is("200")
	c.do("GET /bkt/k", "", `If-Match: "x"`).is(failed)
	c.do("GET /bkt/k", "", "If-Unmodified-Since: "+longAgo).is(failed)
	c.do("GET /bkt/k", "", "If-Unmodified-Since: "+modified).is("200")
	c.do("GET /bkt/k", "", `If-None-Match: "x", `+one).is("304").has("ETag: " + one)
	c.do("GET /bkt/k", "", "If-Modified-Since: "+modified).is("304")
	c.do("GET /bkt/k", "", "If-Modified-Since: "+longAgo).is("200")

	c.do("PUT /bkt/k", "two", "If-None-Match: *").is(failed)
	c.do("PUT /bkt/k", "two", `If-Match: "x"`).is(failed)
	c.do("PUT /bkt/j", "", "x-amz-copy-source: bkt/k", "x-amz-copy-source-if-none-match: "+one).is(failed)
	c.do("PUT /bkt/j", "", "x-amz-copy-source: bkt/k", "x-amz-copy-source-if-match: "+one).is("200")
	c.do("PUT /bkt/j", "", "x-amz-copy-source: bkt/k", "If-None-Match: *").is(failed)
	c.do("DELETE /bkt/k", "", `If-Match: "x"`).is(failed)
	c.do("DELETE /bkt/k", "", "x-amz-if-match-size: 4").is(failed)
	c.do("DELETE /bkt/k", "", "x-amz-if-match-last-modified-time: soon").is("400 InvalidArgument")
	c.do("GET /bkt/k", "").holds("one")
	c.do("PUT /bkt/k", "two", "If-Match: "+one).is("200")
	c.do("DELETE /bkt/k", "", "If-Match: "+etagOf("two")).is("204")
}

func TestCopyMovesNoBytes(t *testing.T) {
	s, c := withBucket(t)
	data := strings.Repeat("ACGT", 10_000)
	c.do("PUT /bkt/k", data, "x-amz-meta-a: 1", "x-amz-tagging: t=1", "Content-Type: a/b")
	c.do("PUT /other", "")
	before := s.tier.writes.Load()
	c.do("PUT /other/kept", "", "x-amz-copy-source: /bkt/k?versionId=null", "x-amz-meta-a: 2").is("200").says("ETag: " + etagOf(data))
	c.do("PUT /bkt/k", "", "x-amz-copy-source: bkt/k").is("400 InvalidRequest")
	c.do("PUT /bkt/k", "", "x-amz-copy-source: bkt/k", "x-amz-metadata-directive: REPLACE", "x-amz-meta-b: 2", "x-amz-tagging-directive: REPLACE").is("200")
	if moved := s.tier.writes.Load() - before; moved != 0 {
		t.Errorf("copies wrote %d blobs", moved)
	}
	c.do("GET /bkt/k", "").holds(data).has("x-amz-meta-a", "x-amz-meta-b: 2", "x-amz-tagging-count")
	c.do("DELETE /bkt/k", "")
	c.do("GET /other/kept", "").holds(data).has("x-amz-meta-a: 1", "Content-Type: a/b", "x-amz-tagging-count: 1")

	c.do("PUT /bkt/summed", "", "x-amz-copy-source: other/kept", "x-amz-checksum-algorithm: SHA1").says("ChecksumSHA1: " + checksum("SHA1", data))
	c.do("GET /bkt/summed", "").holds(data).has("x-amz-meta-a: 1")
	c.do("PUT /bkt/j", "", "x-amz-copy-source: bkt/k").is("404 NoSuchKey")
	c.do("PUT /bkt/j", "", "x-amz-copy-source: absent/k").is("404 NoSuchBucket")
	c.do("PUT /bkt/j", "", "x-amz-copy-source: bkt").is("400 InvalidArgument")
}

func TestDeleteObjects(t *testing.T) {
	_, c := withBucket(t)
	for _, key := range []string{"a", "b", "c", "d"} {
		c.do("PUT /bkt/"+key, key)
	}
	c.do("POST /bkt?delete", `<Delete><Object><Key>a</Key><VersionId>null</VersionId></Object><Object><Key>c</Key><VersionId>7</VersionId></Object>
		<Object><Key>b</Key><ETag>x</ETag></Object><Object><Key>absent</Key></Object></Delete>`).
		is("200").says("Key: a absent c b", "Code: InvalidArgument PreconditionFailed")
	c.do("POST /bkt?delete", `<Delete><Quiet>true</Quiet><Object><Key>d</Key></Object></Delete>`).is("200").says("Key")
	c.do("POST /bkt?delete", "<Delete>"+strings.Repeat("<Object><Key>b</Key></Object>", 1001)+"</Delete>").is("400 MalformedXML")
	c.do("POST /bkt?delete", `<Delete><Object><Key>b</Key></Object></Delete>`, "Content-MD5: "+checksum("MD5", "")).is("400 BadDigest")
	c.do("GET /bkt", "").says("Key: b c")
}

func TestTags(t *testing.T) {
	_, c := withBucket(t)
	tags := func(keys ...string) string {
		return "<Tagging><TagSet><Tag><Key>" + strings.Join(keys, "</Key><Value>v</Value></Tag><Tag><Key>") + "</Key><Value>v</Value></Tag></TagSet></Tagging>"
	}
	c.do("PUT /bkt/k?tagging", tags("a")).is("404 NoSuchKey")
	c.do("PUT /bkt/k", "data", "x-amz-tagging: a=1&a=2").is("400 InvalidArgument")
	c.do("PUT /bkt/k", "data", "x-amz-tagging: stage=raw%20reads")
	c.do("GET /bkt/k?tagging", "").says("Key: stage", "Value: raw reads")
	c.do("PUT /bkt/k?tagging", tags("b", "a")).is("200")
	for _, bad := range [][]string{{"a", "a"}, {strings.Repeat("k", 129)}, {"a*"}, strings.Split("abcdefghijk", "")} {
		c.do("PUT /bkt/k?tagging", tags(bad...)).is("400 InvalidTag")
	}
	c.do("GET /bkt/k?tagging", "").says("Key: a b")
	c.do("DELETE /bkt/k?tagging", "").is("204")
	c.do("GET /bkt/k", "").holds("data").has("x-amz-tagging-count")

	c.do("PUT /bkt?tagging", tags("team")).is("204")
	c.do("GET /bkt?tagging", "").says("Key: team")
	c.do("DELETE /bkt?tagging", "").is("204")
	c.do("GET /bkt?tagging", "").is("404 NoSuchTagSet")
}

func TestWhatIsUnsupportedChangesNothing(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/k", "kept")
	for _, line := range []string{"PUT /bkt/k?retention", "PUT /bkt/k?legal-hold", "POST /bkt/k?restore", "POST /bkt/k?select", "GET /bkt/k?torrent",
		"PUT /bkt?versioning", "PUT /bkt?policy", "PUT /bkt?website", "DELETE /bkt?policy", "DELETE /bkt?encryption", "PUT /bkt?replication", "POST /bkt"} {
		c.do(line, "<X/>").is("501 NotImplemented")
	}
	for _, header := range []string{"x-amz-server-side-encryption: AES256", "x-amz-server-side-encryption-customer-key: k",
		"x-amz-object-lock-mode: GOVERNANCE", "x-amz-storage-class: GLACIER", "x-amz-write-offset-bytes: 4"} {
		c.do("PUT /bkt/k", "lost", header).is("501 NotImplemented")
	}
	c.do("PUT /bkt/k?partNumber=1", "lost").is("400 InvalidArgument")
	c.do("PUT /bkt/k?acl&tagging", "lost").is("400 InvalidArgument")
	c.do("PATCH /bkt/k", "lost").is("405 MethodNotAllowed")
	c.do("GET /bkt/k", "").holds("kept")
}

func TestAPlusInACopysSourceIsASpace(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/lane%201", "space").is("200")
	c.do("PUT /bkt/lane%2B1", "plus").is("200")
	for source, want := range map[string]string{"lane+1": "space", "lane%201": "space", "lane%2B1": "plus"} {
		c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: bkt/"+source).is("200")
		c.do("GET /bkt/copy", "").holds(want)
	}
}

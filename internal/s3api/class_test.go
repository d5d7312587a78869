package s3api_test

import (
	"strings"
	"testing"
)

const classHeader = "x-amz-storage-class: "

// expectClass is given a bucket in which only this key starts with its name.
func expectClass(c client, key, class string) {
	c.t.Helper()
	header := classHeader
	if class != "STANDARD" {
		header += class
	}
	c.do("HEAD /bkt/"+key, "").is("200").has(header)
	c.do("GET /bkt/"+key, "", "Range: bytes=0-0").is("206").has(header)
	c.do("GET /bkt/"+key+"?attributes", "", "x-amz-object-attributes: StorageClass").says("StorageClass: " + class)
	for _, listing := range []string{"?prefix=", "?list-type=2&prefix=", "?versions&prefix="} {
		c.do("GET /bkt"+listing+key, "").says("StorageClass: " + class)
	}
}

func TestAStorageClassThatCanBeReadAtOnceIsToldBack(t *testing.T) {
	_, c := withBucket(t)
	for _, class := range []string{"STANDARD", "REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR"} {
		for _, size := range []int{1, 2000, 10_000} { // a listing cuts the second one's record short
			c.do("PUT /bkt/k", strings.Repeat("x", size), classHeader+class).is("200")
			expectClass(c, "k", class)
		}
	}
	c.do("PUT /bkt/k", "lost", classHeader+"DEEP_ARCHIVE").is("501 NotImplemented")
	c.do("PUT /bkt/k", "lost", classHeader+"standard_ia").is("400 InvalidStorageClass")
	c.do("PUT /bkt/k?tagging", "<Tagging><TagSet></TagSet></Tagging>").is("200")
	c.do("PUT /bkt/moved?renameObject", "", "x-amz-rename-source: k").is("200")
	expectClass(c, "moved", "GLACIER_IR")
}

func TestACopyHasTheStorageClassThatItAsksFor(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/a", "bytes", classHeader+"STANDARD_IA", "x-amz-meta-run: 7").is("200").has(classHeader + "STANDARD_IA")
	const source = "x-amz-copy-source: bkt/a"
	c.do("PUT /bkt/plain", "", source).is("200")
	expectClass(c, "plain", "STANDARD")
	c.do("PUT /bkt/rewritten", "", source, classHeader+"ONEZONE_IA", "x-amz-checksum-algorithm: SHA256").is("200")
	expectClass(c, "rewritten", "ONEZONE_IA")
	c.do("PUT /bkt/a", "", source, classHeader+"GLACIER_IR").is("200")
	expectClass(c, "a", "GLACIER_IR")
	c.do("GET /bkt/a", "").holds("bytes").has("x-amz-meta-run: 7")
}

func TestAnUploadInPartsHasTheStorageClassOfItsStart(t *testing.T) {
	_, c := withBucket(t)
	id := c.do("POST /bkt/k?uploads", "", classHeader+"INTELLIGENT_TIERING").is("200").all("UploadId")
	c.do("PUT /bkt/k?partNumber=1&uploadId="+id, "part").is("200")
	c.do("GET /bkt?uploads", "").says("StorageClass: INTELLIGENT_TIERING")
	c.do("GET /bkt/k?uploadId="+id, "").says("StorageClass: INTELLIGENT_TIERING")
	c.do("POST /bkt/k?uploadId="+id, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etagOf("part")+"</ETag></Part></CompleteMultipartUpload>").is("200")
	expectClass(c, "k", "INTELLIGENT_TIERING")
}

func TestALinkTellsItsBucketsStorageClass(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/k", "bytes", classHeader+"STANDARD_IA").is("200")
	c.do("GET /refs/k", "").holds("bytes").has(classHeader + "STANDARD_IA")
	c.do("GET /refs?list-type=2", "").says("StorageClass: STANDARD_IA")
	c.do("PUT /bkt/copy", "", "x-amz-copy-source: refs/k").is("200")
	expectClass(c.client, "copy", "STANDARD")
}

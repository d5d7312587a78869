package s3api_test

import (
	"strings"
	"testing"
	"time"
)

func TestWhatIsNotUnderstoodChangesNothing(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /empty", "").is("200")
	c.do("PUT /bkt/k", "original").is("200")
	c.do("PUT /bkt/source", "0123456789").is("200")
	upload := "/bkt/k?uploadId=" + c.do("POST /bkt/k?uploads", "").is("200").all("UploadId")
	part := c.do("PUT "+upload+"&partNumber=1", "part").is("200").header.Get("ETag")
	complete := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + part + "</ETag></Part></CompleteMultipartUpload>"
	const unknown, invalid, source = "501 NotImplemented", "400 InvalidArgument", "x-amz-copy-source: bkt/source\n"

	for _, r := range []struct{ line, headers, body, want string }{
		{"PUT /bkt/k?append&position=8", "", "NEW", unknown},
		{"PUT /bkt/k?offset=8", "", "NEW", unknown},
		{"PUT /bkt/k?Tagging", "", "NEW", unknown},
		{"PUT /bkt/k?uploadid=1", "", "NEW", unknown},
		{"PUT /bkt/k?x-amz-write-offset-bytes=8", "", "NEW", unknown},
		{"PUT /bkt/k?x-amz-copy-source=bkt/source", "", "", unknown},
		{"PUT /bkt/k?x-oss-process=resize", "", "NEW", unknown},
		{"PUT /bkt/k", "Content-Range: bytes 8-10/11", "NEW", unknown},
		{"PUT /bkt/k", "Range: bytes=-1-", "NEW", unknown},
		{"PUT /bkt/k", "If-Unmodified-Since: " + longAgo, "NEW", unknown},
		{"PUT /bkt/k", "If-Modified-Since: " + longAgo, "NEW", unknown},
		{"PUT /bkt/k", "If-Match: ", "NEW", invalid},
		{"PUT /bkt/k", "x-amz-if-match-size: 1", "NEW", unknown},
		{"PUT /bkt/k", "x-amz-next-years-feature: on", "NEW", unknown},
		{"PUT /bkt/k", "x-amz-next-years-feature: ", "NEW", unknown},
		{"PUT /bkt/k", "x-amz-if-next-years-condition: false", "NEW", unknown},
		{"PUT /bkt/k", "x-amz-object-lock-event-hold: ON", "NEW", unknown},
		{"PUT /bkt/k", "x-amz-server-side-encryption-customer-key: ", "NEW", unknown},
		{"PUT /bkt/k", "x-amz-server-side-encryption-context: e30=", "NEW", unknown},
		{"DELETE " + upload, "x-amz-if-match-initiated-time: " + longAgo, "", unknown},
		{"PUT /new", "x-amz-bucket-namespace: account-regional", "", unknown},
		{"PUT /new?metadataAnnotationTable", "", "", unknown},
		{"PUT /bkt/k", "x-amz-rename-source: bkt/source", "", unknown},
		{"PUT /bkt/k", "x-amz-copy-source-range: bytes=0-1", "", unknown},
		{"PUT /bkt/k", "x-goog-if-generation-match: 0", "NEW", unknown},
		{"PUT /bkt/k", "x-amz-decoded-content-length: 3", "3\r\nNEW\r\n0\r\n\r\n", invalid},
		{"PUT /bkt/k", source + "x-amz-copy-source-range: bytes=0-1", "", unknown},
		{"PUT /bkt/k", source + "x-amz-copy-source-if-unmodified-since: yesterday", "", invalid},
		{"PUT /bkt/k", source + "If-Unmodified-Since: " + longAgo, "", unknown},
		{"PUT /bkt/k", source, "NEW", "400 InvalidRequest"},
		{"PUT /bkt/k?tagging", `If-Match: "other"`, "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>", unknown},
		{"PUT " + upload + "&partNumber=1", "If-None-Match: *", "NEW", unknown},
		{"PUT " + upload + "&partNumber=1&partNumber=2", "", "NEW", invalid},
		{"POST " + upload, "If-Unmodified-Since: " + longAgo, complete, unknown},
		{"POST /bkt/k?uploads", "If-None-Match: *", "", unknown},
		{"DELETE " + upload + "&partNumber=1", "", "", unknown},
		{"DELETE /bkt/k?partNumber=1", "", "", unknown},
		{"DELETE /bkt/k?dryRun=true", "", "", unknown},
		{"DELETE /bkt/k", "Range: bytes=0-1", "", unknown},
		{"DELETE /bkt/k", "If-Modified-Since: " + longAgo, "", unknown},
		{"POST /bkt?delete", `If-Match: "other"`, "<Delete><Object><Key>k</Key></Object></Delete>", unknown},
		{"POST /bkt?delete", "", "<Delete><DryRun>true</DryRun><Object><Key>k</Key></Object></Delete>", unknown},
		{"DELETE /empty?quota", "", "", unknown},
		{"DELETE /empty?prefix=tmp/", "", "", unknown},
		{"DELETE /empty?versionId=null", "", "", unknown},
		{"PUT /new?quota", "", "", unknown},
		{"PUT /new", "", "<CreateBucketConfiguration><Bucket><Type>Directory</Type></Bucket></CreateBucketConfiguration>", unknown},
		{"GET /bkt?quota", "", "", unknown},
		{"GET /bkt?suffix=.tmp", "", "", unknown},
		{"GET /bkt?start-after=k", "", "", invalid},
		{"GET /bkt?list-type=3", "", "", invalid},
		{"GET /bkt/k?symlink", "", "", unknown},
		{"GET /bkt/k?tagging", `If-Match: "other"`, "", unknown},
	} {
		answer := c.do(r.line, r.body, strings.FieldsFunc(r.headers, func(c rune) bool { return c == '\n' })...)
		answer.asked += " " + r.headers
		answer.is(r.want)
	}
	c.do("POST /bkt?delete", "<Delete><Object><Key>k</Key><IfOlderThan>1</IfOlderThan></Object></Delete>").is("200").says("Code: NotImplemented")

	c.do("GET /bkt/k", "").is("200").holds("original").has("x-amz-tagging-count: ")
	c.do("GET "+upload, "").is("200").says("ETag: " + part)
	c.do("GET /", "").says("Name: bkt empty")
}

func TestEveryLineOfAHeaderCounts(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/k", "original").is("200")
	for header, want := range map[[3]string]string{
		{"If-None-Match", `"other"`, "*"}:   "412 PreconditionFailed",
		{"X-Amz-Copy-Source", "bkt/a", "b"}: "400 InvalidArgument", // signed just as "bkt/a,b" is
	} {
		r := c.request("PUT /bkt/k", "")
		r.Header[header[0]] = header[1:]
		c.sign(r)
		response, err := c.http.Do(r)
		must(t, err)
		read(t, header[0], response).is(want)
	}
}

func TestWhatClientsAddForThemselvesIsIgnored(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/k?x-id=PutObject&x-job=7&x-amz-user-agent=js", "bytes", "x-amz-user-agent: aws-sdk-js", "amz-sdk-request: attempt=1",
		"x-amz-api-version: 2006-03-01", "x-amz-request-payer: requester", "X-Amzn-Trace-Id: 1", "X-Forwarded-For: 10.0.0.1").is("200")
	c.do("GET /bkt/k?x-id=GetObject&nocache=123", "", "x-amz-te: append-md5").is("200").holds("bytes")
	c.do("GET /bkt?list-type=2&marker=", "", "If-None-Match: *", "x-amz-optional-object-attributes: RestoreStatus").is("200").says("Key: k")
	c.do("DELETE /bkt/k?versionId=null", "", "x-amz-bypass-governance-retention: true").is("204")
}

func TestAHeaderThatAsksForNothingIsIgnored(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /new", "", "x-amz-bucket-namespace: global", "x-amz-bucket-object-lock-enabled: false").is("200")
	for _, header := range []string{
		"x-amz-acl: ", "x-amz-storage-class: ", "x-amz-grant-read: ", "x-amz-object-lock-legal-hold: OFF",
		"x-amz-server-side-encryption-bucket-key-enabled: true", "x-amz-next-years-feature: false", "x-amz-next-years-directive: EXCLUDE",
	} {
		c.do("PUT /bkt/k", header, header).is("200")
		c.do("PUT /bkt/copy", "", "x-amz-copy-source: bkt/k", header).is("200")
		c.do("GET /bkt/copy", "").is("200").holds(header)
	}
	c.do("DELETE /bkt/k", "", "x-amz-mfa: device 123456").is("204")
}

// The AWS CLI 2.36 sends this with every CopyObject. No object here has annotations, so both values ask for the same.
func TestACopyMaySayWhatBecomesOfAnnotations(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/k", "bytes").is("200")
	for _, directive := range []string{"EXCLUDE", "COPY"} {
		c.do("PUT /bkt/"+directive, "", "x-amz-copy-source: bkt/k", "x-amz-object-annotation-directive: "+directive).is("200")
		c.do("GET /bkt/"+directive, "").is("200").holds("bytes")
	}
}

func TestARangeOfAnEmptyObjectIsToldItsSize(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/k", "").is("200")
	c.do("GET /bkt/k", "", "Range: bytes=0-8388607").is("416 InvalidRange").has("Content-Range: bytes */0").
		says("ActualObjectSize: 0", "RangeRequested: bytes=0-8388607")
}

func TestADateThatTwoVersionsHadValidatesNeither(t *testing.T) {
	_, c := withBucket(t)
	for _, between := range []string{"HEAD /bkt/k", "DELETE /bkt/k"} {
		for shared, deadline := false, time.Now().Add(time.Minute); !shared; {
			if time.Now().After(deadline) {
				t.Fatal("no two writes fell in one second")
			}
			c.do("PUT /bkt/k", "old").is("200")
			date := c.do("HEAD /bkt/k", "").header.Get("Last-Modified")
			c.do(between, "")
			c.do("PUT /bkt/k", "new").is("200")
			shared = c.do("GET /bkt/k", "", "If-Modified-Since: "+date).is("200").holds("new").header.Get("Last-Modified") == date
			c.do("GET /bkt/k", "", "If-Range: "+date, "Range: bytes=1-").is("200").holds("new")
			c.do("PUT /bkt/copy", "", "x-amz-copy-source: bkt/k", "x-amz-copy-source-if-modified-since: "+date).is("200")
		}
	}
}

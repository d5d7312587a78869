package s3api_test

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func checksum(algorithm payload.Algorithm, data string) string {
	h := algorithm.New()
	h.Write([]byte(data))
	return base64.StdEncoding.EncodeToString(h.Sum(nil))
}

// begin starts an upload of bkt/k, and returns the target of its requests.
func (c client) begin(headers ...string) string {
	c.t.Helper()
	return "/bkt/k?uploadId=" + c.do("POST /bkt/k?uploads", "", headers...).is("200").all("UploadId")
}

// chosen names parts, as numbers and contents in turn, with unquoted ETags as htslib does.
func chosen(parts ...any) string {
	var list string
	for i := 0; i < len(parts); i += 2 {
		list += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", parts[i], strings.Trim(etagOf(parts[i+1].(string)), `"`))
	}
	return "<CompleteMultipartUpload>" + list + "</CompleteMultipartUpload>"
}

func TestMultipartUpload(t *testing.T) {
	_, c := withBucket(t)
	big, tail := strings.Repeat("a", object.MinPartSize+1), "cdef"
	c.do("PUT /bkt/source", "abcdefgh")
	upload := c.begin("x-amz-meta-a: 1")
	c.do("PUT "+upload+"&partNumber=1", "sent again below").is("200")
	c.do("PUT "+upload+"&partNumber=1", big).has("ETag: " + etagOf(big))
	c.do("PUT "+upload+"&partNumber=2", "left out").is("200")
	c.do("PUT "+upload+"&partNumber=10000", "", "x-amz-copy-source: bkt/source", "x-amz-copy-source-range: bytes=2-5").says("ETag: " + etagOf(tail))
	c.do("PUT "+upload+"&partNumber=3", "", "x-amz-copy-source: bkt/source", "x-amz-copy-source-range: bytes=2-").is("400 InvalidArgument")
	c.do("PUT "+upload+"&partNumber=3", "", "x-amz-copy-source: bkt/source", "x-amz-copy-source-range: bytes=2-8").is("400 InvalidRange")
	c.do("PUT "+upload+"&partNumber=10001", "").is("400 InvalidArgument")
	c.do("GET "+upload+"&max-parts=1&part-number-marker=1", "").says("PartNumber: 2", "Size: 8", "IsTruncated: true", "NextPartNumberMarker: 2")
	c.do("GET /bkt?uploads", "").says("Key: k")
	c.do("GET /bkt/k", "").is("404 NoSuchKey")

	c.do("POST "+upload, chosen()).is("400 MalformedXML")
	c.do("POST "+upload, chosen(1, "other")).is("400 InvalidPart")
	c.do("POST "+upload, chosen(10000, tail, 1, big)).is("400 InvalidPartOrder")
	c.do("POST "+upload, chosen(2, "left out", 10000, tail)).is("400 EntityTooSmall")
	c.do("POST "+upload, chosen(1, big), "x-amz-mp-object-size: 7").is("400 InvalidRequest")
	c.do("POST "+upload, chosen(1, big), "If-Match: *").is("404 NoSuchKey")
	first, second := md5.Sum([]byte(big)), md5.Sum([]byte(tail))
	etag := fmt.Sprintf(`ETag: "%x-2"`, md5.Sum(append(first[:], second[:]...)))
	for range 2 {
		c.do("POST "+upload, chosen(1, big, 10000, tail), "If-None-Match: *").is("200").says(etag)
	}

	c.do("GET /bkt/k", "").holds(big+tail).has(etag, "x-amz-meta-a: 1")
	c.do("GET /bkt/k?partNumber=2", "").is("206").holds(tail).has("x-amz-mp-parts-count: 2")
	c.do("GET /bkt/k?attributes", "", "x-amz-object-attributes: ObjectParts", "x-amz-max-parts: 1").says("PartsCount: 2", "PartNumber: 1", "IsTruncated: true")
	c.do("GET /bkt?uploads", "").says("Key")
	c.do("PUT "+upload+"&partNumber=1", "late").is("404 NoSuchUpload")
}

// bottomless takes any blob without reading it.
type bottomless struct {
	store.Tier
	bucket *backingtest.Fake
}

func (b bottomless) Write(_ context.Context, blob stripe.Blob, _ store.Writer, _ io.Reader) error {
	storetest.StoreZeros(b.bucket, blob)
	return nil
}

func TestAnUploadOfTenThousandParts(t *testing.T) {
	completeTenThousand(t, "SHA256").has("x-amz-checksum-sha256: " + checksum("SHA256", "9999"))
	completeTenThousand(t, "SHA512").has("x-amz-checksum-sha512") // the parts' own do not fit
}

// completeTenThousand returns a HEAD of the last part. The parts differ in size,
// which makes the largest record. They go in below the front end, which would
// have to hash 52 GB.
func completeTenThousand(t *testing.T, algorithm payload.Algorithm) answer {
	s, c := withBucket(t)
	s.tier.Tier = bottomless{s.tier.Tier, s.bucket}
	upload := c.begin("x-amz-checksum-algorithm: " + string(algorithm))
	_, id, _ := strings.Cut(upload, "=")
	b, err := s.store.Bucket(t.Context(), "bkt")
	must(t, err)
	var senders errgroup.Group
	senders.SetLimit(100)
	listed, etags, size := make([]string, object.MaxParts), md5.New(), 0
	for i := range listed {
		etag, sum := md5.Sum(fmt.Append(nil, i)), checksum(algorithm, fmt.Sprint(i))
		digest := object.Digest{ETag: fmt.Sprintf("%x", etag), Checksum: object.Checksum{Algorithm: string(algorithm), Value: sum}}
		listed[i] = fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>&quot;%x&quot;</ETag><Checksum%s>%s</Checksum%[3]s></Part>", i+1, etag, algorithm, sum)
		etags.Write(etag[:])
		size += object.MinPartSize + i
		senders.Go(func() error {
			body := store.Body{Size: int64(object.MinPartSize + i), Finish: func() (object.Digest, error) { return digest, nil }}
			_, err := storetest.GatewayOf(s.store).PutPart(t.Context(), b.BucketRef, "k", id, i+1, body)
			return err
		})
	}
	must(t, senders.Wait())

	c.do("GET "+upload+"&part-number-marker=9000", "").says("NextPartNumberMarker: 10000", "IsTruncated: false")
	c.do("POST "+upload, "<CompleteMultipartUpload>"+strings.Join(listed, "")+"</CompleteMultipartUpload>").
		is("200").says(fmt.Sprintf(`ETag: "%x-10000"`, etags.Sum(nil)))
	c.do("PUT /bkt/copy", "", "x-amz-copy-source: bkt/k").is("200")
	return c.do("HEAD /bkt/copy?partNumber=10000", "", "x-amz-checksum-mode: ENABLED").has("x-amz-mp-parts-count: 10000",
		fmt.Sprintf("Content-Range: bytes %d-%d/%d", size-object.MinPartSize-9999, size-1, size))
}

func TestAbort(t *testing.T) {
	_, c := withBucket(t)
	first, second := c.begin(), c.begin()
	page := c.do("GET /bkt?uploads&max-uploads=1", "").says("Key: k", "IsTruncated: true")
	c.do("GET /bkt?uploads&key-marker=k&upload-id-marker="+page.all("NextUploadIdMarker"), "").says("Key: k", "IsTruncated: false")
	c.do("PUT "+first+"&partNumber=1", "x")
	c.do("DELETE "+first, "").is("204")
	c.do("POST "+first, chosen(1, "x")).is("404 NoSuchUpload")
	c.do("DELETE /bkt/k?uploadId=nonsense", "").is("404 NoSuchUpload")
	c.do("GET "+strings.Replace(second, "/k", "/other", 1), "").is("404 NoSuchUpload")
	c.do("GET "+second, "").is("200")
}

func TestChecksumsOfUploads(t *testing.T) {
	_, c := withBucket(t)
	big, tail := strings.Repeat("a", object.MinPartSize), "tail"
	raw := func(data string) string {
		sum, _ := base64.StdEncoding.DecodeString(checksum("SHA256", data))
		return string(sum)
	}
	for _, k := range []struct {
		algorithm  payload.Algorithm
		kind, want string
	}{
		{"SHA256", "COMPOSITE", checksum("SHA256", raw(big)+raw(tail)) + "-2"},
		{"CRC32C", "FULL_OBJECT", checksum("CRC32C", big+tail)},
	} {
		header := k.algorithm.Header() + ": "
		upload := c.begin("x-amz-checksum-algorithm: "+string(k.algorithm), "x-amz-checksum-type: "+k.kind)
		c.do("PUT "+upload+"&partNumber=1", big, header+checksum(k.algorithm, big)).is("200")
		c.do("PUT "+upload+"&partNumber=2", tail, "x-amz-checksum-sha1: "+checksum("SHA1", tail)).is("400 InvalidRequest")
		c.do("PUT "+upload+"&partNumber=2", tail).has(header + checksum(k.algorithm, tail))
		c.do("POST "+upload, chosen(1, big, 2, tail), header+checksum(k.algorithm, "other")).is("400 BadDigest")
		c.do("POST "+upload, chosen(1, big, 2, tail), header+k.want).says("Checksum"+string(k.algorithm)+": "+k.want, "ChecksumType: "+k.kind)
		c.do("HEAD /bkt/k", "", "x-amz-checksum-mode: ENABLED").has(header + k.want)
		c.do("GET /bkt/k?partNumber=2", "", "x-amz-checksum-mode: ENABLED").has(header + checksum(k.algorithm, tail))
	}
	c.do("POST /bkt/k?uploads", "", "x-amz-checksum-algorithm: SHA1", "x-amz-checksum-type: FULL_OBJECT").is("400 InvalidRequest")
}

func TestAMadeUpUploadIDNeverReachesTheLog(t *testing.T) {
	s, c := withBucket(t)
	entries := func() uint64 {
		head, err := catalog.New(s.kv).Head(t.Context())
		must(t, err)
		return head.Number
	}
	before, target := entries(), " /bkt/k?uploadId="+strings.Repeat("Z", 30_000)
	c.do("DELETE"+target, "").is("404 NoSuchUpload")
	c.do("GET"+target, "").is("404 NoSuchUpload")
	c.do("PUT"+target+"&partNumber=1", "x").is("404 NoSuchUpload")
	c.do("POST"+target, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>e</ETag></Part></CompleteMultipartUpload>").is("404 NoSuchUpload")
	if after := entries(); after != before {
		t.Errorf("the log grew from %d entries to %d", before, after)
	}
}

func TestARepeatedCompleteMustDescribeTheObjectThatWasMade(t *testing.T) {
	_, c := withBucket(t)
	upload := c.begin()
	c.do("PUT "+upload+"&partNumber=1", "mine").is("200")
	c.do("PUT "+upload+"&partNumber=1", "theirs").is("200")
	c.do("POST "+upload, chosen(1, "theirs")).is("200")
	c.do("POST "+upload, chosen(1, "theirs"), "X-Amz-Mp-Object-Size: 6").is("200")
	c.do("POST "+upload, chosen(1, "mine")).is("404 NoSuchUpload")
	c.do("POST "+upload, chosen(1, "theirs"), "X-Amz-Mp-Object-Size: 4").is("404 NoSuchUpload")
	c.do("POST "+upload, chosen(1, "theirs"), "X-Amz-Checksum-Crc32: "+checksum(payload.CRC32, "mine")).is("404 NoSuchUpload")
}

func TestAListedPartIsTheOneThatItsNumberReads(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	upload, first := c.begin(), strings.Repeat("a", object.MinPartSize)
	c.do("PUT "+upload+"&partNumber=2", first).is("200")
	c.do("PUT "+upload+"&partNumber=7", "end").is("200")
	c.do("POST "+upload, chosen(2, first, 7, "end")).is("200")
	c.do("GET /bkt/k?attributes", "", "X-Amz-Object-Attributes: ObjectParts", "X-Amz-Part-Number-Marker: 1").says("PartNumber: 2", "Size: 3")
	c.do("GET /bkt/k?partNumber=2", "").holds("end")
}

func TestANulInAKeyDoesNotConfuseAListingOfUploads(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	for _, key := range []string{"u", "u%00x"} {
		c.do("POST /bkt/"+key+"?uploads", "").is("200")
	}
	for _, query := range []string{"prefix=u%00", "key-marker=u", "key-marker=u%00"} {
		c.do("GET /bkt?uploads&encoding-type=url&"+query, "").says("Key: u%00x")
	}
}

func TestNoUploadIsBegunWhoseKeyHasANULThatWouldDisorderAListing(t *testing.T) {
	_, c := withBucket(t)
	for _, key := range []string{"a%00", "a%00/b", "a%000", "a%00b%00%00c"} {
		c.do("POST /bkt/"+key+"?uploads", "").is("400 InvalidArgument")
	}
	for _, key := range []string{"a%01", "a%001%001", "a%001", "a"} {
		c.do("POST /bkt/"+key+"?uploads", "").is("200")
	}
	if got, want := c.do("GET /bkt?uploads&encoding-type=url", "").all("Key"), "a a%001 a%001%001 a%01"; got != want {
		t.Errorf("the keys are %q, want %q", got, want)
	}
}

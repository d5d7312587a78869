package fakes3_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestALargeBodyGetsItsMD5OnlyWithTheSetting(t *testing.T) {
	t.Parallel()
	data := random(2 << 20)
	for _, set := range []bool{false, true} {
		config := newConfig(t)
		config.MD5ETags = set
		etag := startWith(t, config).put("large", data).etag
		if isMD5 := etag == fmt.Sprintf(`"%x"`, md5.Sum(data)); isMD5 != set {
			t.Errorf("with MD5ETags %v, the ETag is %s", set, etag)
		}
	}
}

func TestObjectsAndRanges(t *testing.T) {
	t.Parallel()
	f := start(t)
	for _, size := range []int{0, 100, 300_000} {
		data := random(size)
		if etag := f.put("a/key", data).etag; etag != fmt.Sprintf(`"%x"`, md5.Sum(data)) {
			t.Errorf("the ETag of %d bytes is %s, not their MD5", size, etag)
		}
		f.wantObject("a/key", data)
	}
	f.put("digits", []byte("0123456789"))
	for header, want := range map[string]string{"2-4": "234", "7-": "789", "-2": "89", "8-99": "89"} {
		if got := f.want(f.do("GET", "digits", nil, "Range", "bytes="+header), 206, ""); string(got.body) != want {
			t.Errorf("range %s is %q, want %q", header, got.body, want)
		}
	}
	f.want(f.do("GET", "digits", nil, "Range", "bytes=10-"), 416, "InvalidRange")
	f.want(f.do("PUT", "digits?tagging", []byte("<Tagging/>")), 501, "NotImplemented")
	f.want(f.do("DELETE", "digits", nil), 204, "")
	f.want(f.do("GET", "digits", nil), 404, "NoSuchKey")
	f.want(f.do("DELETE", "", nil), 409, "BucketNotEmpty")
	if stats := f.panel.Stats(); stats.StoredBytes != 300_000 || stats.PutRequests != 5 || stats.GetBytes != 300_110 {
		t.Errorf("counters: %+v", stats)
	}
}

func TestForgedRequestsAreRefused(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.put("key", []byte("old"))
	forge := func(change func(*http.Request)) reply {
		r := f.request("PUT", "key", []byte("new"), "X-Amz-Meta-A", "1")
		change(r)
		return send(r)
	}
	f.want(forge(func(r *http.Request) { r.Header.Del("Authorization") }), 403, "AccessDenied")
	f.want(forge(func(r *http.Request) { r.Header.Set("X-Amz-Meta-B", "1") }), 403, "AccessDenied")
	f.want(forge(func(r *http.Request) { r.Header.Set("X-Amz-Meta-A", "2") }), 403, "SignatureDoesNotMatch")
	f.want(forge(func(r *http.Request) { r.URL.Path += "2" }), 403, "SignatureDoesNotMatch")
	f.want(forge(func(r *http.Request) { r.Method = "DELETE" }), 403, "SignatureDoesNotMatch")
	f.want(f.do("PUT", "key", []byte("new"), "X-Amz-Content-Sha256", strings.Repeat("0", 64)), 400, "SHA256Mismatch")
	f.want(f.do("PUT", "key", []byte("new"), "Content-MD5", "1B2M2Y8AsgTpgAmY7PhCfg=="), 400, "BadDigest")
	f.want(f.do("PUT", "key", []byte("new"), "X-Amz-Checksum-Crc32", "AAAAAA=="), 400, "BadDigest")
	f.wantObject("key", []byte("old"))
}

func TestChunkedBodies(t *testing.T) {
	t.Parallel()
	f := start(t)
	put := func(kind, body string) reply {
		return f.do("PUT", "key", []byte(body), "X-Amz-Content-Sha256", kind,
			"X-Amz-Decoded-Content-Length", "9", "X-Amz-Trailer", "x-amz-checksum-crc32")
	}
	const unsigned, chunks = "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "4\r\n1234\r\n5\r\n56789\r\n0\r\n"
	f.want(put(unsigned, chunks+"x-amz-checksum-crc32:y/Q5Jg==\r\n\r\n"), 200, "")
	f.want(put(unsigned, chunks+"x-amz-checksum-crc32:AAAAAA==\r\n\r\n"), 400, "BadDigest")
	f.want(put(unsigned, "4\r\n1234\r\n"), 400, "IncompleteBody")
	f.want(put("STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "9;chunk-signature=00\r\nforgeries\r\n"), 403, "SignatureDoesNotMatch")
	f.wantObject("key", []byte("123456789"))
}

func TestPresignedURLs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := start(t)
		key := aws.String("odd/é +%=key")
		_, err := f.s3.PutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String(bucket), Key: key, Body: strings.NewReader("0123456789")})
		must(t, err)
		presign := func(life time.Duration) string {
			signed, err := s3.NewPresignClient(f.s3).PresignGetObject(t.Context(),
				&s3.GetObjectInput{Bucket: aws.String(bucket), Key: key}, s3.WithPresignExpires(life))
			must(t, err)
			return signed.URL
		}
		get := func(url string) reply {
			r, err := http.NewRequest("GET", url, nil)
			must(t, err)
			r.Header.Set("Range", "bytes=3-5")
			return sendBy(f.s3.Options().HTTPClient, r)
		}
		f.want(get(presign(time.Minute)), 206, "345")
		f.want(get(strings.Replace(presign(time.Minute), "Expires=60", "Expires=61", 1)), 403, "SignatureDoesNotMatch")
		shortLived := presign(time.Second)
		time.Sleep(1100 * time.Millisecond)
		f.want(get(shortLived), 403, "expired")
	})
}

func TestOneOfManyConditionalWritesWins(t *testing.T) {
	t.Parallel()
	f := start(t)
	race := func(header, value string) (winner reply) {
		var wins atomic.Int32
		var racers sync.WaitGroup
		for range 40 {
			racers.Go(func() {
				body := random(20_000)
				if got := f.do("PUT", "log/1", body, header, value); got.status == 200 && wins.Add(1) == 1 {
					winner = reply{body: body, etag: got.etag}
				} else if got.status != 412 {
					t.Errorf("%s: a loser got %d (%v)", header, got.status, got.err)
				}
			})
		}
		racers.Wait()
		f.wantObject("log/1", winner.body)
		return winner
	}
	race("If-Match", race("If-None-Match", "*").etag)
	f.want(f.do("PUT", "absent", nil, "If-Match", `"x"`), 404, "NoSuchKey")
	if stored := f.panel.Stats().StoredBytes; stored != 20_000 {
		t.Errorf("%d bytes stored, want one object's", stored)
	}
}

func TestListingAndMultiDelete(t *testing.T) {
	t.Parallel()
	f := start(t)
	for _, key := range []string{"a", "b/1", "b/2", "b0", "c/1/x", "d"} {
		f.put(key, nil)
	}
	list := func(prefix, delimiter string) (names []string) {
		pages := s3.NewListObjectsV2Paginator(f.s3, &s3.ListObjectsV2Input{
			Bucket: aws.String(bucket), Prefix: &prefix, Delimiter: &delimiter, MaxKeys: aws.Int32(2),
		})
		for pages.HasMorePages() {
			page, err := pages.NextPage(t.Context())
			must(t, err)
			for _, object := range page.Contents {
				names = append(names, *object.Key)
			}
			for _, folder := range page.CommonPrefixes {
				names = append(names, *folder.Prefix)
			}
		}
		return names
	}
	wantNames := func(got []string, want string) {
		t.Helper()
		if !slices.Equal(got, strings.Fields(want)) {
			t.Errorf("listed %v, want %s", got, want)
		}
	}
	wantNames(list("", "/"), "a b/ b0 c/ d")
	wantNames(list("b", ""), "b/1 b/2 b0")
	f.want(f.do("GET", "?marker=b0&max-keys=1&delimiter=%2F", nil), 200, "<NextMarker>c/</NextMarker>")
	_, err := f.s3.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: aws.String(bucket), Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: aws.String("b/1")}, {Key: aws.String("d")}, {Key: aws.String("absent")}},
	}})
	must(t, err)
	wantNames(list("", ""), "a b/2 b0 c/1/x")
}

func TestMultipart(t *testing.T) {
	t.Parallel()
	f := start(t)
	name, key, data := aws.String(bucket), aws.String("big"), random(10<<20+100)
	upload, err := f.s3.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: name, Key: key})
	must(t, err)
	var parts []types.CompletedPart
	for i, body := range [][]byte{data[:5<<20], data[5<<20 : 10<<20], data[10<<20:], random(50_000)} {
		number := aws.Int32(int32(i + 1))
		part, err := f.s3.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: name, Key: key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(body),
		})
		must(t, err)
		parts = append(parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	complete := func(wantCode string, parts ...types.CompletedPart) {
		t.Helper()
		_, err := f.s3.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
			Bucket: name, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		})
		if errorCode(err) != wantCode || wantCode == "" && err != nil {
			t.Fatalf("completing: %v, want %q", err, wantCode)
		}
	}
	complete("InvalidPartOrder", parts[1], parts[0])
	complete("EntityTooSmall", parts...)
	complete("", parts[:3]...)
	complete("NoSuchUpload", parts[:3]...)
	f.wantObject("big", data)
	f.want(f.do("GET", "big", nil, "Range", "bytes=10485700-10485799"), 206, string(data[10485700:10485800]))
	if stored := f.panel.Stats().StoredBytes; stored != int64(len(data)) {
		t.Errorf("%d bytes stored, want %d: the unused part should be gone", stored, len(data))
	}

	// A read that has begun outlives its object.
	object, err := f.s3.GetObject(t.Context(), &s3.GetObjectInput{Bucket: name, Key: key})
	must(t, err)
	defer object.Body.Close()
	f.want(f.do("DELETE", "big", nil), 204, "")
	if got, err := io.ReadAll(object.Body); err != nil || !bytes.Equal(got, data) {
		t.Errorf("read %d of %d bytes across a delete: %v", len(got), len(data), err)
	}
}

func TestTheLogsRequestsAndOtherHeadsAreAlsoCountedApart(t *testing.T) {
	t.Parallel()
	f := start(t)
	for _, key := range []string{"log/1", "epochs/1", "ab/segment"} {
		f.put(key, random(10))
		f.want(f.do("HEAD", key, nil), 200, "")
	}
	if s := f.panel.Stats(); s.PutRequests != 3 || s.GetRequests != 3 || s.LogPuts != 2 || s.LogGets != 2 || s.Heads != 1 {
		t.Errorf("counters: %+v", s)
	}
}

func TestAnUploadInPartsIsDatedByItsStart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := start(t)
		name, key, one := aws.String(bucket), aws.String("slow"), aws.Int32(1)
		upload, err := f.s3.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: name, Key: key})
		must(t, err)
		begun := time.Now()
		time.Sleep(time.Second)
		part, err := f.s3.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: name, Key: key, UploadId: upload.UploadId, PartNumber: one, Body: bytes.NewReader(random(10))})
		must(t, err)
		parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: one, ETag: part.ETag}}}
		_, err = f.s3.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{Bucket: name, Key: key, UploadId: upload.UploadId, MultipartUpload: parts})
		must(t, err)
		head, err := f.s3.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: name, Key: key})
		must(t, err)
		if age := begun.Sub(*head.LastModified); age < 0 || age > time.Hour {
			t.Errorf("an upload that had begun by %v is dated %v", begun, head.LastModified)
		}
	})
}

func TestPartsAreListedInPages(t *testing.T) {
	t.Parallel()
	f := start(t)
	name, key := aws.String(bucket), aws.String("listed")
	upload, err := f.s3.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: name, Key: key})
	must(t, err)
	for _, n := range []int32{7, 2, 3} {
		_, err := f.s3.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: name, Key: key, UploadId: upload.UploadId, PartNumber: &n, Body: bytes.NewReader(random(10))})
		must(t, err)
	}
	var got []int32
	for pages := s3.NewListPartsPaginator(f.s3, &s3.ListPartsInput{Bucket: name, Key: key, UploadId: upload.UploadId, MaxParts: aws.Int32(2)}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		must(t, err)
		for _, part := range page.Parts {
			got = append(got, *part.PartNumber)
		}
	}
	if !slices.Equal(got, []int32{2, 3, 7}) {
		t.Errorf("the parts are %v", got)
	}
}

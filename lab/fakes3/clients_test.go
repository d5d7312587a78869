package fakes3_test

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// Without it, botocore takes this answer's status for the next one's, and hangs.
func TestAnEmptyBodyIsToldToContinue(t *testing.T) {
	t.Parallel()
	f := start(t)
	for want, headers := range map[int][]string{200: nil, 404: {"If-Match", `"none"`}} {
		continued := false
		r := f.request("PUT", fmt.Sprint("key", want), nil, append(headers, "Expect", "100-continue")...)
		trace := &httptrace.ClientTrace{Got100Continue: func() { continued = true }}
		f.want(send(r.WithContext(httptrace.WithClientTrace(r.Context(), trace))), want, "")
		if !continued {
			t.Errorf("%d came in place of 100 Continue", want)
		}
	}
}

func TestCopyObject(t *testing.T) {
	t.Parallel()
	f := start(t)
	data := random(300_000)
	etag := f.want(f.do("PUT", "a", data, "X-Amz-Meta-From", "source", "X-Amz-Tagging", "stage=raw"), 200, "").etag
	copyTo := func(key string, headers ...string) reply {
		return f.do("PUT", key, nil, append(headers, "X-Amz-Copy-Source", bucket+"/%61", "X-Amz-Meta-From", "request")...)
	}
	for key, want := range map[string]struct{ directive, from, tags string }{
		"plain":    {"X-Amz-Object-Annotation-Directive", "source", "<Key>stage</Key><Value>raw</Value>"},
		"metadata": {"X-Amz-Metadata-Directive", "request", "<Key>stage</Key>"},
		"tags":     {"X-Amz-Tagging-Directive", "source", "<TagSet></TagSet>"},
	} {
		f.want(copyTo(key, want.directive, "REPLACE", "X-Amz-Copy-Source-If-Match", etag), 200, strings.Trim(etag, `"`))
		f.wantObject(key, data)
		f.want(f.do("GET", key+"?tagging", nil), 200, want.tags)
		head, err := f.s3.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: aws.String(bucket), Key: &key})
		must(t, err)
		if *head.ETag != etag || head.Metadata["from"] != want.from {
			t.Errorf("%s has the ETag %s and the metadata %v", key, *head.ETag, head.Metadata)
		}
	}

	soon, past := time.Now().Add(time.Hour).UTC().Format(http.TimeFormat), time.Unix(0, 0).UTC().Format(http.TimeFormat)
	for name, value := range map[string]string{"Match": `"other"`, "None-Match": etag, "Modified-Since": soon, "Unmodified-Since": past} {
		f.want(copyTo("refused", "X-Amz-Copy-Source-If-"+name, value), 412, "PreconditionFailed")
	}
	f.want(copyTo("plain", "If-None-Match", "*"), 412, "PreconditionFailed")
	f.want(copyTo("a"), 400, "InvalidRequest")
	f.want(f.do("PUT", "refused", nil, "X-Amz-Copy-Source", bucket+"/absent"), 404, "NoSuchKey")
	f.want(f.do("DELETE", "a", nil), 204, "")
	f.wantObject("plain", data)
	if stats := f.panel.Stats(); stats.StoredBytes != 3*300_000 || stats.PutBytes != 300_000 {
		t.Errorf("counters: %+v", stats)
	}
}

func TestUploadPartCopy(t *testing.T) {
	t.Parallel()
	f := start(t)
	name, key, data := aws.String(bucket), aws.String("copy"), random(18<<20+100)
	f.put("source", data)
	upload, err := f.s3.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: name, Key: key})
	must(t, err)
	var done types.CompletedMultipartUpload
	copyPart := func(first, last int) error {
		number := aws.Int32(int32(len(done.Parts) + 1))
		part, err := f.s3.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
			Bucket: name, Key: key, UploadId: upload.UploadId, PartNumber: number,
			CopySource: aws.String(bucket + "/source"), CopySourceRange: aws.String(fmt.Sprintf("bytes=%d-%d", first, last)),
		})
		if err == nil {
			done.Parts = append(done.Parts, types.CompletedPart{PartNumber: number, ETag: part.CopyPartResult.ETag})
		}
		return err
	}
	began := time.Now()
	must(t, copyPart(0, 18<<20-1))
	if took := time.Since(began); took < 235*time.Millisecond {
		t.Errorf("18 MiB were copied in %v, which is faster than a wait and one connection", took)
	}
	if err := copyPart(18<<20, len(data)); errorCode(err) != "InvalidArgument" {
		t.Errorf("a range past the end: %v", err)
	}
	must(t, copyPart(18<<20, len(data)-1))
	if got, want := *done.Parts[1].ETag, fmt.Sprintf(`"%x"`, md5.Sum(data[18<<20:])); got != want {
		t.Errorf("the part's ETag is %s, want %s", got, want)
	}
	_, err = f.s3.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{Bucket: name, Key: key, UploadId: upload.UploadId, MultipartUpload: &done})
	must(t, err)
	f.wantObject("copy", data)
}

func TestWhatToolsAskAboutAccess(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.put("key", nil)
	buckets, err := f.s3.ListBuckets(t.Context(), nil)
	must(t, err)
	list, err := f.s3.GetObjectAcl(t.Context(), &s3.GetObjectAclInput{Bucket: aws.String(bucket), Key: aws.String("key")})
	must(t, err)
	if len(list.Grants) != 1 || *list.Grants[0].Grantee.ID != *buckets.Owner.ID || list.Grants[0].Grantee.Type != types.TypeCanonicalUser {
		t.Errorf("the caller %s has no grant among %+v", *buckets.Owner.ID, list.Grants)
	}
	f.want(f.do("GET", "absent?acl", nil), 404, "NoSuchKey")
	f.want(f.do("GET", "?acl", nil), 200, "FULL_CONTROL")
	f.want(f.do("GET", "?policy", nil), 404, "NoSuchBucketPolicy")
	f.want(f.do("GET", "key", nil, "Range", "bytes=0-9"), 416, "<ActualObjectSize>0<")
}

package fakes3_test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/lab/fakes3"
)

func TestAGarbledBodyIsKeptUnlessAChecksumTells(t *testing.T) {
	t.Parallel()
	f, body := start(t), random(1000)
	f.put("checked", body)
	f.inject(fakes3.Faults{Garbles: 1})
	sum := md5.Sum(body)
	sizes := map[int]bool{}
	for range 8 { // the seed is fixed, and these draws have both kinds
		f.want(f.do("PUT", "checked", body, "Content-MD5", base64.StdEncoding.EncodeToString(sum[:])), 400, "BadDigest")
		f.put("unchecked", body)
		kept := f.want(f.do("GET", "unchecked", nil), 200, "").body
		if bytes.Equal(kept, body) {
			t.Fatal("the body arrived whole")
		}
		sizes[len(kept)] = true
	}
	f.wantObject("checked", body)
	if !sizes[500] || !sizes[1000] {
		t.Errorf("kept bodies of these sizes: %v", sizes)
	}
}

func TestDenyingSegmentsSparesTheLog(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.inject(fakes3.Faults{DeniedSegments: 1})
	f.want(f.do("PUT", "3f/content/0/0-0", random(10)), 403, "AccessDenied")
	f.want(f.do("GET", "3f/content/0/0-0", nil), 404, "")
	f.put("log/1", random(10))
}

func TestAConflictHitsOnlyConditionalWritesAndHasNoEffect(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.inject(fakes3.Faults{Conflicts: 1})
	f.want(f.do("PUT", "key", random(10), "If-None-Match", "*"), 409, "ConditionalRequestConflict")
	f.want(f.do("GET", "key", nil, "If-Match", "*"), 404, "NoSuchKey")
	f.put("key", random(10))
}

func TestAConflictEndsTheUploadOfAComplete(t *testing.T) {
	t.Parallel()
	f := start(t)
	name, key := aws.String(bucket), aws.String("key")
	upload, err := f.s3.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: name, Key: key})
	must(t, err)
	f.inject(fakes3.Faults{Conflicts: 1})
	_, err = f.s3.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{Bucket: name, Key: key, UploadId: upload.UploadId, IfNoneMatch: aws.String("*")})
	_, later := f.s3.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: name, Key: key, UploadId: upload.UploadId})
	if !strings.Contains(fmt.Sprint(err), "ConditionalRequestConflict") || !strings.Contains(fmt.Sprint(later), "NoSuchUpload") {
		t.Errorf("the Complete gives %v, and its upload then %v", err, later)
	}
}

func TestOnlyTheRefusedSourceIsRefused(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.inject(fakes3.Faults{RefusedSources: []netip.Addr{netip.MustParseAddr("127.0.0.1")}})
	f.want(f.do("PUT", "key", random(10)), 403, "AccessDenied")
	f.inject(fakes3.Faults{RefusedSources: []netip.Addr{netip.MustParseAddr("127.0.0.9")}})
	f.want(f.do("GET", "key", nil), 404, "NoSuchKey")
}

func TestALinkedBucketCanFailAlone(t *testing.T) {
	t.Parallel()
	config := newConfig(t)
	own := startWith(t, config)
	own.inject(fakes3.Faults{Cut: true, Errors: 1, LinkedOnly: true})
	own.put("key", random(10))

	config = newConfig(t)
	config.Bucket = "own," + config.Bucket
	linked := startWith(t, config)
	linked.inject(fakes3.Faults{Errors: 1, LinkedOnly: true})
	linked.want(linked.do("PUT", "key", random(10)), 500, "InternalError")
}

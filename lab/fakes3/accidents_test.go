package fakes3_test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"testing"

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

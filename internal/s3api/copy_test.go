package s3api_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/linked"
	"mayfly/internal/s3api"
	"mayfly/internal/stripe"
)

func TestACopyHasTheRedirectOfItsRequest(t *testing.T) {
	const redirect = "X-Amz-Website-Redirect-Location: "
	forEachWay(t, func(t *testing.T, c client, source, target string) {
		for _, way := range []string{"X-Amz-Metadata-Directive: COPY", "X-Amz-Checksum-Algorithm: SHA256"} {
			c.do("PUT "+source, "x", redirect+"/old", "X-Amz-Meta-A: b", "Content-Type: text/x").is("200")
			for _, to := range []string{target, source} {
				c.do("HEAD "+source, "").has(redirect + "/old")
				c.do("PUT "+to, "", "X-Amz-Copy-Source: "+source, redirect+"/new", way).is("200")
				c.do("HEAD "+to, "").has(redirect+"/new", "X-Amz-Meta-A: b", "Content-Type: text/x")
			}
		}
	})
}

func TestARefusedWriteNamesItsCondition(t *testing.T) {
	forEachWay(t, func(t *testing.T, c client, source, target string) {
		c.do("PUT "+source, "x").is("200")
		c.do("PUT "+target, "x").is("200")
		for condition, value := range map[string]string{"If-None-Match": "*", "If-Match": etagOf("other")} {
			header, named := condition+": "+value, "Condition: "+condition
			c.do("PUT "+target, "y", header).is("412 PreconditionFailed").says(named)
			c.do("PUT "+target, "", header, "X-Amz-Copy-Source: "+source).is("412 PreconditionFailed").says(named)
		}
		c.do("PUT "+target+"-new", "", "If-None-Match: *", "X-Amz-Copy-Source: "+source, "X-Amz-Copy-Source-If-Match: "+etagOf("other")).
			is("412 PreconditionFailed").says("Condition: ")
	})
}

func TestAGuestsCopyIsJudgedAnewIfItsSourceIsReplacedMeanwhile(t *testing.T) {
	t.Parallel()
	for grant, want := range map[string]string{"X-Amz-Grant-Read: id=bob": "200", "X-Amz-Acl: private": denied} {
		s, c := withBucket(t)
		c.as("bob").do("PUT /bobs", "").is("200")
		c.do("PUT /bkt/k", strings.Repeat("old", 10_000), "X-Amz-Grant-Read: id=bob").is("200")
		replace := sync.OnceFunc(func() { c.do("PUT /bkt/k", "new", grant).is("200") })
		s.bucket.SetHook(func(call backingtest.Call) backingtest.Fault {
			if _, isSegment := stripe.ParseSegmentKey(call.Key); isSegment && call.Op == "head" { // the copy looks for the source's bytes
				replace()
			}
			return backingtest.None
		})
		if got := c.as("bob").do("PUT /bobs/copy", "", "X-Amz-Copy-Source: bkt/k").is(want); want == "200" {
			got.says("ETag: " + etagOf("new"))
		}
	}
}

// replaceAtEachLook overwrites "bkt/k" whenever the bucket is asked whether it has a segment, as it is before a copy commits.
func replaceAtEachLook(s *site, c client, content, header string) {
	put := func() { c.do("PUT /bkt/k", content, header).is("200") }
	put()
	var replacing sync.Mutex
	s.bucket.SetHook(func(call backingtest.Call) backingtest.Fault {
		if _, isSegment := stripe.ParseSegmentKey(call.Key); isSegment && call.Op == "head" && replacing.TryLock() {
			defer replacing.Unlock()
			put()
		}
		return backingtest.None
	})
}

func TestACopyOutlastsASourceThatIsAlwaysBeingReplaced(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	c.as("bob").do("PUT /bobs", "").is("200")
	content := strings.Repeat("x", 30_000)
	replaceAtEachLook(s, c, content, "X-Amz-Grant-Read: id=bob")
	c.as("bob").do("PUT /bobs/copy", "", "X-Amz-Copy-Source: bkt/k").is("200")
	c.as("bob").do("GET /bobs/copy", "").holds(content)
}

func TestACopyOntoItselfOutlastsOtherWritesOfItsKey(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	replaceAtEachLook(s, c, strings.Repeat("x", 30_000), "X-Amz-Checksum-Crc32: dWWw/Q==")
	c.do("PUT /bkt/k", "", "X-Amz-Copy-Source: bkt/k", "X-Amz-Checksum-Algorithm: CRC32").is("200")
}

func TestAGuestsCopyTakesNoLaterSourceThatItMayNotRead(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	c.as("bob").do("PUT /bobs", "").is("200")
	content := strings.Repeat("x", 30_000)
	acls := []string{"X-Amz-Grant-Read: id=bob", "X-Amz-Acl: private"}
	c.do("PUT /bkt/k", content, acls[0]).is("200")
	var replacing sync.Mutex
	s.bucket.SetHook(func(call backingtest.Call) backingtest.Fault {
		if _, isSegment := stripe.ParseSegmentKey(call.Key); isSegment && call.Op == "head" && replacing.TryLock() {
			defer replacing.Unlock()
			if len(acls) > 0 {
				c.do("PUT /bkt/k", content+acls[0], acls[0]).is("200")
				acls = acls[1:]
			}
		}
		return backingtest.None
	})
	c.as("bob").do("PUT /bobs/copy", "", "X-Amz-Copy-Source: bkt/k").is(denied)
}

func TestACopyOntoItselfWithANewChecksumOutlastsOtherWritesOfItsKey(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	content := strings.Repeat("x", 30_000)
	c.do("PUT /bkt/k", content).is("200")
	busy := s.gateway(func(config *s3api.Config) {
		config.AllowWrite = func() error {
			c.do("PUT /bkt/k", content).is("200")
			return nil
		}
	})
	var failure error
	if got := busy.do("PUT /bkt/k", "", "X-Amz-Copy-Source: bkt/k", "X-Amz-Checksum-Algorithm: SHA1"); got.status != http.StatusOK {
		got.is("503 ServiceUnavailable")
		failure = fmt.Errorf("got %d", got.status)
	}
	knownissue.Expect(t, "bugs/busy-key-starves-its-own-copy.md", failure)
}

func TestACopyCanBePresignedWithItsSourceInTheURL(t *testing.T) {
	forEachWay(t, func(t *testing.T, c client, source, target string) {
		c.do("PUT "+source, "bytes").is("200")
		c.expiring = aws.Credentials{AccessKeyID: "ada", SecretAccessKey: "ada-secret"}
		for _, line := range []string{target + "?", c.beginCopy(target).upload + "&partNumber=1&"} {
			c.send(c.presign("PUT "+line+"X-Amz-Expires=600&x-amz-copy-source="+source, "s3")).is("200").says("ETag: " + etagOf("bytes"))
		}
	})
}

func TestALinkedCopyOntoItselfIsNotStarvedByOtherWrites(t *testing.T) {
	t.Parallel()
	t.Run("small", func(t *testing.T) { must(t, copyBesideWrites(t, 0)) })
	t.Run("large", func(t *testing.T) { must(t, copyBesideWrites(t, 16<<20)) })
}

// copyBesideWrites has a write of just over a size slip in whenever the key's lock lets it.
// That is after each look at the source, when no request is open: a slow write would otherwise pass for a silent bucket.
func copyBesideWrites(t *testing.T, size int) error {
	filler := strings.Repeat("x", size)
	var copying atomic.Pointer[linkRig]
	var writes atomic.Int64
	c := newLinkRig(t, func(config *linked.Config) {
		shape := config.Shape
		config.Shape = func(size int64) stripe.Shape { // it is asked about each version that a HEAD has found
			if c := copying.Load(); c != nil && c.locks.held() == 0 {
				c.do("PUT /refs/k", fmt.Sprint(filler, writes.Add(1))).is("200")
			}
			return shape(size)
		}
	})
	c.do("PUT /refs/k", filler+"first").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool { // the stand-in assembles all bytes before it sends one, which can take seconds
		if r.Header.Get("Range") == "" {
			return false
		}
		head := c.direct.do("HEAD /refs/k", "").is("200").header
		w.Header().Set("ETag", head.Get("ETag"))
		w.Header().Set("Last-Modified", head.Get("Last-Modified"))
		w.Header().Set("Date", time.Now().Add(5*time.Second).UTC().Format(http.TimeFormat)) // as the rig's other answers
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(filler+fmt.Sprint(writes.Load())))
		return true
	})
	copying.Store(c)
	got := c.do("PUT /refs/k", "", "X-Amz-Copy-Source: /refs/k", "X-Amz-Metadata-Directive: REPLACE", "X-Amz-Meta-A: b")
	if writes.Load() == 0 {
		t.Error("no write slipped in")
	}
	after := c.direct.do("GET /refs/k", "").holds(fmt.Sprint(filler, writes.Load()))
	if held := c.locks.held(); held != 0 {
		t.Errorf("%d locks are left", held)
	}
	if code := got.all("Code"); code != "" {
		return fmt.Errorf("the copy got %s", code)
	}
	after.has("X-Amz-Meta-A: b")
	return nil
}

func TestAnOwnersCopyOutlastsUploadsOfItsSourceWithOtherACLs(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	content := strings.Repeat("x", 30_000)
	var uploads atomic.Int64
	upload := func() {
		acl := []string{"X-Amz-Grant-Read: id=bob", "X-Amz-Acl: private"}[uploads.Add(1)%2]
		at := "/bkt/k?uploadId=" + c.do("POST /bkt/k?uploads", "", acl, "X-Amz-Checksum-Algorithm: CRC32", "X-Amz-Checksum-Type: FULL_OBJECT").all("UploadId")
		c.do("PUT "+at+"&partNumber=1", content, "X-Amz-Checksum-Crc32: "+crc32Of(content)).is("200")
		c.do("POST "+at, onePart(etagOf(content))).is("200")
	}
	upload()
	var replacing sync.Mutex
	s.bucket.SetHook(func(call backingtest.Call) backingtest.Fault {
		if _, isSegment := stripe.ParseSegmentKey(call.Key); isSegment && call.Op == "head" && replacing.TryLock() {
			defer replacing.Unlock()
			upload()
		}
		return backingtest.None
	})
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: bkt/k", "X-Amz-Checksum-Algorithm: CRC32").is("200")
}

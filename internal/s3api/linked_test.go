package s3api_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/datapath/spool"
	"mayfly/internal/linked"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
	"mayfly/internal/s3api/users"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
	"mayfly/test/memnet"
)

// linkRig is a site with its own bucket "bkt", and the linked bucket "refs". That is on a second
// site, which stands in for S3. ada may use it, bob may read it, and eve may do neither.
type linkRig struct {
	guessed atomic.Int64 // see linkedTier
	client
	site     *site
	direct   client
	links    *linked.Set
	locks    *memoryLocks
	requests atomic.Int64 // that have reached the linked bucket
	// fresh has the bucket say that each object was written in this very second. Otherwise none was.
	fresh atomic.Bool
	// meddle, if set, sees each of them first, and may answer it.
	meddle atomic.Pointer[func(w http.ResponseWriter, r *http.Request) (answered bool)]
}

// linkedTier reads linked blobs straight from their bucket.
type linkedTier struct {
	store.Tier
	links *linked.Set
	// guessed is how many bytes it has been asked to fetch on a guess.
	guessed *atomic.Int64
}

func (t linkedTier) Expect(_ context.Context, _ stripe.Blob, _, length int64, _ store.Intent) {
	t.guessed.Add(length)
}

func (t linkedTier) Open(ctx context.Context, blobs []stripe.Blob, offset, length int64, intent store.Intent) (store.Stream, error) {
	first := blobs[0].Stripe(0)
	if !first.ID.Linked() {
		return t.Tier.Open(ctx, blobs, offset, length, intent)
	}
	rest := &stripeReader{open: func(i int) (io.ReadCloser, error) {
		return t.links.ReadStripe(ctx, blobs[0].Stripe(i), 0, int(blobs[0].Stripe(i).Size))
	}}
	stream := bufferedStream{bufio.NewReader(io.LimitReader(rest, length)), rest}
	_, err := io.CopyN(io.Discard, rest, offset)
	if err == nil && length > 0 {
		_, err = stream.Peek(1)
	}
	if err != nil {
		rest.Close()
		return nil, err
	}
	return stream, nil
}

// stripeReader streams stripe after stripe, since a copy's wait for its first byte is limited.
type stripeReader struct {
	open func(index int) (io.ReadCloser, error)
	next int
	body io.ReadCloser
}

func (r *stripeReader) Read(p []byte) (int, error) {
	if r.body == nil {
		body, err := r.open(r.next)
		if err != nil {
			return 0, err
		}
		r.body = body
		r.next++
	}
	n, err := r.body.Read(p)
	if err == io.EOF {
		err = r.Close()
	}
	return n, err
}

func (r *stripeReader) Close() error {
	if r.body != nil {
		r.body.Close()
		r.body = nil
	}
	return nil
}

type bufferedStream struct {
	*bufio.Reader
	io.Closer
}

type wholeStream struct{ *bytes.Reader }

func (wholeStream) Close() error { return nil }

// keeping64MiB lets a test have a body that is too large to be sent again.
func keeping64MiB(c *linked.Config) { c.MaxKept = 64 << 20 }

func newLinkRig(t *testing.T, changes ...func(*linked.Config)) *linkRig {
	rig := newUnvettedLinkRig(t, changes...)
	must(t, rig.links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID"))
	return rig
}

func newUnvettedLinkRig(t *testing.T, changes ...func(*linked.Config)) *linkRig {
	rig := &linkRig{locks: &memoryLocks{}, direct: newSite(t).gateway(func(c *s3api.Config) {
		c.Users = append(c.Users, users.User{Name: "ada", AccessKey: "link", SecretKey: "link-secret"})
	})}
	rig.direct.do("PUT /refs", "").is("200")
	target, err := url.Parse(rig.direct.url)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = rig.direct.http.Transport
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelWarn)
	proxy.ModifyResponse = func(answer *http.Response) error {
		now := time.Now().Add(5 * time.Second).UTC().Format(http.TimeFormat)
		if rig.fresh.Load() {
			now = cmp.Or(answer.Header.Get("Last-Modified"), now)
		}
		answer.Header.Set("Date", now)
		return nil
	}
	front := memnet.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		rig.requests.Add(1)
		// A link dates its changes far back. S3 does not judge the order of requests by that, so neither must the second site.
		r.Header.Set(protocol.SignedHeader, "no date")
		if meddle := rig.meddle.Load(); meddle == nil || !(*meddle)(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))

	s := newSite(t)
	config := linked.Config{
		Links: []linked.Link{{
			Bucket: "refs", Endpoint: front.URL, AccessKey: "link", SecretKey: "link-secret",
			Users: []string{"ada", "ci"}, Readers: []string{"bob"}, ImmutablePrefixes: []string{"fixed/"}, IsS3: true,
		}},
		Region: "us-east-1", Dial: memnet.Dial, Logger: slog.New(slog.DiscardHandler), Pace: func(context.Context, int64) {},
		Join: rig.locks.join, Spool: &spool.Disk{Dir: t.TempDir(), Limit: 1 << 30},
		Note: s.store.LinkedSource, SetNote: s.store.SetLinkedSource, ReplaceNote: s.store.ReplaceNote,
		Shape:     func(size int64) stripe.Shape { return s.tier.PartShape(1, size) },
		AskOthers: func(context.Context, stripe.ContentID) string { return "" },
	}
	for _, change := range changes {
		change(&config)
	}
	rig.links, err = linked.New(t.Context(), config)
	must(t, err)
	rig.site = s
	s.tier.Tier = linkedTier{s.tier.Tier, rig.links, &rig.guessed}
	rig.client = s.gateway(func(c *s3api.Config) {
		c.Linked = rig.links
		c.Users = append(c.Users, users.User{Name: "eve", AccessKey: "eve", SecretKey: "eve-secret"},
			users.User{Name: "eve", AccessKey: "eve-lists", SecretKey: "eve-lists-secret", Buckets: []string{"refs"}})
	})
	rig.do("PUT /bkt", "").is("200")
	return rig
}

// withASilentPeer leaves open whether memory has a key's bytes, so even its first read looks it up and takes the data path.
func withASilentPeer(c *linked.Config) {
	c.AskOthers = func(ctx context.Context, _ stripe.ContentID) string { <-ctx.Done(); return "" }
}

func (rig *linkRig) onRequest(meddle func(w http.ResponseWriter, r *http.Request) (answered bool)) {
	rig.meddle.Store(&meddle)
}

func crc32Of(body string) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(body))))
}

// withTrailer sends a body in aws-chunked encoding, followed by a checksum.
func (c client) withTrailer(line, body, checksum string, headers ...string) answer {
	c.t.Helper()
	framed := "0\r\nx-amz-checksum-crc32:" + checksum + "\r\n\r\n"
	if body != "" {
		framed = fmt.Sprintf("%x\r\n%s\r\n%s", len(body), body, framed)
	}
	return c.do(line, framed, append([]string{"X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER", "Content-Encoding: aws-chunked",
		"X-Amz-Trailer: x-amz-checksum-crc32", fmt.Sprint("X-Amz-Decoded-Content-Length: ", len(body))}, headers...)...)
}

func TestALinkedBucketIsOnlyForThoseWhomItsLinkNames(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "secret").is("200")
	c.as("eve").do("PUT /eves", "").is("200")
	c.as("bob").do("PUT /bobs", "").is("200")
	before := c.requests.Load()
	changes := []string{"PUT /refs/k", "DELETE /refs/k", "POST /refs?delete", "POST /refs/k?uploads", "PUT /refs/k?tagging", "PUT /refs/k?uploadId=1&partNumber=1"}
	reads := []string{"GET /refs/k", "GET /refs/k?partNumber=1", "GET /refs", "GET /refs?uploads", "GET /refs/k?tagging", "GET /refs?location"}
	for _, key := range []string{"eve", "eve-lists", "ci", ""} {
		for _, line := range append(reads, changes...) {
			c.as(key).do(line, "").is("403 AccessDenied")
		}
	}
	for _, line := range changes {
		c.as("bob").do(line, "").is("403 AccessDenied")
		c.as("ada-reads").do(line, "").is("403 AccessDenied")
	}
	c.as("eve").do("PUT /eves/k", "", "X-Amz-Copy-Source: /refs/k").is("403 AccessDenied")
	c.as("ci").do("PUT /bkt/k", "", "X-Amz-Copy-Source: /refs/k").is("403 AccessDenied")
	c.as("bob").do("PUT /bobs/k", "his").is("200")
	c.do("PUT /refs/k", "", "X-Amz-Copy-Source: /bobs/k").is("403 AccessDenied")

	for _, line := range []string{"DELETE /refs", "PUT /refs?acl", "PUT /refs?lifecycle", "DELETE /refs?lifecycle", "PUT /refs?tagging"} {
		c.do(line, "").is("403 AccessDenied")
	}
	for _, line := range []string{"PUT /refs/k?acl", "PUT /refs?policy", "GET /refs?versions", "DELETE /refs/k?versionId=null"} {
		c.do(line, "").is("501 NotImplemented")
	}
	c.do("PUT /refs/k", "x", "X-Amz-Acl: public-read").is("403 AccessDenied")
	c.do("PUT /refs/k", "x", "X-Amz-Grant-Read: id=eve").is("403 AccessDenied")
	c.do("PUT /refs/k", "x", "X-Amz-Server-Side-Encryption-Customer-Key: a").is("501 NotImplemented")
	c.do("GET /refs/k", "", "X-Amz-Server-Side-Encryption-Customer-Key: a").is("501 NotImplemented")
	c.do("PUT /refs", "").is("409 BucketAlreadyOwnedByYou")
	c.as("eve").do("PUT /refs", "").is("409 BucketAlreadyExists")
	if n := c.requests.Load() - before; n != 0 {
		t.Errorf("%d refused requests reached the bucket", n)
	}

	c.as("bob").do("GET /refs/k", "").holds("secret")
	c.do("GET /", "").says("Name: bkt refs")
	c.as("bob").do("GET /", "").says("Name: bobs refs")
	c.as("eve").do("GET /", "").says("Name: eves")
	c.as("ci").do("GET /", "").says("Name: bkt")
}

func TestWritesAndListingsPassThroughToALinkedBucket(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	for _, size := range []int{0, 1, 64 << 10, 64<<10 + 1, 300_000} {
		body := strings.Repeat("x", size)
		c.withTrailer("PUT /refs/k", body, crc32Of(body), "X-Amz-Meta-Sample: NA12878", "Content-Type: text/plain", "X-Amz-Tagging: a=b").
			is("200").has("ETag: "+etagOf(body), "x-amz-checksum-crc32: "+crc32Of(body))
		for _, reader := range []client{c.direct, c.client} {
			reader.do("GET /refs/k", "", "X-Amz-Checksum-Mode: ENABLED").holds(body).has("X-Amz-Meta-Sample: NA12878", "Content-Type: text/plain",
				"Content-Encoding: ", "x-amz-tagging-count: 1", "x-amz-checksum-crc32: "+crc32Of(body), "ETag: "+etagOf(body))
		}
	}
	c.do("PUT /refs/k", "new", "If-None-Match: *").is("412 PreconditionFailed")
	c.do("PUT /refs/k", "new", "X-Amz-Acl: private").is("200")
	c.do("GET /refs/k", "", "If-None-Match: "+etagOf("new")).is("304")
	c.do("GET /refs/k", "", "If-Match: "+etagOf("old")).is("412 PreconditionFailed")
	c.do("GET /refs/k", "", "Range: bytes=1-").is("206").holds("ew")
	c.do("PUT /refs/k?tagging", "<Tagging><TagSet><Tag><Key>a</Key><Value>c</Value></Tag></TagSet></Tagging>").is("200")
	c.do("GET /refs/k?tagging", "").says("Value: c")
	c.do("DELETE /refs/k", "", "If-Match: "+etagOf("old")).is("412 PreconditionFailed")
	c.do("DELETE /refs/k", "").is("204")
	c.do("GET /refs/k", "").is("404 NoSuchKey")

	for _, key := range []string{"a/../up", "a/../b", "a//b", "a/%2B%20%25%3F%23%C3%A9"} {
		c.do("PUT /refs/"+key, key).is("200")
		c.direct.do("GET /refs/"+key, "").holds(key)
		c.do("GET /refs/"+key, "").holds(key)
	}
	for _, query := range []string{"", "?delimiter=/&prefix=a/", "?marker=a/..&max-keys=1", "?list-type=2&encoding-type=url&prefix=a/%2B%20", "?list-type=2&start-after=a//"} {
		c.do("GET /refs"+query, "").is("200").holds(strings.ReplaceAll(c.direct.do("GET /refs"+query, "").body, ">ada<", ">***<"))
	}
	c.do("HEAD /refs", "").is("200").has("x-amz-bucket-region: us-east-1")
	c.do("POST /refs?delete", `<Delete><Object><Key>a/../up</Key></Object><Object><Key>a//b</Key><ETag>"0"</ETag></Object></Delete>`).
		says("Key: a/../up a//b", "Code: PreconditionFailed")
	c.direct.do("GET /refs/a/../up", "").is("404 NoSuchKey")
	c.direct.do("GET /refs/a//b", "").is("200")
}

func TestAWrongBodyNeverReachesALinkedBucketWhole(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var whole atomic.Int64
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool { // a bucket that checks nothing
		w.Header().Set("ETag", `"1"`)
		if _, err := io.Copy(io.Discard, r.Body); err == nil && r.Method == http.MethodPut {
			whole.Add(1)
		}
		return true
	})
	for _, size := range []int{0, 10, 128 << 10, 200_000} {
		body := strings.Repeat("x", size)
		c.do("PUT /refs/k", body, fmt.Sprintf("X-Amz-Content-Sha256: %x", sha256.Sum256([]byte("other")))).is("400 XAmzContentSHA256Mismatch")
		c.do("PUT /refs/k", body, "Content-Md5: AAAAAAAAAAAAAAAAAAAAAA==").is("400 BadDigest")
		c.do("PUT /refs/k?uploadId=1&partNumber=1", body, "X-Amz-Checksum-Crc32: "+crc32Of("other")).is("400 BadDigest")
		c.withTrailer("PUT /refs/k", body, crc32Of("other")).is("400 BadDigest")
	}
	c.do("PUT /refs/k", "right").is("200")
	if n := whole.Load(); n != 1 {
		t.Errorf("the bucket got %d whole bodies, and only one was right", n)
	}
}

func TestCopiesGoInAllDirectionsBetweenLinkedAndOwnBuckets(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	body := strings.Repeat("0123456789", 20_000)
	for _, from := range []string{"/refs/from", "/bkt/from"} {
		c.do("PUT "+from, body, "X-Amz-Meta-A: 1", "Content-Type: text/plain", "X-Amz-Tagging: t=a%20b").is("200")
		for to, owner := range map[string]client{"/refs/to": c.direct, "/bkt/to": c.client} {
			source := "X-Amz-Copy-Source: " + from
			c.do("PUT "+to, "", source, "X-Amz-Meta-Ignored: 1").is("200").says("ETag: " + etagOf(body))
			owner.do("GET "+to, "").holds(body).has("X-Amz-Meta-A: 1", "X-Amz-Meta-Ignored: ", "Content-Type: text/plain")
			owner.do("GET "+to+"?tagging", "").says("Value: a b")
			c.do("PUT "+to, "", source, "X-Amz-Metadata-Directive: REPLACE", "X-Amz-Meta-B: 2", "X-Amz-Checksum-Algorithm: CRC32").
				says("ChecksumCRC32: " + crc32Of(body))
			owner.do("GET "+to, "").holds(body).has("X-Amz-Meta-A: ", "X-Amz-Meta-B: 2")
			c.do("PUT "+to, "", source, `X-Amz-Copy-Source-If-Match: "0"`).is("412 PreconditionFailed")
			c.do("PUT "+to, "", source, "If-None-Match: *").is("412 PreconditionFailed")

			upload := to + "?uploadId=" + c.do("POST "+to+"?uploads", "", "X-Amz-Checksum-Algorithm: CRC32", "X-Amz-Checksum-Type: FULL_OBJECT").all("UploadId")
			c.do("PUT "+upload+"&partNumber=1", "", source, "X-Amz-Copy-Source-Range: bytes=3-7").says("ChecksumCRC32: " + crc32Of("34567"))
			c.do("GET "+upload, "").says("Size: 5")
			parts := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etagOf("34567") + "</ETag></Part></CompleteMultipartUpload>"
			c.do("POST "+upload, parts, "X-Amz-Checksum-Crc32: "+crc32Of("other")).is("400 BadDigest")
			c.do("POST "+upload, parts, "X-Amz-Checksum-Crc32: "+crc32Of("34567")).is("200")
			owner.do("GET "+to, "").holds("34567")
			c.do("GET "+to+"?partNumber=1", "").holds("34567").has("x-amz-mp-parts-count: 1")
		}
	}
	c.do("PUT /refs/from", "", "X-Amz-Copy-Source: /refs/from").is("400 InvalidRequest")
	c.do("PUT /bkt/kept", "", "X-Amz-Copy-Source: /refs/from").is("200")
	c.direct.do("DELETE /refs/from", "").is("204")
	c.do("GET /bkt/kept", "").holds(body)
}

func TestALinkedObjectThatChangesAfterItsLookupIsReadAnew(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t, withASilentPeer)
	c.direct.do("PUT /refs/k", "old", "X-Amz-Meta-V: old", "X-Amz-Tagging: a=b").is("200")
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("If-Match") != "" {
			c.direct.do("PUT /refs/k", "new", "X-Amz-Meta-V: new").is("200")
		}
		return false
	})
	c.do("GET /refs/k", "").holds("new").has("ETag: "+etagOf("new"), "X-Amz-Meta-V: new", "x-amz-tagging-count: ")

	c.direct.do("PUT /refs/k", "old").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool { // a bucket that ignores If-Match
		if r.Method == http.MethodGet {
			w.Header().Set("ETag", etagOf("new"))
			io.WriteString(w, "new")
		}
		return r.Method == http.MethodGet
	})
	c.do("GET /refs/k", "").holds("new").has("ETag: " + etagOf("new"))
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/k", "X-Amz-Copy-Source-If-Match: "+etagOf("old")).is("412 PreconditionFailed")
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/k").is("200")
	c.do("GET /bkt/copy", "").holds("new").has("ETag: "+etagOf("new"), "Content-Type: text/plain; charset=utf-8") // all of it is the GET's
}

func TestAnImmutablePrefixIsLookedUpOnceAndNeverChanged(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("HEAD /refs/fixed/k", "").is("404")
	c.direct.do("PUT /refs/fixed/k", "old").is("200")
	c.do("PUT /bkt/k", "new").is("200")
	c.do("HEAD /refs/fixed/k", "").is("200")
	before := c.requests.Load()
	c.do("HEAD /refs/fixed/k", "").is("200")
	for _, line := range []string{"PUT /refs/fixed/k", "DELETE /refs/fixed/k", "POST /refs/fixed/k?uploads", "POST /refs/fixed/k?uploadId=1"} {
		c.do(line, "").is("403 AccessDenied")
	}
	c.do("PUT /refs/fixed/k", "", "X-Amz-Copy-Source: /bkt/k").is("403 AccessDenied")
	c.do("POST /refs?delete", "<Delete><Object><Key>fixed/k</Key></Object></Delete>").says("Code: AccessDenied")
	if n := c.requests.Load() - before; n != 0 {
		t.Errorf("%d requests reached the bucket", n)
	}
}

func TestALinkedBucketDecidesOnEncryptionAndKeepsItsCredentialsToItself(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	const encryption = "x-amz-server-side-encryption"
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("ETag", `"1"`)
		w.Header().Set("Content-Length", "0")
		if r.Header.Get(encryption) == "aws:kms" || r.URL.Path == "/refs/encrypted" {
			w.Header().Set(encryption, "aws:kms")
		}
		return true
	})
	c.do("PUT /refs/k", "", encryption+": aws:kms").has(encryption + ": aws:kms")
	c.do("PUT /refs/k", "", encryption+": AES256").is("200").has(encryption + ": ")
	c.do("GET /refs/encrypted", "").has(encryption + ": aws:kms")
	c.do("GET /refs/plain", "").is("200").has(encryption + ": ")
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/encrypted").is("200").has(encryption + ": ")
	c.do("GET /bkt/copy", "").is("200").has(encryption + ": ")

	for code, want := range map[string]string{"SignatureDoesNotMatch": "503 ServiceUnavailable", "AccessDenied": "403 AccessDenied"} {
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path != "/refs/k" {
				return false
			}
			w.WriteHeader(http.StatusForbidden)
			fmt.Fprintf(w, "<Error><Code>%s</Code><Message>SECRET</Message><CanonicalRequest>SECRET</CanonicalRequest></Error>", code)
			return true
		})
		if answer := c.do("PUT /refs/k", "x").is(want); strings.Contains(answer.body, "SECRET") {
			t.Errorf("the client was told %s", answer.body)
		}
	}
}

func TestTheStoresOwnBucketIsKnownByItsID(t *testing.T) {
	t.Parallel()
	c := newUnvettedLinkRig(t)
	c.direct.do("PUT /refs/epochs/1", `{"store": "STORE-ID"}`).is("200")
	if err := c.links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID"); !errors.Is(err, linked.ErrOwnBucket) {
		t.Errorf("got %v", err)
	}
	c.do("DELETE /refs/epochs/1", "").is("503 ServiceUnavailable")
}

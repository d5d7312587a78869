package s3api_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"mayfly/internal/object"
	"mayfly/internal/s3api"
	"mayfly/internal/store"
)

const (
	sse    = "x-amz-server-side-encryption: "
	sseKey = "x-amz-server-side-encryption-aws-kms-key-id: "
	keyARN = "arn:aws:kms:us-east-1:111122223333:key/1234abcd"
)

func bucketApplies(algorithm, key string) func(*s3api.Config) {
	return func(c *s3api.Config) {
		c.DefaultEncryption = func(context.Context) (object.Encryption, error) {
			return object.Encryption{Algorithm: algorithm, KeyID: key}, nil
		}
	}
}

func TestOnlyTheBucketsOwnEncryptionIsAccepted(t *testing.T) {
	_, c := withBucket(t, bucketApplies("aws:kms", keyARN))
	for _, asked := range [][]string{{sse + "aws:kms"}, {sse + "aws:kms", sseKey + keyARN}, {sse + "aws:kms", sseKey + "1234abcd"}} {
		c.do("PUT /bkt/k", "kept", asked...).is("200").has(sse+"aws:kms", sseKey+keyARN)
	}
	for _, asked := range [][]string{{sse + "AES256"}, {sse + "rot13"}, {sseKey + keyARN}, {sse + "AES256", sseKey + keyARN},
		{sse + "aws:kms", sseKey + "abcd"}, {sse + "aws:kms", sseKey + "alias/mine"}} {
		c.do("PUT /bkt/k", "lost", asked...).is("400 InvalidArgument").has(sse)
		c.do("POST /bkt/k?uploads", "", asked...).is("400 InvalidArgument")
		c.do("PUT /bkt/copy", "", append(asked, "x-amz-copy-source: bkt/k")...).is("400 InvalidArgument")
	}
	c.do("PUT /bkt/k", "lost", sse+"aws:kms", "x-amz-server-side-encryption-context: e30=").is("501 NotImplemented")
	c.do("GET /bkt/k", "", "x-amz-server-side-encryption-customer-key: k").is("501 NotImplemented")
	c.do("GET /bkt/k", "").holds("kept").has(sse, sseKey)
}

// The bucket may have been moved or restored since the write, in whole or in part.
func TestNoAnswerRepeatsAnEncryptionThatWasConfirmedEarlier(t *testing.T) {
	_, c := withBucket(t, bucketApplies("AES256", ""))
	c.do("PUT /bkt/whole", "bytes", sse+"AES256").is("200").has(sse + "AES256")
	upload := c.begin(sse + "AES256")
	c.do("PUT "+upload+"&partNumber=1", "bytes").is("200").has(sse + "AES256")
	c.do("POST "+upload, chosen(1, "bytes")).is("200").has(sse)
	c.do("PUT /bkt/copy", "", "x-amz-copy-source: bkt/whole").is("200").has(sse)
	for _, key := range []string{"whole", "k", "copy"} {
		c.do("HEAD /bkt/"+key, "").is("200").has(sse)
		c.do("GET /bkt/"+key, "").holds("bytes").has(sse)
	}
}

func TestACopyClaimsOnlyWhatItsBytesHave(t *testing.T) {
	s, before := withBucket(t, bucketApplies("aws:kms", keyARN))
	before.do("PUT /bkt/plain", "bytes").is("200").has(sse)
	before.do("PUT /bkt/old", "bytes", sse+"aws:kms").is("200")
	c := s.gateway(bucketApplies("AES256", ""))
	c.do("PUT /bkt/new", "bytes", sse+"AES256").is("200")
	for _, step := range []struct {
		from, header, algorithm string
		segments                int64
	}{
		{"plain", "Cache-Control: none", "", 0},
		{"old", "Cache-Control: none", "", 0},
		{"old", "x-amz-checksum-algorithm: SHA256", "", 0}, // written anew, and into the log
		{"plain", sse + "AES256", "AES256", 1},
		{"old", sse + "AES256", "AES256", 1},
		{"new", sse + "AES256", "AES256", 1},
	} {
		written := s.tier.writes.Load()
		c.do("PUT /bkt/copy", "", "x-amz-copy-source: bkt/"+step.from, step.header).is("200").has(sse+step.algorithm, sseKey)
		c.do("GET /bkt/copy", "").holds("bytes").has(sse, sseKey)
		if n := s.tier.writes.Load() - written; n != step.segments {
			t.Errorf("%+v wrote %d segments", step, n)
		}
	}
	c.do("PUT /bkt/old", "", "x-amz-copy-source: bkt/old", sse+"AES256").is("200").has(sse + "AES256")
}

func TestEncryptingAnObjectInPlaceUndoesNoWrite(t *testing.T) {
	s, c := withBucket(t, bucketApplies("AES256", ""))
	b, err := s.other.Bucket(t.Context(), "bkt")
	must(t, err)
	for _, meanwhile := range []struct{ line, copyGets, keyHolds string }{
		{"PUT /bkt/k", "200", "200"},
		{"DELETE /bkt/k", "404 NoSuchKey", "404 NoSuchKey"},
	} {
		c.do("PUT /bkt/k", strings.Repeat("old", 100_000)).is("200")
		old, err := s.other.Get(t.Context(), b.BucketRef, "k")
		must(t, err)
		s.tier.open.Store(new(opener(func(ctx context.Context, _ bool) (store.Stream, error) {
			c.do(meanwhile.line, "")
			return old.Open(ctx, 0, old.Version.Size, store.Intent{})
		})))
		c.do("PUT /bkt/k", "", "x-amz-copy-source: bkt/k", sse+"AES256").is(meanwhile.copyGets)
		s.tier.open.Store(nil)
		must(t, old.Close())
		if got := c.do("GET /bkt/k", "").is(meanwhile.keyHolds).has(sse); got.status == http.StatusOK {
			got.holds("")
		}
	}
}

func TestARememberedLinkedObjectClaimsNoEncryption(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set(object.EncryptionHeader, "AES256")
		return false
	})
	for key, claim := range map[string]string{"k": "AES256", "fixed/k": ""} {
		c.direct.do("PUT /refs/"+key, "bytes").is("200")
		c.do("HEAD /refs/"+key, "").is("200")
		c.do("HEAD /refs/"+key, "").is("200").has(sse + claim)
	}
}

func TestARememberedLinkedObjectStillSaysWhyItsETagIsNoMD5(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set(object.EncryptionHeader, "aws:kms")
		w.Header().Set(object.EncryptionKeyHeader, "a key")
		return false
	})
	c.direct.do("PUT /refs/fixed/k", "bytes").is("200")
	for range 2 {
		c.do("HEAD /refs/fixed/k", "").is("200").has(sse+"aws:kms", object.EncryptionKeyHeader)
	}
}

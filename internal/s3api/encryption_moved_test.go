package s3api_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/object"
	"mayfly/internal/s3api"
)

// movedBucket encrypts new objects with AES256, but not those that were copied into it.
type movedBucket struct {
	copied sync.Map // by content
	down   atomic.Bool
	// sampled is set if the bucket had a sample of that encryption when it was copied.
	sampled atomic.Bool
	asked   atomic.Int64
}

func (b *movedBucket) serve(c *s3api.Config) {
	bucketApplies("AES256", "")(c)
	c.MayHaveLost = func(object.Encryption) bool { return b.sampled.Load() }
	c.HasEncryption = func(_ context.Context, segment string, _ object.Encryption) (bool, error) {
		b.asked.Add(1)
		if b.down.Load() {
			return false, errors.New("no answer")
		}
		_, copied := b.copied.Load(strings.Split(segment, "/")[1])
		return !copied, nil
	}
}

// afterAMove returns a new gateway of a store whose key "old" was encrypted before the move.
func afterAMove(t *testing.T) (*movedBucket, client) {
	s, before := withBucket(t, bucketApplies("AES256", ""))
	before.do("PUT /bkt/old", "bytes", sse+"AES256").is("200")
	b, err := s.other.Bucket(t.Context(), "bkt")
	must(t, err)
	old, err := s.other.Head(t.Context(), b.BucketRef, "old")
	must(t, err)
	moved := &movedBucket{}
	moved.copied.Store(old.Content.String(), true)
	time.Sleep(2 * time.Millisecond) // so that later versions have a later date
	return moved, s.gateway(moved.serve)
}

func TestAMovedObjectClaimsNoEncryptionThatItHasLost(t *testing.T) {
	_, c := afterAMove(t)
	c.do("PUT /bkt/copy", "", "x-amz-copy-source: bkt/old").is("200").has(sse)
	c.do("HEAD /bkt/copy", "").is("200").has(sse)
	c.do("PUT /bkt/new", "bytes", sse+"AES256").is("200")
	c.do("HEAD /bkt/new", "").is("200").has(sse + "AES256")
	c.do("HEAD /bkt/old", "").is("200").has(sse)
	c.do("GET /bkt/old", "").holds("bytes").has(sse)
	c.do("PUT /bkt/old", "", "x-amz-copy-source: bkt/old", sse+"AES256").is("200")
	c.do("GET /bkt/old", "").holds("bytes").has(sse + "AES256")
}

func TestFewReadsAskTheBucketAboutEncryptionAndNoneNeedsIt(t *testing.T) {
	b := &movedBucket{}
	_, c := withBucket(t, b.serve)
	c.do("PUT /bkt/plain", "bytes").is("200")
	c.do("GET /bkt/plain", "").holds("bytes").has(sse)
	for i := range 5 {
		c.do(fmt.Sprint("PUT /bkt/", i), "bytes", sse+"AES256").is("200")
		c.do(fmt.Sprint("GET /bkt/", i), "").holds("bytes").has(sse + "AES256")
	}
	if n := b.asked.Load(); n != 0 {
		t.Errorf("the bucket was asked %d times", n)
	}
	b.down.Store(true)
	s, c := withBucket(t, bucketApplies("AES256", ""))
	c.do("PUT /bkt/k", "bytes", sse+"AES256").is("200")
	s.gateway(b.serve).do("GET /bkt/k", "").holds("bytes").has(sse + "AES256")
}

// The ways to a false claim. Each returns the answer that must have none.
func askWhileTheBucketIsDown(b *movedBucket, c client) answer {
	b.down.Store(true)
	return c.do("HEAD /bkt/old", "")
}

func askForACopyOnceTheBucketEncryptsAgain(_ *movedBucket, c client) answer {
	c.do("PUT /bkt/new", "bytes", sse+"AES256").is("200")
	c.do("HEAD /bkt/new", "").is("200").has(sse + "AES256")
	c.do("PUT /bkt/copy", "", "x-amz-copy-source: bkt/old").is("200")
	return c.do("HEAD /bkt/copy", "")
}

func falseClaim(t *testing.T, sampled bool, ask func(*movedBucket, client) answer) error {
	b, c := afterAMove(t)
	b.sampled.Store(sampled)
	if claim := ask(b, c).is("200").header.Get(object.EncryptionHeader); claim != "" {
		return fmt.Errorf("it claims %s", claim)
	}
	return nil
}

func TestAMovedObjectClaimsNothingWhileTheBucketIsDown(t *testing.T) {
	must(t, falseClaim(t, true, askWhileTheBucketIsDown))
}

func TestACopyOfAMovedObjectClaimsNothingOnceTheBucketEncryptsAgain(t *testing.T) {
	must(t, falseClaim(t, true, askForACopyOnceTheBucketEncryptsAgain))
}

func TestAnObjectThatWasMovedWithoutASampleClaimsNothing(t *testing.T) {
	failure := errors.Join(falseClaim(t, false, askWhileTheBucketIsDown), falseClaim(t, false, askForACopyOnceTheBucketEncryptsAgain))
	knownissue.Expect(t, "bugs/move-keeps-a-claim-of-encryption.md", failure)
}

func TestARestoredObjectIsNotJudgedByAnOlderOneThatStayed(t *testing.T) {
	s, before := withBucket(t, bucketApplies("AES256", ""))
	before.do("PUT /bkt/stayed", "bytes", sse+"AES256").is("200")
	before.do("PUT /bkt/restored", "bytes", sse+"AES256").is("200")
	ref, err := s.other.Bucket(t.Context(), "bkt")
	must(t, err)
	restored, err := s.other.Head(t.Context(), ref.BucketRef, "restored")
	must(t, err)
	b := &movedBucket{}
	b.copied.Store(restored.Content.String(), true)
	c := s.gateway(b.serve)
	c.do("PUT /bkt/copy", "", "x-amz-copy-source: bkt/restored").is("200")
	for range 2 {
		c.do("HEAD /bkt/stayed", "").is("200").has(sse + "AES256")
		c.do("HEAD /bkt/restored", "").is("200").has(sse)
		c.do("HEAD /bkt/copy", "").is("200").has(sse)
		b.down.Store(true)
	}
	if n := b.asked.Load(); n != 2 {
		t.Errorf("the bucket was asked %d times about two contents", n)
	}
}

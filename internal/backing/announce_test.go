package backing_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/stripe"
)

// announcingRig is a server that verifies checksums, and one segment for it.
type announcingRig struct {
	bucket    *backing.Announcing
	announced *backing.Announced
	key       string
	body      []byte

	mu                 sync.Mutex
	requests, received int
	stored             []byte
	refusals           int // how many of the next requests are throttled at once
}

func newAnnouncingRig(t *testing.T) *announcingRig {
	key := stripe.NewKey("secret")
	s := stripe.NewBlob(stripe.NewContentID(), 1<<20, stripe.Shape{Data: 4, Rows: 64, Key: key.ID}).Stripe(0)
	segment, data := s.Segments()[0], make([]byte, s.Size)
	r := &announcingRig{key: segment.Key, body: make([]byte, segment.Size)}
	rand.Read(data)
	key.Deal(s.Whole(), data, slices.Collect(slices.Chunk(r.body, s.ChunkSize())))
	ours := func(context.Context, int, backing.Bucket) error { return nil }
	r.bucket = backing.WithAnnouncing(backing.WithGuard(serve(t, r.handle), ours))
	r.announced = r.bucket.Announce(s, segment, backing.AnyEncryption)
	t.Cleanup(func() {
		r.announced.Withdraw()
		time.Sleep(time.Second) // the server lingers over the connection of an unfinished body
	})
	return r
}

func (r *announcingRig) Write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.received += len(p)
	return len(p), nil
}

func (r *announcingRig) handle(w http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodPut { // a probe
		return
	}
	r.mu.Lock()
	r.requests++
	r.refusals--
	refused := r.refusals >= 0
	r.mu.Unlock()
	if refused {
		http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		return
	}
	body, _ := io.ReadAll(io.TeeReader(request.Body, r)) // as servers do that take a broken connection for the end
	if backing.ChecksumOf(body) != request.Header.Get("X-Amz-Checksum-Crc32c") || request.Header.Get("If-None-Match") != "*" {
		http.Error(w, "<Error><Code>BadDigest</Code></Error>", http.StatusBadRequest)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stored = body
}

func (r *announcingRig) expect(t *testing.T, requests, received int, stored bool) {
	t.Helper()
	time.Sleep(150 * time.Millisecond) // the guard spaces its checks of new connections
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.requests != requests || r.received != received || bytes.Equal(r.stored, r.body) != stored {
		t.Errorf("%d requests have brought %d bytes, and %d are stored", r.requests, r.received, len(r.stored))
	}
}

func (r *announcingRig) put(t *testing.T, b backing.Bucket) {
	t.Helper()
	if err := b.Put(t.Context(), r.key, backing.AnyEncryption, r.body[:150_000], r.body[150_000:]); err != nil {
		t.Error(err)
	}
}

func TestAPutTakesOverTheRequestThatOffersHaveOpened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newAnnouncingRig(t)
		r.announced.Offer(t.Context(), [][]byte{r.body[:100_000]})
		r.expect(t, 1, 100_000, false)
		r.announced.Offer(t.Context(), [][]byte{r.body[:120_000], r.body[120_000:200_000]})
		r.expect(t, 1, 200_000, false)
		r.put(t, r.bucket)
		r.expect(t, 1, len(r.body), true)
	})
}

func TestOffersAloneStoreNothing(t *testing.T) {
	for name, giveUp := range map[string]func(*backing.Announced){
		"stopped": (*backing.Announced).StopOffering,
		"expired": func(*backing.Announced) { time.Sleep(stall * 3 / 4) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newAnnouncingRig(t)
				r.announced.Offer(t.Context(), [][]byte{r.body[:100_000]})
				r.announced.Offer(t.Context(), [][]byte{r.body})
				r.expect(t, 1, 100_000, false)
				giveUp(r.announced)
				r.announced.Offer(t.Context(), [][]byte{r.body[:200_000]})
				r.expect(t, 1, 100_000, false)
				r.put(t, r.bucket)
				r.expect(t, 2, 100_000+len(r.body), true)
			})
		})
	}
}

func TestAnOpenRequestThatWasRefusedIsAPutsFirstTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newAnnouncingRig(t)
		r.refusals = 1
		r.announced.Offer(t.Context(), [][]byte{r.body[:100_000]})
		r.expect(t, 1, 0, false)
		r.put(t, backing.WithRetry(r.bucket))
		r.expect(t, 2, len(r.body), true)
	})
}

func TestTheBucketRefusesAnAnnouncedSegmentThatHasChangedInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newAnnouncingRig(t)
		r.body[12345] ^= 1
		if err := r.bucket.Put(t.Context(), r.key, backing.AnyEncryption, r.body); err == nil || errors.Is(err, backing.ErrThrottled) {
			t.Errorf("the Put returned %v", err)
		}
		r.expect(t, 1, len(r.body), false)
	})
}

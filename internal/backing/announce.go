package backing

import (
	"context"
	"sync"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// This file lets a segment's PUT begin while its bytes still arrive from a client.
//
// A segment is whole columns, and every column ends in the stripe's last row. So only the first column can leave early. But
// that is a third or a half of the segment, and the request has been signed and has its connection by then.
//
//  1. The writer announces the segment. Its size and checksum follow from its stripe alone.
//  2. It offers the start of the segment, as that grows. The first offer opens the request.
//  3. With the whole stripe in hand and its turn at the bucket, it calls Put as for any segment. That call passes through
//     the wrappers that retry, queue and hedge it, and its first try to arrive here takes over the open request.
//
// No offer includes a segment's last byte, and the bucket verifies the checksum. So only a Put can make a segment exist.
// See journal/segments-of-a-part.md.

// longestOpen is how long an open request waits for its Put. It is too short for the request to be taken for stalled.
const longestOpen = 600 * time.Millisecond

// Announcing is a bucket whose segments may be announced. Put it inside every wrapper that repeats or times a Put.
type Announcing struct {
	Bucket
	announced sync.Map // *Announced, by key
}

// WithAnnouncing takes a bucket that WithGuard returned.
func WithAnnouncing(guarded Bucket) *Announcing { return &Announcing{Bucket: guarded} }

// Announced is a segment that is about to be Put.
type Announced struct {
	bucket   *Announcing
	key      string
	size     int64
	checksum string
	required object.Encryption

	mu     sync.Mutex
	open   *openRequest // nil before the first offer, and once it has been taken
	closed bool         // to offers
}

// openRequest is a PUT that waits for the rest of its body.
type openRequest struct {
	body   *loan
	cancel context.CancelFunc
	expiry *time.Timer
	result chan error
}

// Announce says that a segment of a stripe will be Put with that encryption. That Put then need not read the
// bytes for their checksum. Call Withdraw when it has returned, or will not be made.
func (b *Announcing) Announce(s stripe.Stripe, segment stripe.Segment, required object.Encryption) *Announced {
	a := &Announced{bucket: b, key: segment.Key, size: segment.Size, checksum: encodeChecksum(s.SegmentSum(segment)), required: required}
	b.announced.Store(a.key, a)
	return a
}

// Offer sends the start of the segment, which includes what was offered before. It does not block. The buffers
// are in use until StopOffering, Withdraw or Put has returned. Offer nothing until the bucket has passed the tests of Vetted.
func (a *Announced) Offer(ctx context.Context, start [][]byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed || totalSize(start) >= a.size {
		return
	}
	if a.open == nil {
		ctx, cancel := context.WithCancel(ctx)
		open := &openRequest{body: newLoan(a.size), cancel: cancel, expiry: time.AfterFunc(longestOpen, a.StopOffering), result: make(chan error, 1)}
		go func() { open.result <- a.send(ctx, open.body) }()
		a.open = open
	}
	a.open.body.extend(start)
}

// StopOffering gives up the open request, if there is one. The segment can still be Put.
func (a *Announced) StopOffering() {
	a.mu.Lock() // throughout, so that no caller returns while another has yet to take the buffers back
	defer a.mu.Unlock()
	if open := a.takeOpen(); open != nil {
		open.abandon()
	}
}

// Withdraw forgets the segment.
func (a *Announced) Withdraw() {
	a.StopOffering()
	a.bucket.announced.Delete(a.key)
}

// takeOpen returns the open request to the first who asks, and otherwise nil. The caller holds a.mu.
func (a *Announced) takeOpen() *openRequest {
	open := a.open
	a.open, a.closed = nil, true
	if open != nil {
		open.expiry.Stop()
	}
	return open
}

func (r *openRequest) abandon() {
	r.cancel()
	r.body.end()
}

func (a *Announced) send(ctx context.Context, body *loan) error {
	defer body.end()
	g := Servers(a.bucket.Bucket)[PlaceOf(a.bucket.Bucket, a.key)].(guarded)
	return g.send(ctx, renewBefore(), func(checked Bucket) error {
		return checked.(*S3).putSegment(ctx, a.key, a.required, a.checksum, body)
	})
}

// Put implements Bucket.
func (b *Announcing) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	found, _ := b.announced.Load(key)
	a, _ := found.(*Announced)
	if a == nil || a.required != required || a.size != totalSize(body) {
		return b.Bucket.Put(ctx, key, required, body...)
	}
	a.mu.Lock()
	open := a.takeOpen()
	a.mu.Unlock()
	if open == nil {
		return a.send(ctx, lend(body))
	}
	defer open.abandon()
	defer context.AfterFunc(ctx, open.abandon)()
	open.body.extend(body)
	return <-open.result
}

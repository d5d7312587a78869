package agent_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

// Long objects here repeat a random block, and are never held whole. Under the race
// detector, one touch of a large slice stops the whole test process for seconds.

// period is a prime, so that a frame in the wrong place does not hold the right bytes.
const period = 262_147

// pattern reads the bytes [from, to) of a block that repeats for ever.
type pattern struct {
	block    []byte
	from, to int64
}

func newPattern(size int64) *pattern { return &pattern{block: random(period), to: size} }

func (p *pattern) cut(from, to int64) *pattern { return &pattern{p.block, from, to} }

func (p *pattern) Read(buffer []byte) (int, error) {
	if p.from == p.to {
		return 0, io.EOF
	}
	n := copy(buffer[:min(int64(len(buffer)), p.to-p.from)], p.block[p.from%period:])
	p.from += int64(n)
	return n, nil
}

func (p *pattern) WriteTo(w io.Writer) (int64, error) {
	return io.CopyBuffer(struct{ io.Writer }{w}, struct{ io.Reader }{p}, make([]byte, 100_000))
}

func (p *pattern) Close() error { return nil }

// repeatingTier keeps only the first period of each blob.
type repeatingTier struct {
	storetest.Tier
	hold   sync.RWMutex                  // keeps writes waiting while it is locked
	refuse atomic.Bool                   // fails the next write, as an outage of the bucket would
	blocks sync.Map                      // by stripe.Blob
	start  atomic.Pointer[chan struct{}] // if set, a stream from offset 0 writes nothing until it is closed
	queue  atomic.Int64                  // for how long a stream that has been opened waits for its turn at the link
	drip   atomic.Bool                   // streams that are opened send a byte a second
	opened atomic.Int64                  // bytes of all streams
	rests  atomic.Int64                  // streams that begin in mid-object, and are longer than several blocks
	linked linkedKey
	// afterBody, if set, decides when and how a write ends whose body has been read.
	afterBody atomic.Pointer[func(stripe.Blob) error]
}

func (t *repeatingTier) Write(_ context.Context, blob stripe.Blob, _ store.Writer, body io.Reader) error {
	if t.refuse.Swap(false) {
		return object.ErrUnavailable
	}
	t.hold.RLock()
	defer t.hold.RUnlock()
	block := make([]byte, min(blob.Size, period))
	if _, err := io.ReadFull(body, block); err != nil {
		return err
	}
	t.blocks.Store(blob, block)
	storetest.StoreZeros(t.Bucket.(*backingtest.Fake), blob)
	_, err := io.CopyN(io.Discard, body, blob.Size-int64(len(block)))
	if after := t.afterBody.Load(); after != nil && err == nil {
		return (*after)(blob)
	}
	return err
}

func (t *repeatingTier) Open(ctx context.Context, blobs []stripe.Blob, offset, length int64, _ store.Intent) (store.Stream, error) {
	if blobs[0].Stripe(0).ID.Linked() {
		return t.linked.open(blobs[0], offset, length)
	}
	block, _ := t.blocks.Load(blobs[0])
	t.opened.Add(length)
	if offset > 0 && length > long/4 {
		t.rests.Add(1)
	}
	if start := t.start.Load(); start != nil && offset == 0 {
		return stalled{&pattern{block.([]byte), 0, length}, *start}, nil
	}
	if t.drip.Load() {
		return dripping{&pattern{block.([]byte), offset, offset + length}, ctx}, nil
	}
	return queued{&pattern{block.([]byte), offset, offset + length}, ctx, time.Duration(t.queue.Load())}, nil
}

type stalled struct {
	*pattern
	until chan struct{}
}

func (s stalled) WriteTo(w io.Writer) (int64, error) {
	<-s.until
	return s.pattern.WriteTo(w)
}

// dripping is a stream that never ends, and that no agent gives up.
type dripping struct {
	*pattern
	ctx context.Context
}

func (d dripping) WriteTo(w io.Writer) (sent int64, _ error) {
	for ; sleep.For(d.ctx, time.Second); sent++ {
		if _, err := d.cut(d.from+sent, d.from+sent+1).WriteTo(w); err != nil {
			return sent, err
		}
	}
	return sent, d.ctx.Err()
}

// queued is a stream that waits before it writes.
type queued struct {
	*pattern
	ctx  context.Context
	wait time.Duration
}

func (q queued) WriteTo(w io.Writer) (int64, error) {
	sleep.For(q.ctx, q.wait)
	return q.pattern.WriteTo(w)
}

func (s *site) longRequest(line string, body *pattern, headers ...string) *http.Request {
	r := s.request(line, nil, headers...)
	r.Body, r.GetBody, r.ContentLength = body.cut(body.from, body.to), nil, body.to-body.from
	return r
}

func (s *site) putLong(path string, size int64) *pattern {
	s.t.Helper()
	data := newPattern(size)
	s.send(s.longRequest("PUT "+path, data)).is(200)
	return data
}

// expect reads an answer to its end.
func (s *site) expect(response *http.Response, status int, want *pattern) {
	s.t.Helper()
	if response.StatusCode != status || response.ContentLength != want.to-want.from {
		s.t.Fatalf("got %d with %d bytes, want %d with %d", response.StatusCode, response.ContentLength, status, want.to-want.from)
	}
	want = want.cut(want.from, want.to)
	got, wanted := make([]byte, 64<<10), make([]byte, 64<<10)
	for want.from < want.to {
		n, _ := want.Read(wanted)
		if _, err := io.ReadFull(response.Body, got[:n]); err != nil || !bytes.Equal(got[:n], wanted[:n]) {
			s.t.Fatalf("the body is wrong just before byte %d: %v\n%s", want.from, err, s.log.String())
		}
	}
}

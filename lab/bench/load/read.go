package load

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/lab/bench/payload"
)

const bufferSize = 256 << 10

// Object is what a reader expects to find under a key.
type Object struct {
	Key     string
	Size    int64
	Content payload.Content
}

// NewObject makes up an object. Keys are spread over 256 prefixes, so that a plain bucket is measured at its best.
func NewObject(seed uint64, size int64) Object {
	return Object{Key: fmt.Sprintf("%02x/%016x", byte(seed), seed), Size: size, Content: payload.Content(seed)}
}

// Request is one GET of a read.
type Request struct {
	// ID is the store's x-amz-request-id, if it gave one.
	ID    string
	Range string

	Sent, FirstByte time.Time
}

// Trace says how a read went.
type Trace struct {
	// FirstByte is when the first byte of any of its requests arrived.
	FirstByte time.Time
	// Last is the request that ended last, and so the one that the reader waited for.
	Last Request
}

// Reader reads objects from a store, and checks every byte. It may be used concurrently.
type Reader struct {
	store   Store
	buffers sync.Pool
	checked atomic.Int64
}

// NewReader returns a Reader that has read nothing yet.
func NewReader(store Store) *Reader {
	return &Reader{store: store, buffers: sync.Pool{New: func() any { return new([bufferSize]byte) }}}
}

// Checked returns the bytes read and checked so far.
func (r *Reader) Checked() int64 { return r.checked.Load() }

// Read reads the object through one endpoint. If the store gives other bytes than the object's,
// the error is a payload.ErrWrongBytes.
func (r *Reader) Read(ctx context.Context, endpoint int, object Object, shape Shape) (Trace, error) {
	read := reading{Reader: r, object: object, endpoint: endpoint, shape: shape}
	if err := read.run(ctx); err != nil {
		return Trace{}, fmt.Errorf("%s through endpoint %d: %w", object.Key, endpoint, err)
	}
	return read.trace, nil
}

// reading is one read of an object, in all its requests.
type reading struct {
	*Reader
	object   Object
	endpoint int
	shape    Shape

	mu    sync.Mutex
	trace Trace
}

func (r *reading) run(ctx context.Context) error {
	size := r.object.Size
	if r.shape.Head {
		got, err := r.store.Head(ctx, r.endpoint, r.object.Key)
		if err != nil {
			return err
		}
		if got != size {
			return fmt.Errorf("%w: HEAD says %d of them, not %d", payload.ErrWrongBytes, got, size)
		}
	}
	if r.shape.NoBody {
		r.trace.FirstByte = time.Now()
		return nil
	}
	switch seek := r.shape.Seek; {
	case seek < 0:
		return r.fetch(ctx, fmt.Sprintf("bytes=%d", seek), size+seek, -seek)
	case seek > 0:
		offset := rand.Int64N(size - seek + 1)
		return r.fetch(ctx, fmt.Sprintf("bytes=%d-%d", offset, offset+seek-1), offset, seek)
	case r.shape.Region > 0:
		wanted := r.shape.bytesOf(size)
		return r.fetchFrom(ctx, rand.Int64N(size-wanted+1), wanted)
	}
	if r.shape.Streams <= 1 || size < r.shape.RangeSize {
		return r.fetch(ctx, "", 0, size)
	}
	streams, ctx := errgroup.WithContext(ctx)
	streams.SetLimit(r.shape.Streams)
	step := cmp.Or(r.shape.RangeSize, (size-1)/int64(r.shape.Streams)+1)
	for offset := int64(0); offset < size; offset += step {
		length := min(step, size-offset)
		fetch := func() error {
			return r.fetch(ctx, fmt.Sprintf("bytes=%d-%d", offset, offset+length-1), offset, length)
		}
		if offset > 0 || !r.shape.FirstAlone {
			streams.Go(fetch)
		} else if err := fetch(); err != nil {
			return err
		}
	}
	return streams.Wait()
}

// fetch makes one request, and checks the length bytes that it should begin with.
func (r *reading) fetch(ctx context.Context, byteRange string, offset, length int64) error {
	endpoint := r.endpoint
	if r.shape.Spread {
		endpoint = rand.IntN(r.store.Endpoints())
	}
	request := Request{Range: byteRange, Sent: time.Now()}
	body, announced, err := r.store.Get(ctx, endpoint, r.object.Key, byteRange)
	if err != nil {
		return err
	}
	defer body.Close()
	if identified, ok := body.(interface{ RequestID() string }); ok {
		request.ID = identified.RequestID()
	}
	want := length
	if byteRange == "" || strings.HasSuffix(byteRange, "-") {
		want = r.object.Size - offset
	}
	if announced != want {
		return fmt.Errorf("%w: %d announced for %q, not %d", payload.ErrWrongBytes, announced, byteRange, want)
	}
	request.FirstByte, err = r.consume(body, offset, length)
	if err != nil {
		return err
	}
	r.noteEnd(request)
	return nil
}

func (r *reading) noteEnd(request Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.trace.Last = request
	if r.trace.FirstByte.IsZero() || request.FirstByte.Before(r.trace.FirstByte) {
		r.trace.FirstByte = request.FirstByte
	}
}

func (r *reading) consume(body io.Reader, offset, length int64) (firstByte time.Time, _ error) {
	buffer := r.buffers.Get().(*[bufferSize]byte)
	defer r.buffers.Put(buffer)
	began := time.Now()
	for done := int64(0); done < length; {
		n, err := body.Read(buffer[:min(bufferSize, length-done)])
		if done == 0 && n > 0 {
			firstByte = time.Now()
		}
		if err := r.object.Content.Check(buffer[:n], offset+done); err != nil {
			return firstByte, err
		}
		r.checked.Add(int64(n))
		done += int64(n)
		if err != nil && done < length {
			return firstByte, fmt.Errorf("after %d of %d bytes: %w", done, length, err)
		}
		if r.shape.Pace > 0 {
			time.Sleep(time.Until(began.Add(time.Duration(float64(done) / r.shape.Pace * float64(time.Second)))))
		}
	}
	return firstByte, nil
}

package ahead

// The kernel has only two requests for a file under way, so whatever is done between a request and its answer slows the
// reader down. So a long range is read into buffers beforehand, and the kernel copies straight from those.

import (
	"cmp"
	"context"
	"io"
	"sync"
	"sync/atomic"
)

const (
	buffers    = 3
	bufferSize = 512 << 10
)

// Bytes are some of a file's.
type Bytes struct {
	Data   []byte
	lender *buffer
}

// Done ends the use of Data.
func (b Bytes) Done() { b.lender.release() }

type buffer struct {
	space [bufferSize]byte
	users atomic.Int32
}

var spareBuffers = sync.Pool{New: func() any { return new(buffer) }}

// release may be called on nil.
func (b *buffer) release() {
	if b != nil && b.users.Add(-1) == 0 {
		spareBuffers.Put(b)
	}
}

// buffered is a body that is read ahead. It is for one goroutine at a time, except for Close.
type buffered struct {
	io.Closer
	filled  chan Bytes
	err     error // valid once filled is closed
	current Bytes // what is left of one
}

func newBuffered(ctx context.Context, body io.ReadCloser) *buffered {
	b := &buffered{Closer: body, filled: make(chan Bytes, buffers)}
	go func() {
		defer close(b.filled)
		for b.err == nil {
			next := spareBuffers.Get().(*buffer)
			next.users.Store(1)
			n, err := io.ReadFull(body, next.space[:])
			select {
			case b.filled <- Bytes{next.space[:n], next}:
			case <-ctx.Done():
			}
			b.err = cmp.Or(ctx.Err(), err)
		}
	}()
	return b
}

// next returns the bytes that are left in a buffer. There are none only at the end.
func (b *buffered) next() []byte {
	for more := true; more && len(b.current.Data) == 0; {
		b.current.Done()
		b.current, more = <-b.filled
	}
	return b.current.Data
}

func (b *buffered) Read(p []byte) (int, error) {
	next := b.next()
	if len(next) == 0 {
		return 0, b.err
	}
	n := copy(p, next)
	b.current.Data = next[n:]
	return n, nil
}

// lend returns the next n bytes if one buffer has them all, and else none.
func (b *buffered) lend(n int) Bytes {
	next := b.next()
	if len(next) < n {
		return Bytes{}
	}
	b.current.Data = next[n:]
	b.current.lender.users.Add(1)
	return Bytes{next[:n], b.current.lender}
}

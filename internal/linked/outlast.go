package linked

// This file lets a download finish although its object is replaced or deleted, as a GET of the bucket itself would.
//
// The data path takes one range after another, from memory or from the bucket. After an overwrite the bucket has none
// of them, and memory may lose its own at any time. So before its first byte is sent, a download secures all the rest:
//
//   - A short one is taken in whole, on the scratch disk. If it is warm, that costs the bucket nothing.
//   - A long one opens a spare GET of the same bytes, and leaves it unread. It is finished from that if need be.
//   - One that can have neither fails with object.ErrChanged, and its caller passes it on to the bucket.
//
// Objects under an immutable prefix need none of this. See journal/bugs/linked-overwrite-breaks-download.md.

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/base/buffer"
	"mayfly/internal/base/sleep"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/object"
)

// These are round numbers. The journal has what the first costs.
const (
	// maxTaken is the longest download that is taken in whole, and takenAtOnce how much of them a gateway holds.
	maxTaken    = 32 << 20
	takenAtOnce = 2 << 30
	// takeTime is how long a client waits for that, once the first bytes have come.
	takeTime = 1500 * time.Millisecond
	// maxSpares is how many spare GETs a gateway holds. Each has a socket and its buffer.
	maxSpares = 1024
	// A spare is replaced after spareLife, since S3 closes a connection that is not read. It is also replaced when it
	// is spareLag behind its download, since the client would have to wait while those bytes are skipped.
	spareLife  = 5 * time.Second
	spareLag   = 256 << 20
	spareCheck = 250 * time.Millisecond
)

var errTooSlowToTake = errors.New("the download is too slow to be taken in whole")

// Stream is a range of an object, as the data path gives it.
type Stream interface {
	io.ReadCloser
	io.WriterTo
}

// Immutable reports whether the operator has promised that a key's object stays.
func (b *Bucket) Immutable(key string) bool { return b.covers(key) }

// Outlast returns the bytes that open gives, which are a range of the version at an origin. Its WriteTo goes on to
// their end whatever happens to the key. It may call open twice.
func (b *Bucket) Outlast(ctx context.Context, encodedOrigin string, first, length int64, open func() (Stream, error)) (Stream, error) {
	var o origin
	if err := json.Unmarshal([]byte(encodedOrigin), &o); err != nil {
		return nil, err
	}
	fits := length <= spool.BlockSize || length <= maxTaken && b.set.config.Spool.HasRoom()
	if fits && b.set.taken.TryAcquire(length) {
		whole, err := b.set.takeWhole(length, open)
		if !errors.Is(err, errTooSlowToTake) && !errors.Is(err, spool.ErrFailed) {
			return whole, err
		}
	}
	if !b.set.spares.TryAcquire(1) {
		return nil, object.ErrChanged
	}
	s := &sparedStream{bucket: b, origin: o, first: first, length: length}
	if err := s.start(ctx, open); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// takeWhole gives back its share of Set.taken when it fails, or when its stream is closed.
func (s *Set) takeWhole(length int64, open func() (Stream, error)) (Stream, error) {
	t := takenStream{Buffer: s.config.Spool.NewBuffer(), release: sync.OnceFunc(func() { s.taken.Release(length) })}
	t.JobSize = length
	from, err := open()
	if err == nil {
		_, err = from.WriteTo(hasty{t.Buffer, time.Now().Add(takeTime)})
		from.Close()
	}
	if err == nil {
		err = t.Seal()
	}
	if err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

type takenStream struct {
	*spool.Buffer
	release func()
}

func (t takenStream) Close() error {
	t.Buffer.Close()
	t.release()
	return nil
}

// hasty takes no bytes after its deadline.
type hasty struct {
	to       *spool.Buffer
	deadline time.Time
}

func (h hasty) Write(p []byte) (int, error) {
	n, err := h.WriteBuffers(&net.Buffers{p})
	return int(n), err
}

func (h hasty) WriteBuffers(buffers *net.Buffers) (int64, error) {
	if time.Now().After(h.deadline) {
		return 0, errTooSlowToTake
	}
	return h.to.WriteBuffers(buffers)
}

// sparedStream is a download with a spare GET. Offsets count from the download's first byte.
type sparedStream struct {
	Stream        // nil until it has been opened
	bucket        *Bucket
	origin        origin
	first, length int64
	client        io.Writer
	sent          atomic.Int64
	closed        sync.Once

	endSpares, stopTending context.CancelFunc
	tending                sync.WaitGroup
	// These belong to tend while it runs.
	spare   io.ReadCloser
	spareAt int64
}

// start opens the stream and the spare at the same time.
func (s *sparedStream) start(ctx context.Context, open func() (Stream, error)) error {
	spares, endSpares := context.WithCancel(ctx)
	tending, stopTending := context.WithCancel(spares)
	s.endSpares, s.stopTending = endSpares, stopTending
	var spareErr error
	s.tending.Go(func() { spareErr = s.renew(spares) })
	stream, err := open()
	if err != nil {
		return err
	}
	s.Stream = stream
	s.tending.Wait()
	if spareErr == nil {
		s.tending.Go(func() { s.tend(tending, spares) })
	}
	return spareErr
}

// renew opens a spare for the bytes that have yet to be sent, in place of the last.
func (s *sparedStream) renew(ctx context.Context) error {
	at := min(s.sent.Load(), s.length-1)
	answer, err := s.bucket.readRange(ctx, s.origin, Request{spare: true}, s.first+at, s.length-at)
	if err != nil {
		return err
	}
	if s.spare != nil {
		s.spare.Close()
	}
	s.spare, s.spareAt = answer.Body, at
	return nil
}

// tend keeps the spare fresh. Once no new one can be had, it reads the last in step with the download, to keep that open.
func (s *sparedStream) tend(ctx, spares context.Context) {
	for opened := time.Now(); sleep.For(ctx, spareCheck); {
		if time.Since(opened) < spareLife && s.sent.Load()-s.spareAt < spareLag {
			continue
		}
		err := s.renew(spares)
		if errors.Is(err, object.ErrChanged) {
			break
		}
		if err == nil {
			opened = time.Now()
		}
	}
	for ctx.Err() == nil && s.catchUp() == nil {
		sleep.For(ctx, spareCheck)
	}
}

func (s *sparedStream) catchUp() error {
	n, err := io.CopyN(io.Discard, s.spare, s.sent.Load()-s.spareAt)
	s.spareAt += n
	return err
}

func (s *sparedStream) WriteTo(client io.Writer) (int64, error) {
	s.client = client
	sent, err := s.Stream.WriteTo(s)
	if !errors.Is(err, object.ErrChanged) {
		return sent, err
	}
	s.Stream.Close()
	s.stopTending()
	s.tending.Wait()
	if err := s.catchUp(); err != nil {
		return sent, err
	}
	rest, err := io.Copy(client, s.spare)
	return sent + rest, err
}

func (s *sparedStream) Write(p []byte) (int, error) {
	n, err := s.WriteBuffers(&net.Buffers{p})
	return int(n), err
}

func (s *sparedStream) WriteBuffers(buffers *net.Buffers) (int64, error) {
	n, err := buffer.Drain(s.client, buffers)
	s.sent.Add(n)
	return n, err
}

func (s *sparedStream) Close() error {
	s.closed.Do(func() {
		s.endSpares()
		s.tending.Wait()
		if s.spare != nil {
			s.spare.Close()
		}
		if s.Stream != nil {
			s.Stream.Close()
		}
		s.bucket.set.spares.Release(1)
	})
	return nil
}

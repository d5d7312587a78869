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
// An agent that fetches in blocks does the like for itself (agent/outlast.go).
// Objects under an immutable prefix need none of this. See journal/bugs/linked-overwrite-breaks-download.md.

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"mayfly/internal/base/buffer"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/object"
	"mayfly/internal/spare"
)

// The journal has what the first costs.
const (
	// MaxTaken is the longest download that is taken in whole, and takenAtOnce how much of them a gateway holds.
	MaxTaken    = 32 << 20
	takenAtOnce = 2 << 30
	// takeTime is how long a client waits for that, once the first bytes have come.
	takeTime = 1500 * time.Millisecond
	// maxSpares is how many spare GETs a gateway holds. Each has a socket and its buffer.
	maxSpares = 1024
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
	fits := length <= spool.BlockSize || length <= MaxTaken && b.set.config.Spool.HasRoom()
	if fits && b.set.taken.TryAcquire(length) {
		whole, err := b.set.takeWhole(length, open)
		if !errors.Is(err, errTooSlowToTake) && !errors.Is(err, spool.ErrFailed) {
			return whole, err
		}
	}
	if !b.set.spares.TryAcquire(1) {
		return nil, object.ErrChanged
	}
	s := &sparedStream{release: sync.OnceFunc(func() { b.set.spares.Release(1) })}
	s.spare = spare.Start(ctx, length, func(ctx context.Context, at int64) (spare.GET, error) {
		body, err := b.openSpare(ctx, encodedOrigin, first+at, length-at)
		return spare.GET{ReadCloser: body}, err
	})
	stream, err := open()
	if err == nil {
		s.Stream = stream
		err = s.spare.Opened()
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Spare opens a spare GET for an agent. It counts as one of the gateway's until ctx ends.
func (b *Bucket) Spare(ctx context.Context, encodedOrigin string, first, length int64) (io.ReadCloser, error) {
	if !b.set.spares.TryAcquire(1) {
		return nil, object.ErrChanged
	}
	context.AfterFunc(ctx, func() { b.set.spares.Release(1) })
	return b.openSpare(ctx, encodedOrigin, first, length)
}

func (b *Bucket) openSpare(ctx context.Context, encodedOrigin string, first, length int64) (io.ReadCloser, error) {
	var o origin
	if err := json.Unmarshal([]byte(encodedOrigin), &o); err != nil {
		return nil, err
	}
	if o.Doubt == contested {
		return nil, object.ErrChanged
	}
	answer, err := b.readRange(ctx, o, Request{spare: true}, first, length)
	if err != nil {
		return nil, err
	}
	return answer.Body, nil
}

// takeWhole gives back its share of Set.taken when it fails, or when its stream is closed.
func (s *Set) takeWhole(length int64, open func() (Stream, error)) (Stream, error) {
	t := takenStream{Buffer: s.config.Spool.NewBuffer(), release: sync.OnceFunc(func() { s.taken.Release(length) })}
	t.JobSize = length
	from, err := open()
	if err == nil {
		_, err = from.WriteTo(deadlineWriter{t.Buffer, time.Now().Add(takeTime)})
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

// deadlineWriter takes no bytes after its deadline.
type deadlineWriter struct {
	to       *spool.Buffer
	deadline time.Time
}

func (h deadlineWriter) Write(p []byte) (int, error) { return buffer.WriteOne(h, p) }

func (h deadlineWriter) WriteBuffers(buffers *net.Buffers) (int64, error) {
	if time.Now().After(h.deadline) {
		return 0, errTooSlowToTake
	}
	return h.to.WriteBuffers(buffers)
}

// sparedStream is a download with a spare GET.
type sparedStream struct {
	Stream       // nil until it has been opened
	spare        *spare.Keeper
	release      func()
	client       io.Writer
	clientFailed bool
}

func (s *sparedStream) WriteTo(client io.Writer) (int64, error) {
	s.client = client
	sent, err := s.Stream.WriteTo(s)
	if err == nil || s.clientFailed { // the data path may fail in any way before it learns of an overwrite
		return sent, err
	}
	s.Stream.Close()
	rest, err := s.spare.Rest()
	if err != nil {
		return sent, err
	}
	more, err := io.Copy(client, rest)
	return sent + more, err
}

func (s *sparedStream) Write(p []byte) (int, error) { return buffer.WriteOne(s, p) }

func (s *sparedStream) WriteBuffers(buffers *net.Buffers) (int64, error) {
	n, err := buffer.Drain(s.client, buffers)
	s.spare.Advance(n)
	s.clientFailed = s.clientFailed || err != nil
	return n, err
}

func (s *sparedStream) Close() error {
	s.spare.Close()
	if s.Stream != nil {
		s.Stream.Close()
	}
	s.release()
	return nil
}

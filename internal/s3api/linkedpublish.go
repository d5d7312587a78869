package s3api

// This file lets a copy into a linked bucket begin before the store's bucket has answered.
//
// Bytes that will be stored must be the bucket's, since an instance is not trusted with what lasts (store.Intent.Stored). But the
// bucket takes as long to send a part as the link takes to receive it, and instances take a quarter of that. So the bytes are
// sent from memory while they are read from the bucket too, and the last one is held back until both have the same SHA-256.
// S3 ends an upload that is silent for 20 s, so the last few bytes follow the bucket's progress, however slow that is.
// See journal/publishing-to-a-link.md.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/datapath/trace"
	"mayfly/internal/store"
)

const (
	// The link receives less than leastChecked before the bucket has answered anyway.
	leastChecked = 1 << 20
	// An object that is older than likelyInMemory might be read from the bucket twice.
	likelyInMemory = 30 * time.Minute
	// For each heldShare bytes that the bucket has yet to send, one of memory's is held back. The wait for more is in steps of heldStep.
	heldShare = 256
	heldStep  = time.Second
)

var errMemoryDiffers = errors.New("memory's bytes of a copy's source are not the bucket's")

// checkedSource gives memory's bytes, but the last only if the bucket has the same.
type checkedSource struct {
	memory store.Stream
	left   int64
	// unread is how many bytes the bucket has yet to send, and ended is closed once it will send no more.
	unread atomic.Int64
	ended  chan struct{}
	sum    hash.Hash
	// stored waits for the hash of the bucket's bytes.
	stored  func() ([]byte, error)
	stop    func()
	differs bool
}

// isWorthChecking reports whether a copy's source had better be opened by openChecked.
func (c *linkedHandler) isWorthChecking(source *store.Reading, wanted span) bool {
	return c.copiesFrom.isInStore() && wanted.length >= leastChecked && time.Since(source.Version.Modified) < likelyInMemory
}

func (c *linkedHandler) openChecked(source *store.Reading, wanted span) (*checkedSource, error) {
	if err := c.copiesFrom.checkKMS(source.Version, wanted); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(trace.NewContext(c.ctx, nil)) // the request's trace is for one goroutine
	s := &checkedSource{left: wanted.length, sum: sha256.New(), ended: make(chan struct{})}
	s.unread.Store(wanted.length)
	s.stored = sync.OnceValues(func() ([]byte, error) {
		defer close(s.ended)
		defer s.unread.Store(0)
		stream, err := c.openForWrite(ctx, source.Again(), wanted, store.Intent{Stored: true, Unsent: true})
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		sum := sha256.New()
		_, err = stream.WriteTo(countingDown{sum, &s.unread})
		return sum.Sum(nil), err
	})
	go s.stored()
	s.stop = func() {
		cancel()
		_, _ = s.stored() // nothing may read the source once it is closed
	}
	var err error
	if s.memory, err = c.openForWrite(c.ctx, source.Again(), wanted, store.Intent{Unsent: true}); err != nil {
		s.stop()
		return nil, err
	}
	return s, nil
}

type countingDown struct {
	io.Writer
	left *atomic.Int64
}

func (w countingDown) Write(p []byte) (int, error) {
	w.left.Add(-int64(len(p)))
	return w.Writer.Write(p)
}

// awaitRoom returns how many bytes before the last may be given now. There must be some such.
func (s *checkedSource) awaitRoom() int64 {
	for {
		if room := s.left - 1 - s.unread.Load()/heldShare; room > 0 {
			return room
		}
		select {
		case <-s.ended:
		case <-time.After(heldStep):
		}
	}
}

func (s *checkedSource) Read(p []byte) (int, error) {
	if s.left > 1 {
		p = p[:min(int64(len(p)), s.awaitRoom())]
	}
	n, err := s.memory.Read(p)
	s.sum.Write(p[:n])
	if s.left -= int64(n); s.left > 0 {
		return n, err
	}
	stored, failure := s.stored()
	if s.differs = failure == nil && !bytes.Equal(stored, s.sum.Sum(nil)); s.differs || failure != nil {
		return 0, cmp.Or(failure, errMemoryDiffers)
	}
	return n, err
}

func (s *checkedSource) Close() error {
	s.stop()
	return s.memory.Close()
}

// lateSource is opened by its first Read, so that the copy's record is on its way to the log meanwhile.
type lateSource struct {
	open   func() (store.Stream, error)
	stream store.Stream
}

func (s *lateSource) Read(p []byte) (_ int, err error) {
	if s.stream == nil {
		if s.stream, err = s.open(); err != nil {
			return 0, err
		}
	}
	return s.stream.Read(p)
}

func (s *lateSource) Close() error {
	if s.stream == nil {
		return nil
	}
	return s.stream.Close()
}

package relay

// This file makes a block's hashes at its home.
//
// A hash is published when its bytes have had their turn at the home's link, so that it also tells
// a receiver when its source should have them. They are usually made from the bytes on their way to the block's
// second reader. If that reader stalls or leaves, a request that is waiting for hashes reads the rest itself.

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"lukechampine.com/blake3"

	"mayfly/internal/base/buffer"
	"mayfly/internal/base/turns"
)

// teeStall is how long the agent whose bytes are being hashed may keep the others waiting. See frameLimit.
const teeStall = 25 * time.Millisecond

var errNoHashes = errors.New("the block could not be read for its hashes")

// Read writes a block's bytes, from an offset within it to its end.
type Read func(ctx context.Context, offset int64, to io.Writer) error

// Hashes are those of a block's frames, as far as the home has sent it.
type Hashes struct {
	length int64 // of the block
	cores  *turns.Line

	mu       sync.Mutex
	sums     []byte
	tee      *Tee // the one that is making them, if any
	finished bool
	broken   bool
	// unwanted means that nobody has asked for them. They are then given up at the first byte.
	unwanted bool
	changed  chan struct{} // closed and replaced whenever one of those changes
}

func newHashes(length int64, cores *turns.Line) *Hashes {
	return &Hashes{length: length, cores: cores, changed: make(chan struct{})}
}

func (s *Hashes) isBroken() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.broken
}

// want reports false if it comes too late.
func (s *Hashes) want() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tee != nil {
		s.unwanted = false
	}
	return !s.unwanted
}

func (s *Hashes) change(step func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	step()
	close(s.changed)
	s.changed = make(chan struct{})
}

// awaitFirst returns once the home has begun to send the block, something has gone wrong, or so long has passed.
func (s *Hashes) awaitFirst(ctx context.Context, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	s.mu.Lock()
	waits, changed := len(s.sums) == 0 && s.tee != nil, s.changed
	s.mu.Unlock()
	if waits {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// takeOver returns a tee for the frames that have no hash yet, or nil if none is needed.
func (s *Hashes) takeOver() *Tee {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tee != nil || s.broken || s.finished {
		return nil
	}
	s.tee = &Tee{hashes: s, hasher: blake3.New(hashSize, nil), hashed: int64(len(s.sums)) / hashSize * Frame}
	return s.tee
}

// Copy passes to send, as they come, the hashes of all but the first had bytes. It calls read if nobody else is making them.
func (s *Hashes) Copy(ctx context.Context, had int64, read Read, send func([]byte) error) error {
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for sent := int(HashBytes(had)); int64(sent) < HashBytes(s.length); {
		s.mu.Lock()
		news, broken, changed := s.sums[min(sent, len(s.sums)):], s.broken, s.changed
		s.mu.Unlock()
		if len(news) > 0 {
			if err := send(news); err != nil {
				return err
			}
			sent += len(news)
			continue
		}
		if broken {
			return errNoHashes
		}
		if tee := s.takeOver(); tee != nil {
			reading.Go(func() { tee.readRest(ctx, read) })
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Tee hashes a block on its way to an agent. It is for one goroutine.
type Tee struct {
	hashes *Hashes
	hasher *blake3.Hasher
	hashed int64 // the offset in the block
}

func (t *Tee) readRest(ctx context.Context, read Read) {
	defer t.Close()
	if err := read(ctx, t.hashed, t.To(io.Discard)); err != nil && ctx.Err() == nil {
		t.hashes.change(func() { t.hashes.broken = true })
	}
}

// Close leaves the rest of the hashes to others. It may be called on nil, and from any goroutine.
func (t *Tee) Close() {
	if t != nil {
		t.whileInUse(func(s *Hashes) { s.tee = nil })
	}
}

func (t *Tee) whileInUse(step func(*Hashes)) {
	t.hashes.change(func() {
		if t.hashes.tee == t {
			step(t.hashes)
		}
	})
}

// goOn reports whether the next bytes are to be hashed.
func (t *Tee) goOn() bool {
	t.hashes.mu.Lock()
	defer t.hashes.mu.Unlock()
	if t.hashes.unwanted {
		t.hashes.tee = nil
	}
	return t.hashes.tee == t
}

// To returns a writer to the agent, which hashes what it is about to write.
func (t *Tee) To(agent io.Writer) io.Writer { return teeWriter{t, agent} }

type teeWriter struct {
	*Tee
	agent io.Writer
}

func (w teeWriter) Write(p []byte) (int, error) { return buffer.WriteOne(w, p) }

func (w teeWriter) WriteBuffers(buffers *net.Buffers) (int64, error) {
	hashing := w.goOn()
	if hashing {
		w.publish(*buffers)
		defer time.AfterFunc(teeStall, w.Close).Stop()
	}
	return buffer.Drain(w.agent, buffers)
}

func (t *Tee) publish(cells [][]byte) {
	var sums []byte
	t.hashes.cores.Do(turns.Serving, Frame, func() {
		for _, cell := range cells {
			sums = t.hash(sums, cell)
		}
	})
	t.whileInUse(func(s *Hashes) {
		s.sums = append(s.sums, sums...)
		if t.hashed == s.length {
			s.finished = true
		}
	})
}

// hash takes in p, and appends the hash of each frame that it completes.
func (t *Tee) hash(sums, p []byte) []byte {
	for len(p) > 0 {
		n, _ := t.hasher.Write(p[:min(int64(len(p)), Frame-t.hashed%Frame)])
		p = p[n:]
		t.hashed += int64(n)
		if t.hashed%Frame == 0 || t.hashed == t.hashes.length {
			sums = t.hasher.Sum(sums)
			t.hasher.Reset()
		}
	}
	return sums
}

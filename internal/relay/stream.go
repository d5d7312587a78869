package relay

import (
	"bytes"
	"context"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"lukechampine.com/blake3"

	"mayfly/internal/base/turns"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/nonblock"
)

// Together with teeStall, these keep another agent from stalling a read for over 100 ms. See journal/relays.md.
const (
	// dialLimit is short, because a firewall that drops connections must not cost much.
	dialLimit = 40 * time.Millisecond
	// frameLimit is how long a source may take over a frame that the home has already sent out.
	frameLimit = 70 * time.Millisecond
	// blockLimit bounds the sum of those waits, so that a source cannot trickle.
	blockLimit = 250 * time.Millisecond
)

var (
	// ErrUnreachable means that the source took no connection.
	ErrUnreachable = errors.New("the other agent cannot be reached")
	// ErrWrongBytes means that a frame did not match the home's hash.
	ErrWrongBytes = errors.New("the other agent sent wrong bytes")
	errSilent     = errors.New("the other agent takes connections, but does not answer")
	errGone       = errors.New("the other agent no longer has the bytes")
)

// FailureOf tells the home about an error of Dial or ReadFrame. A source that does not answer, or that
// lies, is to blame. One that stalls later is probably waiting for its own source.
func FailureOf(s Source, err error) Failure {
	return Failure{Address: s.Address, Blame: errors.Is(err, ErrUnreachable) || errors.Is(err, errSilent) || errors.Is(err, ErrWrongBytes)}
}

// Stream is a run of bytes that comes from another agent. It is for one goroutine.
type Stream struct {
	conn   net.Conn
	cipher cipher.Stream
	cores  *turns.Line
	hasher *blake3.Hasher
	waited time.Duration
}

// Dial returns once the source has agreed to send its bytes, but for the first had.
func Dial(ctx context.Context, from Source, had int64, cores *turns.Line) (*Stream, error) {
	began := time.Now()
	conn, err := (&net.Dialer{Timeout: dialLimit}).DialContext(ctx, "tcp", from.Address.String())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	network.LimitIncoming(conn)
	conn = nonblock.Wrap(conn, cores)
	_ = conn.SetDeadline(began.Add(frameLimit)) // a dead connection fails the write
	answer := make([]byte, 1)
	if err = binary.Write(conn, binary.BigEndian, hello{from.Key.token(), had}); err == nil {
		_, err = conn.Read(answer)
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = fmt.Errorf("%w: %w", errSilent, err)
	case err != nil || answer[0] != bytesFollow:
		err = errGone
	default:
		return &Stream{conn: conn, cipher: from.Key.cipher(had), cores: cores, hasher: blake3.New(hashSize, nil)}, nil
	}
	conn.Close()
	return nil, err
}

// ReadFrame fills p, which must be the next frame whole, with bytes that have the home's hash. After an error p holds anything.
func (s *Stream) ReadFrame(p, hash []byte) error {
	began := time.Now()
	_ = s.conn.SetReadDeadline(began.Add(min(frameLimit, blockLimit-s.waited))) // a dead connection fails the read
	_, err := nonblock.ReadFull(s.conn, p)
	s.waited += time.Since(began)
	if err != nil {
		return err
	}
	var sum [hashSize]byte
	s.cores.Do(turns.Serving, len(p), func() {
		s.cipher.XORKeyStream(p, p)
		s.hasher.Reset()
		// In larger pieces the library would start goroutines, and the cores have other frames to work on.
		for piece := range slices.Chunk(p, 16<<10) {
			s.hasher.Write(piece)
		}
		s.hasher.Sum(sum[:0])
	})
	if !bytes.Equal(sum[:], hash) {
		return ErrWrongBytes
	}
	return nil
}

// Socket returns the stream's connection, for setting options. Nothing may be read from it.
func (s *Stream) Socket() net.Conn { return s.conn }

// Close closes the connection. It may be called on nil.
func (s *Stream) Close() {
	if s != nil {
		s.conn.Close()
	}
}

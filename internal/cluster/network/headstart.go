package network

// How a server finds out whether an HTTP client is still waiting for its answer.
//
// A client that has given up closes its socket, but its FIN may be lost or late. So silence shows
// nothing, and the server asks: it sends a byte or two, and waits until the client's TCP acknowledges
// them. A closed socket answers with a reset instead, and one that is cut off does not answer.
//
// The bytes must mean nothing yet. Every answer begins with the same few, whatever its status, so
// those are sent ahead. An interim answer would give more, but s3cmd fails on one.

import (
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// The pauses between two looks at a socket.
const (
	firstLook = 50 * time.Microsecond
	lastLook  = 10 * time.Millisecond
)

var (
	// ErrHungUp means that a client is known to have left.
	ErrHungUp = errors.New("it has closed its connection")

	errUnacknowledged = errors.New("its machine does not answer")
	errAskedTooOften  = errors.New("it cannot be asked again")
)

// HeadStart sends the first bytes of a connection's next answer early, and leaves them out when
// that answer is written. It is given the function that writes to the connection.
type HeadStart struct{ sent atomic.Int64 }

// SendAhead sends a little more of the answer to r, which must not have begun. That works seven times
// for HTTP/1.1. Linux delays its acknowledgement of one small segment by 40 ms, but not that of two.
// So the first two calls, which are all that a write usually needs, send two.
func (h *HeadStart) SendAhead(r *http.Request, write func([]byte) (int, error)) error {
	const sentInPairs = 4
	common := "HTTP/1."
	if r.ProtoAtLeast(1, 1) {
		common = "HTTP/1.1 "
	}
	for {
		next := int(h.sent.Load())
		if next == len(common) {
			return errAskedTooOften
		}
		if _, err := write([]byte{common[next]}); err != nil {
			return err
		}
		sent := h.sent.Add(1)
		if sent%2 == 0 || sent > sentInPairs {
			return nil
		}
	}
}

// WriteRest writes p, without what was sent ahead of it. net/http writes a status line in one piece.
func (h *HeadStart) WriteRest(p []byte, write func([]byte) (int, error)) (int, error) {
	sent := min(int(h.sent.Swap(0)), len(p))
	n, err := write(p[sent:])
	return sent + n, err
}

// AwaitAcknowledgement returns nil once the other end has acknowledged all that was written to
// a TCP connection, and has not closed it. So its socket was open after the last write began.
func AwaitAcknowledgement(conn net.Conn, limit time.Duration) error {
	deadline := time.Now().Add(limit)
	for pause := firstLook; ; pause = min(pause+pause/2, lastLook) {
		done := delivered(conn) // first, because a reset also empties the queue
		switch {
		case HungUp(conn):
			return ErrHungUp
		case done:
			return nil
		case time.Now().After(deadline):
			return errUnacknowledged
		}
		time.Sleep(pause)
	}
}

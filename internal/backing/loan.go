package backing

import (
	"errors"
	"io"
	"net"
	"sync"

	"mayfly/internal/base/buffer"
)

var errLoanEnded = errors.New("request body was taken back")

// loan lends the caller's buffers to the transport, which may go on reading
// after a cancelled request has returned. Were the buffers reused by then, a
// late request could store other bytes under the key.
//
// The buffers may be lent a few at a time. A read then waits for the next.
type loan struct {
	size int64 // of the whole body

	mu      sync.Mutex
	changed sync.Cond
	lent    int64 // so far
	rest    net.Buffers
	ended   bool
	writing *datedConn // set while buffers are being written to it
}

func newLoan(size int64) *loan {
	l := &loan{size: size}
	l.changed.L = &l.mu
	return l
}

func lend(body [][]byte) *loan {
	l := newLoan(totalSize(body))
	l.extend(body)
	return l
}

// extend lends the start of the body, which includes all that has been lent before.
func (l *loan) extend(start [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var end int64
	for _, b := range start {
		end += int64(len(b))
		if end > l.lent {
			l.rest = append(l.rest, b[int64(len(b))-(end-l.lent):])
			l.lent = end
		}
	}
	l.changed.Broadcast()
}

// next waits for bytes to be lent, and fails unless some are. The caller holds l.mu.
func (l *loan) next() error {
	for len(l.rest) == 0 && l.lent < l.size && !l.ended {
		l.changed.Wait()
	}
	switch {
	case len(l.rest) == 0 && l.lent == l.size:
		return io.EOF
	case l.ended:
		return errLoanEnded
	}
	return nil
}

func (l *loan) Read(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.next(); err != nil {
		return 0, err
	}
	n, _ := l.rest.Read(p) // the end of what is lent need not be the end of the body
	return n, nil
}

// Close is called by the transport. The lender ends the loan.
func (l *loan) Close() error { return nil }

// sendSome is Read without the copy: it writes up to sendSize bytes straight to a connection.
func (l *loan) sendSome(to *bulkConn) (int64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.next(); err != nil {
		return 0, err
	}
	var step net.Buffers
	for size := 0; size < sendSize && len(l.rest) > 0; {
		n := min(len(l.rest[0]), sendSize-size)
		step, size = append(step, l.rest[0][:n]), size+n
		if l.rest[0] = l.rest[0][n:]; len(l.rest[0]) == 0 {
			l.rest = l.rest[1:]
		}
	}
	l.writing = to.dated
	l.mu.Unlock()
	n, err := buffer.Write(to.Conn, step)
	l.mu.Lock()
	l.writing = nil
	l.changed.Broadcast()
	return n, err
}

// end returns once nothing reads the buffers. A write that is under way may be stuck, so its connection is closed.
// No other request has that yet, because net/http reuses a connection only after its body has been written.
func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = true
	l.changed.Broadcast()
	if l.writing != nil {
		l.writing.Close()
	}
	for l.writing != nil {
		l.changed.Wait()
	}
}

package backing

import (
	"errors"
	"io"
	"net"
	"sync"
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
	l.changed.Signal()
}

func (l *loan) Read(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.rest) == 0 && l.lent < l.size && !l.ended {
		l.changed.Wait()
	}
	switch {
	case len(l.rest) == 0 && l.lent == l.size:
		return 0, io.EOF
	case l.ended:
		return 0, errLoanEnded
	}
	n, _ := l.rest.Read(p) // the end of what is lent need not be the end of the body
	return n, nil
}

func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = true
	l.changed.Signal()
}

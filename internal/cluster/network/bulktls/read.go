package bulktls

// This file receives many records with one system call.
//
// crypto/tls reads about one record at a time, and each Read returns one. So a large Read takes the encrypted bytes
// from the socket itself, into the caller's buffer. crypto/tls then gets them from there, and what it decrypts goes to
// the same buffer's front:
//
//	| decrypted | free, at first headroom | encrypted, and not yet given to crypto/tls | unused |
//
// So a connection needs no memory for this, and the bytes stay in the processor's cache.

import (
	"net"
	"os"
)

const (
	// headroom is more than the longest record. crypto/tls may hold most of one from an earlier read, and what it
	// decrypts must never catch up with what it has yet to get.
	headroom = recordSize + 3<<10
	// leastBulkRead is the smallest buffer that has room for more than a record beside that.
	leastBulkRead = headroom + 2*recordSize
)

// errNoMore tells crypto/tls that nothing more has been received. It takes a timeout for temporary, and loses nothing.
var errNoMore = &net.OpError{Op: "read", Err: os.ErrDeadlineExceeded}

// Read implements net.Conn. It waits only until it has some bytes, and may use all of p as scratch space.
func (c *Conn) Read(p []byte) (int, error) {
	if len(p) < leastBulkRead {
		return c.Conn.Read(p)
	}
	if err := c.Handshake(); err != nil {
		return 0, err
	}
	n, err := c.decrypt(p, len(p), errNoMore) // what crypto/tls holds already
	for n == 0 && err == nil {
		got, after := c.batcher.Conn.Read(p[headroom:])
		if after == nil {
			after = errNoMore
		}
		n, err = c.decrypt(p[:headroom+got], headroom, after)
	}
	return n, err
}

// decrypt gives crypto/tls the bytes p[from:], and then the error after. It moves what that decrypts to the front of p.
func (c *Conn) decrypt(p []byte, from int, after error) (n int, err error) {
	b := c.batcher
	b.received, b.after = p[from:], after
	defer func() { b.received, b.after = nil, nil }()
	for err == nil && n < len(p) {
		var more int
		more, err = c.Conn.Read(p[n : len(p)-len(b.received)])
		n += more
	}
	if err == error(errNoMore) {
		return n, nil
	}
	return n, err
}

// Read gives crypto/tls what a large Read has received, or else reads the socket.
func (b *batcher) Read(p []byte) (int, error) {
	switch {
	case b.after == nil:
		return b.Conn.Read(p)
	case len(b.received) == 0:
		return 0, b.after
	}
	n := copy(p, b.received)
	b.received = b.received[n:]
	return n, nil
}

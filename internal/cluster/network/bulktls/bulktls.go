// Package bulktls is crypto/tls for connections that carry large bodies. It changes nothing on the
// wire and nothing about the cryptography: only how many records go into one system call.
//
// The problem: a TLS record holds 16 KiB, and crypto/tls gives each one to the kernel by itself.
// Each of those writes sends a packet and wakes the reader, which together cost more than encrypting
// the record does. A Conn collects the encrypted records of one write, and sends them in batches.
//
// For example, a write of 600 KiB is 38 records. The first 15 are held back, and the 16th goes out
// with them in one call. The next 16 do the same, and the last record takes the remaining five along.
// Nothing is held back once a write has returned, so there is no timer and nothing to flush.
// Reading is in read.go.
//
// See journal/encryption-cost.md.
package bulktls

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync/atomic"

	"mayfly/internal/base/buffer"
)

const (
	// recordSize is the most that TLS lets one record carry.
	recordSize = 16 << 10
	// batchSize is the bytes that go out in one call. See journal/encryption-cost.md.
	batchSize = 256 << 10
	// idleBatches is the most memory that a listener keeps for its connections' next writes.
	idleBatches = 64 * batchSize
)

// Conn is a TLS connection that writes and reads in batches. Only one goroutine may write at a time, and only one may read.
type Conn struct {
	*tls.Conn
	batcher *batcher
}

// Client is like tls.Client. A write borrows memory from the pool until it returns: about as much as
// it writes, and 256 KiB at most.
func Client(conn net.Conn, config *tls.Config, pool *buffer.Pool) *Conn {
	b := &batcher{Conn: conn, pool: pool}
	return &Conn{Conn: tls.Client(b, config), batcher: b}
}

// NewListener is like tls.NewListener, but its connections are of type *Conn.
func NewListener(inner net.Listener, config *tls.Config) net.Listener {
	return listener{inner, config, &buffer.Pool{Limit: idleBatches}}
}

type listener struct {
	net.Listener
	config *tls.Config
	pool   *buffer.Pool
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	b := &batcher{Conn: conn, pool: l.pool}
	return &Conn{Conn: tls.Server(b, l.config), batcher: b}, nil
}

// NetConn returns the connection that carries the encrypted bytes.
func (c *Conn) NetConn() net.Conn { return c.batcher.Conn }

// Write implements net.Conn.
func (c *Conn) Write(p []byte) (int, error) { return buffer.WriteOne(c, p) }

// WriteBuffers implements buffer.Writer. After an error the connection can only be closed, and the
// count may include bytes that were never sent.
func (c *Conn) WriteBuffers(buffers *net.Buffers) (written int64, err error) {
	// A handshake that began inside a batch would wait for answers to messages that were held back.
	if err := c.Handshake(); err != nil {
		return 0, err
	}
	var left int
	for _, b := range *buffers {
		left += len(b)
	}
	defer c.batcher.coming.Store(0)
	for _, b := range *buffers {
		for record := range slices.Chunk(b, recordSize) {
			left -= len(record)
			c.batcher.coming.Store(int64(left))
			n, err := c.Conn.Write(record)
			written += int64(n)
			if err != nil {
				return written, err
			}
		}
	}
	*buffers = nil
	return written, nil
}

// ReadFrom is how net/http lets a body write to the connection itself.
func (c *Conn) ReadFrom(body io.Reader) (int64, error) { return buffer.ReadFrom(c, body) }

// batcher lies between crypto/tls and the socket. crypto/tls calls Write under its own lock, also for
// the alerts and key updates that it sends by itself, so the batch needs no lock and keeps their order.
type batcher struct {
	net.Conn
	pool *buffer.Pool
	// coming is how many more bytes the write under way will encrypt after this record.
	coming atomic.Int64
	batch  []byte // nil while no record is held back

	// While after is set, reads get received and then that error, and leave the socket alone. See read.go.
	received []byte
	after    error
}

// Write holds a record back if more are coming and the batch has room. Otherwise it sends both.
func (b *batcher) Write(record []byte) (int, error) {
	coming := int(b.coming.Load())
	if coming > 0 && b.batch == nil {
		b.batch = b.pool.Get(min(len(record)+coming, batchSize))[:0]
	}
	if coming > 0 && len(b.batch)+len(record) <= cap(b.batch) {
		b.batch = append(b.batch, record...)
		return len(record), nil
	}
	if b.batch == nil {
		return b.Conn.Write(record)
	}
	_, err := buffer.Write(b.Conn, net.Buffers{b.batch, record})
	b.pool.Put(b.batch)
	b.batch = nil
	if err != nil {
		return 0, err
	}
	return len(record), nil
}

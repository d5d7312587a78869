package turns

import (
	"net"
	"sync/atomic"
)

// stepBytes is how much a connection sends between one giving way and the next.
// It is a round number that was not measured.
const stepBytes = 512 << 10

// Conn returns a connection on which long requests are background work. Short ones are not delayed.
func (b *Background) Conn(conn net.Conn) net.Conn { return &yieldingConn{Conn: conn, background: b} }

type yieldingConn struct {
	net.Conn
	background *Background
	sent       atomic.Int64 // since it last gave way, or had a reply
}

func (c *yieldingConn) Write(p []byte) (int, error) {
	if c.sent.Load() >= stepBytes {
		c.sent.Store(0)
		c.background.Yield()
	}
	c.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

func (c *yieldingConn) Read(p []byte) (int, error) {
	defer c.sent.Store(0)
	return c.Conn.Read(p)
}

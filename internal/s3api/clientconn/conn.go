package clientconn

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"mayfly/internal/base/buffer"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/connlimit"
)

// See journal/slow-clients.md.
const (
	// readerStalls is how many times the stall limit a reader may take nothing. TCP shows
	// a reader's progress in steps of 64 kB or more, so one that is merely slow looks
	// stalled for long. It holds next to no memory meanwhile.
	readerStalls = 10
	// While there are more than manyDownloads, a socket queues only crowdedUnsent bytes that it cannot send yet. With
	// the default of 4 MB, we would fetch that much for each of a crowd of slow readers before any of them looked slow.
	manyDownloads = 128
	crowdedUnsent = 256 << 10
	// stallChecks is how often, within the stall limit, a blocked write looks for progress.
	stallChecks = 10
)

// watchedListener hands out connections that drop a client who stops reading.
type watchedListener struct {
	net.Listener
	stall     time.Duration
	downloads *atomic.Int64
}

func (l watchedListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	network.LimitUnread(c)
	return &watchedConn{Conn: c, stall: l.stall, downloads: l.downloads, progress: progress{socket: c}}, nil
}

// watchedConn is a Conn without TLS, whose writes fail once the client has stalled.
type watchedConn struct {
	net.Conn
	clientState
	stall    time.Duration
	progress progress

	downloads *atomic.Int64 // on all connections
	crowded   atomic.Bool   // the socket has its limit for a crowd
	writing   connlimit.Silence
}

// Writing lets a full server find the readers that have stalled.
func (c *watchedConn) Writing() *connlimit.Silence { return &c.writing }

func (c *watchedConn) Read(p []byte) (int, error) {
	n, err := c.read(c.Conn, p)
	c.progress.add(n)
	return n, err
}

func (c *watchedConn) senderProgress() *progress { return &c.progress }

func (c *watchedConn) Socket() net.Conn { return c.Conn }

func (c *watchedConn) SendAhead(r *http.Request) error { return c.headStart.SendAhead(r, c.write) }

func (c *watchedConn) Write(p []byte) (int, error) { return c.headStart.WriteRest(p, c.write) }

func (c *watchedConn) write(p []byte) (int, error) { return buffer.WriteOne(c, p) }

// WriteBuffers fails once the client has taken nothing for the stall limit. A
// deadline for the whole call would punish a slow client for the size of our writes.
func (c *watchedConn) WriteBuffers(buffers *net.Buffers) (written int64, err error) {
	c.adaptToCrowd()
	c.writing.Begin()
	defer c.writing.End()
	for idle := 0; idle < stallChecks; idle++ {
		err = c.SetWriteDeadline(time.Now().Add(c.stall / stallChecks))
		if err != nil {
			break
		}
		var n int64
		n, err = buffer.Drain(c.Conn, buffers)
		written += n
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
		if n > 0 {
			idle = -1
		}
	}
	return written, err
}

func (c *watchedConn) adaptToCrowd() {
	crowded := c.downloads.Load() > manyDownloads
	was := c.crowded.Swap(crowded)
	switch {
	case crowded && !was:
		network.LimitUnsent(c.Conn, crowdedUnsent)
	case was && !crowded:
		network.LimitUnsent(c.Conn, 0)
	}
}

// ReadFrom is how net/http lets a body write to the connection itself.
func (c *watchedConn) ReadFrom(body io.Reader) (int64, error) { return buffer.ReadFrom(c, body) }

// CloseWrite lets net/http end an answer cleanly while the client still sends.
func (c *watchedConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

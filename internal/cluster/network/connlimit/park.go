package connlimit

// This file keeps idle connections open when there is no memory to serve them all.
//
// net/http gives each connection a goroutine and two buffers, which are ten times what its socket takes. So in a crowd,
// a connection that is new or between requests is parked: net/http is told that it has ended, and one goroutine
// watches all such sockets. When bytes arrive, net/http gets it again as a new connection, from a second listener.

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// firstRead is how long a connection that has just been woken is safe from the next ones.
const firstRead = 100 * time.Millisecond

// parking is the listener from which parked connections return.
type parking struct {
	*listener
	sockets              *watcher
	headLimit, idleLimit time.Duration
	bySocket             map[int]*conn // belongs to the listener's lock
}

// startParking serves parked connections until the server is closed. Where sockets cannot be watched, none is parked.
func (l *listener) startParking(server *http.Server) {
	sockets, err := newWatcher()
	if err != nil {
		return
	}
	l.parking = &parking{listener: l, sockets: sockets, headLimit: server.ReadHeaderTimeout, idleLimit: server.IdleTimeout, bySocket: map[int]*conn{}}
	go server.Serve(l.parking)
}

// crowded reports whether idle connections are to be parked.
func (l *listener) crowded() bool { return l.parking != nil && l.held.Load() > l.memory.Room/4 }

// SetReadDeadline counts its calls, for betweenRequests.
func (c *conn) SetReadDeadline(t time.Time) error {
	c.deadlines.Add(1)
	return c.Conn.SetReadDeadline(t)
}

// betweenRequests reports whether net/http, which asks for p, has no byte of the next request. Its whole buffer is
// then free. That is also so once it has parsed a part of a head, but by then it has set a second deadline.
func (c *conn) betweenRequests(p []byte) bool {
	return len(p) == readAheadBuffer && c.began.Load() != nil && !c.serving.Load() && c.deadlines.Load() == 1
}

// readOrLeave returns what TLS has received already. If that is nothing, it makes net/http call Close, which parks c.
func (c *conn) readOrLeave(p []byte) (int, error) {
	_ = c.Conn.SetReadDeadline(time.Unix(1, 0)) // a dead connection fails the read
	n, err := c.readHead(p)
	_ = c.Conn.SetReadDeadline(time.Now().Add(c.listener.parking.headLimit))
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	}
	if n > 0 {
		return n, nil
	}
	secure, ok := c.Conn.(interface{ Rest() bool })
	c.keptBuffers.Store(!ok || !secure.Rest())
	c.leaving.Store(true)
	return 0, io.EOF
}

// rawSocket is nil if c is not one of the kernel's.
func (c *conn) rawSocket() syscall.RawConn {
	var inner net.Conn = c.Conn
	if wrapper, ok := inner.(interface{ Socket() net.Conn }); ok {
		inner = wrapper.Socket()
	}
	if socket, ok := inner.(syscall.Conn); ok {
		raw, _ := socket.SyscallConn() // nil at an error
		return raw
	}
	return nil
}

// park keeps c for so long, and reports whether it could. The caller holds the lock.
func (p *parking) park(c *conn, limit time.Duration) bool {
	raw := c.rawSocket()
	if raw == nil || !p.open[c] || p.cut.Load() {
		return false
	}
	socket, err := p.sockets.watch(raw)
	if err != nil {
		return false
	}
	p.move(c, &p.parked)
	p.bySocket[socket] = c
	expiry := time.AfterFunc(limit, func() { p.closeParked(c) })
	c.unpark = func() {
		expiry.Stop()
		delete(p.bySocket, socket)
	}
	return true
}

func (p *parking) closeParked(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.line == &p.parked {
		p.forget(c)
		c.socket().Close()
	}
}

// Accept returns the next parked connection whose client has sent something, or has hung up.
func (p *parking) Accept() (net.Conn, error) {
	for {
		socket, err := p.sockets.next()
		if err != nil {
			return nil, err
		}
		waitWhile(10*firstRead, p.fullOfNewcomers)
		p.mu.Lock()
		c := p.bySocket[socket]
		p.mu.Unlock()
		if c != nil && p.settle(c, func() { p.move(c, &p.waiting) }) {
			c.deadlines.Add(1) // it is not between requests
			return c, nil
		}
	}
}

// fullOfNewcomers reports whether room could only be made at the cost of a request that is about to be read.
func (p *parking) fullOfNewcomers() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	next := longestIn(nil, &p.waiting, &p.dismissed)
	full := p.mustRepay() || p.held.Load()-p.borrowed()+servedPrice+tlsPrice > p.memory.Room
	return full && next != nil && (time.Since(next.joined) < firstRead || next.readable())
}

// readable reports whether c's client is waiting for the server, and not the other way round.
func (c *conn) readable() bool {
	ready := 0
	if raw := c.rawSocket(); raw != nil {
		_ = raw.Control(func(fd uintptr) { ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0) })
	}
	return ready > 0
}

// Close closes the parked connections, of which net/http knows nothing.
func (p *parking) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.bySocket {
		p.forget(c)
		c.socket().Close()
	}
	return p.sockets.close()
}

// Package connlimit bounds what an HTTP server's connections hold before they have made a request.
//
// It guarantees that:
//   - there are never more connections than the limit or than the process has descriptors to spare for,
//     nor do they hold more than their memory (memory.go). Those that are idle in a crowd hold next to none (park.go);
//   - a connection with no request under way never keeps a newcomer out. When the server is
//     full, the one that has waited longest for a request is closed to make room;
//   - nor does one whose request has been dismissed, and there are never more than 1,024 of those;
//   - if all have requests, the one whose client has been silent for longest makes room (silence.go);
//   - a request's head is given up soon after its 256th line. net/http limits only the
//     bytes, and 32 KiB of tiny headers take about twenty times that much memory;
//   - a client that is using its connection is told before a drain closes it (drain.go).
//
// See journal/strangers.md.
package connlimit

import (
	"bytes"
	"container/list"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// See journal/strangers.md for maxHeadLines.
const (
	maxDismissed = 1024
	maxHeadLines = 256
	// ownDescriptors is more than a gateway has open to its instances, its peers and the bucket.
	ownDescriptors = 3 << 10
	// net/http reads ahead into a buffer of readAheadBuffer bytes. What it has there when a
	// request ends is the start of the next head, and has not been counted. Filling only
	// readAheadLimit bytes at a time keeps those lines few. Large reads bypass that buffer.
	readAheadBuffer = 4 << 10
	readAheadLimit  = 1 << 10
)

var errTooManyLines = errors.New("the request's head has too many lines")

// Conn is what net/http uses of a connection. A listener given to Serve must return these.
type Conn interface {
	net.Conn
	io.ReaderFrom
	CloseWrite() error
}

type connKey struct{}

// Dismiss says that a request need not be finished: it has had its answer, or is a stranger's and changes nothing.
// From then on its connection may be closed to make room, like an idle one.
func Dismiss(r *http.Request) {
	c := connOf(r)
	if loser := c.listener.dismiss(c); loser != nil {
		loser.socket().Close()
	}
}

// Keep undoes Dismiss, once a stranger has shown its key.
func Keep(r *http.Request) { connOf(r).joinLine(nil) }

func connOf(r *http.Request) *conn { return r.Context().Value(connKey{}).(*conn) }

// Serve is server.Serve with at most limit connections. It sets the server's ConnState, and wraps
// its Handler and any ConnContext, which is still given inner's connections.
func Serve(server *http.Server, inner net.Listener, limit int) error {
	return server.Serve(prepare(server, inner, limit))
}

func prepare(server *http.Server, inner net.Listener, limit int) *listener {
	l := &listener{Listener: inner, limit: min(limit, descriptorsForClients()), open: map[*conn]bool{}, portClosed: make(chan struct{})}
	handler := server.Handler
	connContext := server.ConnContext
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if connContext != nil {
			ctx = connContext(ctx, c.(*conn).Conn)
		}
		return context.WithValue(ctx, connKey{}, c)
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		l.handlers.Add(1)
		defer l.handlers.Add(-1)
		connOf(r).beginRequest()
		if l.draining.Load() {
			w.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(w, r)
	})
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			c.(*conn).awaitRequest()
		}
	}
	return l
}

// descriptorsForClients leaves the process some for its files and its own connections. Without a free descriptor a
// newcomer could not even be accepted, so no idle connection would make room for it.
func descriptorsForClients() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return math.MaxInt
	}
	allowed := int(min(files.Cur, math.MaxInt32))
	return allowed - min(allowed/2, ownDescriptors)
}

type listener struct {
	net.Listener
	limit    int
	memory   Memory
	parking  *parking     // nil if none are parked
	held     atomic.Int64 // the price of all connections
	handlers atomic.Int64 // that are running

	// These are the steps of a drain.
	draining   atomic.Bool
	finishing  atomic.Bool // see TooLate
	ending     atomic.Bool // no request may begin
	yielded    atomic.Bool // see YieldPort
	portClosed chan struct{}
	cut        atomic.Bool // it is over

	mu   sync.Mutex
	open map[*conn]bool
	// These lines are of *conn, the longest wait first. A connection with a request under way is in neither.
	waiting    list.List // for a request
	dismissed  list.List
	parked     list.List
	heldParked int64     // the price of those
	searched   time.Time // when DropStalled last found nothing
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &conn{Conn: accepted.(Conn), listener: l, late: l.draining.Load(), writing: new(Silence)}
		if socket, ok := c.socket().(writesItself); ok {
			c.writing = socket.Writing()
		}
		parked := false
		admitted := l.settle(c, func() {
			l.open[c] = true
			parked = l.crowded() && l.parking.park(c, l.parking.headLimit)
			if !parked {
				l.move(c, &l.waiting)
			}
		})
		if admitted && !parked {
			return c, nil
		}
	}
}

// dismiss returns the connection that must be closed, if too many have been dismissed.
func (l *listener) dismiss(c *conn) (loser *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.move(c, &l.dismissed)
	if l.dismissed.Len() <= maxDismissed {
		return nil
	}
	loser = l.dismissed.Front().Value.(*conn)
	l.forget(loser)
	return loser
}

// move puts c at the end of another line, or of none. The caller holds the lock.
func (l *listener) move(c *conn, line *list.List) {
	if l.open[c] && c.line != line {
		c.changeLine(line)
		l.charge(c)
	}
}

func (c *conn) changeLine(line *list.List) {
	if c.line != nil {
		c.line.Remove(c.place)
	}
	if c.unpark != nil {
		c.unpark()
		c.unpark = nil
	}
	c.line = line
	if line != nil {
		c.place = line.PushBack(c)
		c.joined = time.Now()
	}
}

func (l *listener) forget(c *conn) {
	c.changeLine(nil)
	delete(l.open, c)
	l.charge(c)
}

type conn struct {
	Conn
	listener      *listener
	late          bool                      // it was opened during a drain
	serving       atomic.Bool               // a request's head has been read, and its answer has not ended
	watching      atomic.Bool               // its latest request was one for Watch
	began         atomic.Pointer[time.Time] // its latest request
	beganInFinish atomic.Bool               // the listener was finishing by then
	held          atomic.Bool               // that request has been put off
	leaving       atomic.Bool               // net/http has been told that it has ended, so that it can be parked
	keptBuffers   atomic.Bool               // TLS could not free them when it last was

	// These count from the end of the last request.
	lines, headBytes atomic.Int64
	deadlines        atomic.Int64

	// These belong to the listener's lock.
	line                   *list.List
	place                  *list.Element
	joined                 time.Time
	unpark                 func() // set while it is parked
	charged, chargedParked int64  // its parts of held and heldParked

	reading Silence
	writing *Silence
	// These belong to whoever reads the body, and count from the client's last progress.
	waited   time.Duration
	progress int
}

func (c *conn) beginRequest() {
	c.began.Store(new(time.Now()))
	c.held.Store(false)
	c.serving.Store(true)
	c.beganInFinish.Store(c.listener.finishing.Load())
	c.watching.Store(false)
	c.waited = 0
	c.joinLine(nil)
}

func (c *conn) awaitRequest() {
	c.lines.Store(0)
	c.deadlines.Store(0)
	c.headBytes.Store(0)
	c.serving.Store(false)
	c.joinLine(&c.listener.waiting)
}

func (c *conn) joinLine(line *list.List) {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	c.listener.move(c, line)
}

func (c *conn) Read(p []byte) (int, error) {
	idle := c.betweenRequests(p)
	if len(p) <= readAheadBuffer {
		p = p[:min(len(p), readAheadLimit)]
	}
	switch {
	case c.serving.Load():
		return c.readBody(p)
	case idle && c.listener.crowded() && c.rawSocket() != nil:
		return c.readOrLeave(p)
	}
	return c.readHead(p)
}

// readHead judges a head's lines only when more are asked for, because the read that ends a
// head may also hold the first lines of its body.
func (c *conn) readHead(p []byte) (int, error) {
	if c.lines.Load() > maxHeadLines {
		return 0, errTooManyLines
	}
	n, err := c.Conn.Read(p)
	c.lines.Add(int64(bytes.Count(p[:n], []byte{'\n'})))
	c.headBytes.Add(int64(n))
	if l := c.listener; c.headPrice() > 0 {
		l.settle(c, func() { l.charge(c) })
	}
	return n, err
}

func (c *conn) Close() error {
	l := c.listener
	parked := false
	if c.leaving.Swap(false) {
		l.settle(c, func() { parked = l.parking.park(c, l.parking.idleLimit) })
	}
	if parked {
		return nil
	}
	defer l.settle(c, func() { l.forget(c) })
	return c.Conn.Close()
}

// socket is what lies under any TLS. Closing it never blocks, whereas closing a TLS connection may.
func (c *conn) socket() net.Conn {
	if secure, ok := c.Conn.(interface{ NetConn() net.Conn }); ok {
		return secure.NetConn()
	}
	return c.Conn
}

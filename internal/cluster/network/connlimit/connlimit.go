// Package connlimit bounds what an HTTP server's connections hold before they have made a request.
//
// It guarantees that:
//   - there are never more connections than the limit;
//   - a connection with no request under way never keeps a newcomer out. When the server is
//     full, the one that has waited longest for a request is closed to make room;
//   - nor does one whose request has been dismissed, while the rest of its body is awaited;
//   - a request's head is given up soon after its 256th line. net/http limits only the
//     bytes, and 32 KiB of tiny headers take about twenty times that much memory.
//
// See journal/strangers.md.
package connlimit

import (
	"bytes"
	"container/list"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// See journal/strangers.md for maxHeadLines. readAheadLimit is a round number that was not measured.
const (
	maxHeadLines = 256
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
func Dismiss(r *http.Request) { r.Context().Value(connKey{}).(*conn).offerRoom() }

// Serve is server.Serve with at most limit connections. It sets the server's ConnState, and wraps
// its Handler and any ConnContext, which is still given inner's connections.
func Serve(server *http.Server, inner net.Listener, limit int) error {
	handler := server.Handler
	connContext := server.ConnContext
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if connContext != nil {
			ctx = connContext(ctx, c.(*conn).Conn)
		}
		return context.WithValue(ctx, connKey{}, c)
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Context().Value(connKey{}).(*conn).beginRequest()
		handler.ServeHTTP(w, r)
	})
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			c.(*conn).awaitRequest()
		}
	}
	return server.Serve(&listener{Listener: inner, limit: limit, open: map[*conn]*list.Element{}})
}

type listener struct {
	net.Listener
	limit int

	mu      sync.Mutex
	open    map[*conn]*list.Element // each one's place in waiting, or nil while it has a request
	waiting list.List               // of *conn, the longest wait first
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &conn{Conn: accepted.(Conn), listener: l}
		loser := l.admit(c)
		if loser != nil {
			loser.closeSocket()
		}
		if loser != c {
			return c, nil
		}
	}
}

// admit returns the connection that must be closed, if the server is full. That is c itself if
// all the others have requests: an SDK retries this at once, and would hang in the backlog.
func (l *listener) admit(c *conn) (loser *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open[c] = l.waiting.PushBack(c)
	if len(l.open) <= l.limit {
		return nil
	}
	loser = l.waiting.Remove(l.waiting.Front()).(*conn)
	delete(l.open, loser)
	return loser
}

type conn struct {
	Conn
	listener *listener
	serving  atomic.Bool  // a request's head has been read, and its answer has not ended
	lines    atomic.Int64 // read since the last request
}

func (c *conn) beginRequest() {
	c.serving.Store(true)
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if place := l.open[c]; place != nil {
		l.waiting.Remove(place)
		l.open[c] = nil
	}
}

func (c *conn) awaitRequest() {
	c.lines.Store(0)
	c.serving.Store(false)
	c.offerRoom()
}

func (c *conn) offerRoom() {
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if place, open := l.open[c]; open && place == nil {
		l.open[c] = l.waiting.PushBack(c)
	}
}

// Read judges a head's lines only when more are asked for, because the read that ends a
// head may also hold the first lines of its body.
func (c *conn) Read(p []byte) (int, error) {
	if len(p) <= readAheadBuffer {
		p = p[:min(len(p), readAheadLimit)]
	}
	if c.serving.Load() {
		return c.Conn.Read(p)
	}
	if c.lines.Load() > maxHeadLines {
		return 0, errTooManyLines
	}
	n, err := c.Conn.Read(p)
	c.lines.Add(int64(bytes.Count(p[:n], []byte{'\n'})))
	return n, err
}

func (c *conn) Close() error {
	err := c.Conn.Close()
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if place := l.open[c]; place != nil {
		l.waiting.Remove(place)
	}
	delete(l.open, c)
	return err
}

// closeSocket never blocks, whereas closing a TLS connection may.
func (c *conn) closeSocket() {
	if secure, ok := c.Conn.(interface{ NetConn() net.Conn }); ok {
		secure.NetConn().Close()
	} else {
		c.Conn.Close()
	}
}

package backing

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"mayfly/internal/base/buffer"
	"mayfly/internal/base/fair"
	"mayfly/internal/cluster/network/nonblock"
)

// datedConn is a connection that knows when it was made.
type datedConn struct {
	net.Conn
	dialled time.Time
	// No server broke a connection between unbrokenSince and dialled. So this one leads to the same server as any that
	// was open in that time.
	unbrokenSince time.Time
	breaks        *breaks
	closed        atomic.Bool // by this node
}

// Read notes when the server breaks the connection. net/http keeps a Read pending even on an idle one, so that is
// noticed at once.
func (c *datedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err != nil && !c.closed.Load() {
		c.breaks.note()
	}
	return n, err
}

// WriteBuffers implements buffer.Writer.
func (c *datedConn) WriteBuffers(buffers *net.Buffers) (int64, error) {
	return buffer.Drain(c.Conn, buffers)
}

func (c *datedConn) Close() error {
	if !c.closed.Swap(true) {
		c.breaks.open.Add(-1)
	}
	return c.Conn.Close()
}

// longestTrust bounds how old a check may be that serves for a new connection, since a break can go unnoticed.
const longestTrust = 7500 * time.Millisecond

// breaks notes when a server may last have broken a connection.
type breaks struct {
	last atomic.Pointer[time.Time]
	open atomic.Int64 // connections
}

func (b *breaks) note() {
	b.last.Store(new(time.Now().Add(time.Nanosecond))) // later than any check so far, however coarse the clock
}

// add counts a new connection, and returns a time since which no server has broken one. While none was open, no break
// could be noticed.
func (b *breaks) add() time.Time {
	if b.open.Load() == 0 {
		b.note()
	}
	b.open.Add(1)
	return latest(time.Now().Add(-longestTrust), *b.last.Load())
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

type datingDialer = func(ctx context.Context, network, address string) (*datedConn, error)

// dating returns a dialler whose connections are datedConns.
func (t *transport) dating(dial dialFunc) datingDialer {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	return func(ctx context.Context, network, address string) (*datedConn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		t.lastDialled = time.Now().Add(time.Nanosecond) // later than any check so far, however coarse the clock
		return &datedConn{Conn: conn, dialled: t.lastDialled, unbrokenSince: t.breaks.add(), breaks: t.breaks}, nil
	}
}

func (t *transport) dialledAfter(moment time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lastDialled.After(moment)
}

// connectionCheck decides whether a request may use a connection.
type connectionCheck func(ctx context.Context, conn *datedConn) error

// checkedTransport sends no byte of a request until check has passed.
type checkedTransport struct {
	transport *transport
	check     connectionCheck
}

func (c checkedTransport) Do(request *http.Request) (*http.Response, error) {
	return c.transport.send(request, c.check)
}

// withConnectionCheck makes net/http apply check to the connection that it picks, and then call passed or cancel.
func withConnectionCheck(ctx context.Context, check connectionCheck, passed func(), cancel context.CancelCauseFunc) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		conn := datedConnOf(got)
		if err := check(ctx, conn); err != nil {
			cancel(err)
			conn.Close() // net/http would write the request before it looks at the context
			return
		}
		passed()
	}})
}

func datedConnOf(got httptrace.GotConnInfo) *datedConn { return got.Conn.(*bulkConn).dated }

// withCharging has a request's body take its turns at the cores as the request's user.
func withCharging(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		nonblock.Charge(datedConnOf(got).Conn, fair.UserOf(ctx))
	}})
}

package linked

// This file keeps a change that has been given up from reaching the bucket later, as far as a gateway can.
//
// The problem: a client whose write has failed sends it again, and goes on. If the first copy arrives
// after that, it undoes what came later. order.go keeps later changes back while that may
// happen, and this file sees to it that it seldom may. On our side, there are two places where one could wait:
//
//  1. In the kernel, which goes on sending what was written to a socket even after it is closed, and
//     so delivers it when a cut heals. Our sockets discard what they hold when they are closed, or
//     when it has not been acknowledged for resendTime, since a paused gateway closes nothing.
//  2. In a gateway that is paused after it has seen that the client waits. So we look at the client and
//     the lock before each write to a socket. A pause may fall between that look and the write. So the kernel
//     holds the last bytes back until we have looked once more, or for 200 ms if we are paused after the write.

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"mayfly/internal/base/awsendpoint"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/network"
)

const (
	idleConnections = 1024
	// answerTime is ample for reading an answer that has arrived already.
	answerTime = time.Second
	// resendTime is more than slowStall, and less than keylock.Silence.
	resendTime = 25 * time.Second
)

func newTransport(dial func(ctx context.Context, network, address string) (net.Conn, error)) *http.Transport {
	dialGuarded := func(ctx context.Context, kind, address string) (net.Conn, error) {
		conn, err := dial(ctx, kind, address)
		if err != nil {
			return nil, err
		}
		_ = conn.(interface{ SetLinger(int) error }).SetLinger(0) // it fails only on a socket that is dead already
		network.LimitResending(conn, resendTime)
		return &guardedConn{Conn: conn}, nil
	}
	return &http.Transport{DialContext: dialGuarded, MaxIdleConnsPerHost: idleConnections, IdleConnTimeout: awsendpoint.IdleLifetime, DisableCompression: true}
}

// guardedConn writes nothing more for a request that has ended or been abandoned. That includes
// TLS's farewell, which a server may take for the end of the body.
type guardedConn struct {
	net.Conn
	user atomic.Pointer[exchange] // the latest to have been given the connection
}

func (c *guardedConn) Write(p []byte) (int, error) {
	x := c.user.Load()
	if x == nil {
		return c.Conn.Write(p)
	}
	if x.final.Load() {
		c.awaitSent(x.ctx)
	}
	if !x.admitWrite() {
		return 0, context.Canceled
	}
	final := x.final.Load()
	if final {
		defer network.HoldBack(c.Conn)()
	}
	n, err := c.Conn.Write(p)
	if final && x.abandoned() {
		x.end(nil)
		c.Conn.Close()
		return 0, context.Canceled
	}
	if err != nil { // a bucket that refuses early hangs up, and the transport would report this error in place of its answer
		sleep.For(x.ctx, answerTime)
	}
	return n, err
}

// awaitSent returns once the kernel has sent all that was written. Bytes that joined its queue would leave with the others, held back or not.
func (c *guardedConn) awaitSent(ctx context.Context) {
	for began := time.Now(); network.Unsent(c.Conn) > 0 && ctx.Err() == nil; {
		sleep.For(ctx, min(100*time.Microsecond+time.Since(began)/16, 10*time.Millisecond))
	}
}

// admitWrite notes a delivery before it looks whether the exchange has ended. So whoever ends it,
// and then finds no delivery, knows that there will be none.
func (x *exchange) admitWrite() bool {
	if x.ctx.Err() != nil || x.abandoned != nil && x.abandoned() {
		x.end(nil) // or the transport would try another connection
		return false
	}
	if x.final.Load() {
		x.delivered.Store(true)
	}
	return x.ctx.Err() == nil
}

// guarded returns the exchange's context, in a form that makes it the user of whichever connection it is given.
func (x *exchange) guarded() context.Context {
	return httptrace.WithClientTrace(x.ctx, &httptrace.ClientTrace{GotConn: func(given httptrace.GotConnInfo) {
		conn := given.Conn
		if secure, ok := conn.(*tls.Conn); ok {
			conn = secure.NetConn()
		}
		conn.(*guardedConn).user.Store(x)
	}})
}

// Package memnet lets one rig serve tests on either clock. On the real one it uses the kernel's sockets, on loopback.
// Under synctest it connects in memory, since the fake clock stands still while any goroutine waits for a socket.
package memnet

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
)

const (
	// socketBuffer is what a connection in memory holds in each direction.
	socketBuffer = 1 << 20
	// firstPort is beyond TCP's range, so a client that fails to use Dial reaches no real server.
	firstPort = 100_000
)

// Like the kernel's ports, those in memory are shared by all tests of a process.
var (
	listeners sync.Map // of *backingtest.Listener, by address
	lastPort  atomic.Uint32
)

// onFakeClock goes by the date, since synctest's clock begins in 2000.
func onFakeClock() bool { return time.Now().Year() < 2020 }

type listener struct {
	*backingtest.Listener
	address net.Addr
}

func (l listener) Addr() net.Addr { return l.address }

// Listen takes a free port, until the test ends.
func Listen(t testing.TB) net.Listener {
	if !onFakeClock() {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		return l
	}
	l := listener{backingtest.Listen(socketBuffer), &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: firstPort + int(lastPort.Add(1))}}
	listeners.Store(l.address.String(), l.Listener)
	t.Cleanup(func() {
		listeners.Delete(l.address.String())
		l.Close()
	})
	return l
}

// Dial is net.Dialer.DialContext for an address of Listen.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if !onFakeClock() {
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	l, found := listeners.Load(address)
	if !found {
		return nil, syscall.ECONNREFUSED
	}
	c, err := l.(*backingtest.Listener).DialContext(ctx)
	if err != nil {
		return nil, err
	}
	return conn{c}, nil
}

type conn struct{ net.Conn }

// SetLinger does nothing, since a connection in memory cannot be reset. A test of that needs the kernel.
func (conn) SetLinger(int) error { return nil }

// Serve is httptest.NewServer, until the test ends. Its clients must use Dial.
func Serve(t testing.TB, handler http.Handler) *httptest.Server {
	server := &httptest.Server{Listener: Listen(t), Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return server
}

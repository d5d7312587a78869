package linked

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/internal/linked/keylock"
)

// pausingConn stands for a gateway that is paused between its look at the lock and its write of "!".
type pausingConn struct {
	*net.TCPConn
	pause func()
}

func (c pausingConn) Write(p []byte) (int, error) {
	if bytes.HasSuffix(p, []byte("!")) {
		c.pause()
		defer time.Sleep(10 * time.Millisecond) // or the reset could overtake bytes that were not held back
	}
	return c.TCPConn.Write(p)
}

func TestAGatewayThatIsPausedJustBeforeItsLastWriteTakesThatBack(t *testing.T) {
	var stored, lapsed atomic.Int64
	server := httptest.NewServer(withETag(func(_ http.ResponseWriter, r *http.Request) {
		if _, err := io.Copy(io.Discard, r.Body); err == nil && r.Method == http.MethodPut {
			stored.Add(1)
		}
	}))
	defer server.Close()
	b := linkTo(t, server.URL, func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return pausingConn{conn.(*net.TCPConn), func() { lapsed.Add(1) }}, nil
	}, nil)
	const tries = 5 // the kernel waits for 200 ms only, which a busy machine may take
	text := strings.Repeat("x", 2*step) + "!"
	for try := range int64(tries) {
		_, _ = b.Change(t.Context(), Request{Method: http.MethodPut, Key: "k"}, bodyOf(strings.NewReader(text), int64(len(text))),
			clientThat(func() bool { return lapsed.Load() > try }))
	}
	server.Close()
	if lapsed.Load() != tries || stored.Load() == tries {
		t.Errorf("%d changes were paused, and %d were stored", lapsed.Load(), stored.Load())
	}
}

func TestTheKernelGivesUpAChangeBeforeItsLockLapses(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	conn, err := newTransport(new(net.Dialer).DialContext).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	socket, _ := conn.(*guardedConn).Conn.(*net.TCPConn).SyscallConn()
	var limit int
	_ = socket.Control(func(fd uintptr) { limit, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT) })
	if d := time.Duration(limit) * time.Millisecond; d == 0 || d >= keylock.Silence {
		t.Errorf("the limit is %v", d)
	}
}

func TestTheLastByteDoesNotJoinOthersThatWaitInTheKernel(t *testing.T) {
	var stored, abandoned atomic.Bool
	server := httptest.NewUnstartedServer(withETag(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			time.Sleep(100 * time.Millisecond) // for the gateway to write all that it is willing to
			abandoned.Store(true)
			_, err := io.Copy(io.Discard, r.Body)
			stored.Store(err == nil)
		}
	}))
	server.Config.ConnState = func(conn net.Conn, _ http.ConnState) { _ = conn.(*net.TCPConn).SetReadBuffer(step) }
	server.Start()
	defer server.Close()
	const size = 8 * step // more than the server's socket takes
	b := linkTo(t, server.URL, new(net.Dialer).DialContext, nil)
	_, err := b.Change(t.Context(), Request{Method: http.MethodPut, Key: "k"}, bodyOf(bytes.NewReader(make([]byte, size)), size), clientThat(abandoned.Load))
	server.Close()
	if !abandoned.Load() || stored.Load() {
		t.Errorf("abandoned: %v, stored: %v, error: %v", abandoned.Load(), stored.Load(), err)
	}
}

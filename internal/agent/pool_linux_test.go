package agent

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A machine that has lost its sockets refuses new connections, as a gateway does while it finishes its last
// requests. Only TCP can tell the two apart, and a write may wait 3 s for that at most.
func TestAConnectionEndsSoonIfTheGatewaysMachineHasForgottenIt(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	c, err := newPool(nil, nil).dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	accepted, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	closeSilently(t, accepted)

	time.Sleep(3 * time.Second) // the kernel does the work, so busy cores can only lengthen this
	_ = c.SetReadDeadline(time.Now().Add(time.Second))
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("got %v, want a reset", err)
	}
}

// closeSilently closes a connection without telling its peer.
func closeSilently(t *testing.T, c *net.TCPConn) {
	defer c.Close()
	raw, err := c.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	_ = raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_REPAIR, 1) })
	if err != nil {
		t.Skipf("this needs CAP_NET_ADMIN: %v", err)
	}
}

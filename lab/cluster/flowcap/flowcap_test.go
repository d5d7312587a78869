package flowcap

import (
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/internal/cluster/network"
)

func listen(t *testing.T) net.Listener {
	listener, err := network.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func connect(t *testing.T, listener net.Listener) (client, server net.Conn) {
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	server, err = listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	return client, server
}

func transfer(t *testing.T, from, to net.Conn, size int) time.Duration {
	began := time.Now()
	go from.Write(make([]byte, size))
	if _, err := io.CopyN(io.Discard, to, int64(size)); err != nil {
		t.Fatal(err)
	}
	return time.Since(began)
}

func TestCapsOnlyTheServersFlowsInBothDirections(t *testing.T) {
	t.Setenv("GODEBUG", "multipathtcp=0") // as the lab does for its nodes
	capped, free := listen(t), listen(t)
	limit := Cap{
		Gigabits:  0.4, // 50 MB/s
		Servers:   []netip.AddrPort{netip.MustParseAddrPort(capped.Addr().String())},
		Processes: func() []int { return []int{os.Getpid()} },
	}
	oldClient, oldServer := connect(t, capped)
	_, freeServer := connect(t, free)
	if err := limit.Apply(); err != nil {
		t.Fatal(err)
	}
	newClient, newServer := connect(t, capped)

	// The kernel sends a flow's first ten segments at once, and they are 64 KiB long on loopback.
	const size, least = 11_000_000, 200 * time.Millisecond
	for name, took := range map[string]time.Duration{
		"an upload":                      transfer(t, oldClient, oldServer, size),
		"a download":                     transfer(t, oldServer, oldClient, size),
		"a download on a new connection": transfer(t, newServer, newClient, size),
	} {
		if took < least {
			t.Errorf("%s took only %v", name, took)
		}
	}

	raw, err := freeServer.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	_ = raw.Control(func(socket uintptr) {
		rate, err := unix.GetsockoptUint64(int(socket), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE)
		if err != nil || rate != 1<<64-1 {
			t.Errorf("another server's flow is held to %d bytes a second (%v)", rate, err)
		}
	})
}

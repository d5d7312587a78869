package link

import (
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/splittls"
)

func TestAnIdleSocketIsProbedBeforeEC2ForgetsItAndOutlastsAFrozenInstance(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, secured := range []bool{false, true} {
		links, err := network.New(network.Config{InternalTLS: secured, ClusterSecret: "a secret that is long enough"}, "127.0.0.1:0")
		must(err)
		port, err := links.ListenForInstances("127.0.0.1:0")
		must(err)
		defer port.Close()
		instance, err := net.Dial("tcp", port.Addr().String())
		must(err)
		must(instance.Close())
		conn, err := port.Accept()
		must(err)
		defer conn.Close()
		New(Config{}).identify(splittls.Of(conn))

		socket, err := splittls.Of(conn).Socket().(syscall.Conn).SyscallConn()
		must(err)
		option := func(level, name int) (value int) {
			must(socket.Control(func(fd uintptr) { value, err = unix.GetsockoptInt(int(fd), level, name) }))
			must(err)
			return value
		}
		on, idle := option(unix.SOL_SOCKET, unix.SO_KEEPALIVE), option(unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
		interval, count := option(unix.IPPROTO_TCP, unix.TCP_KEEPINTVL), option(unix.IPPROTO_TCP, unix.TCP_KEEPCNT)
		if on == 0 || 2*max(idle, interval) >= 350 || time.Duration(interval*count)*time.Second < time.Hour || option(unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT) != 0 {
			t.Errorf("with TLS %v: keep-alive is %d, after %d s, every %d s, %d times", secured, on, idle, interval, count)
		}
	}
}

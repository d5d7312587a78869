package network

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/internal/cluster/network/nonblock"
)

func TestOnlyBBRIsReplacedForANearbyPeer(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for _, wished := range []string{"bbr", "cubic"} {
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		var want, got string
		control(conn, func(fd int) {
			_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, wished) // a kernel may refuse, and keep its default
			want, _ = unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			info, _ := nonblock.TCPInfo(fd) // on a busy machine even loopback can seem distant
			if want == "bbr" && time.Duration(info.Min_rtt)*time.Microsecond < nearby {
				want = "reno"
			}
		})
		AvoidBBR(conn)
		control(conn, func(fd int) { got, _ = unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
		if got != want || got == "" {
			t.Errorf("after asking for %s, the socket has %q, and not %q", wished, got, want)
		}
	}
}

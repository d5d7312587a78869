package nonblock

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// See journal/lost-packets.md.
const (
	// leastTimeout takes the place of TCP's 200 ms. It is well above a queue of 2 ms, and a few of the kernel's ticks.
	leastTimeout = 20 * time.Millisecond
	// nearbyPeer is the longest round trip that is taken for one within a region.
	nearbyPeer = 5 * time.Millisecond
)

// overNetwork reports whether a connection leaves this machine, and so can lose packets on the way.
func overNetwork(conn *net.TCPConn) bool {
	peer, ok := conn.RemoteAddr().(*net.TCPAddr)
	return ok && !peer.IP.IsLoopback()
}

// resendPromptly shortens the wait after a lost packet, if the peer is near. When the last packet of
// an answer is lost, only a timer can tell, and that one loss then sets the slowest reads. A distant
// client may delay its acknowledgements for longer than leastTimeout, and keeps the usual timer.
// It needs Linux 6.15, and serves speed alone, so failure is ignored.
func resendPromptly(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && time.Duration(info.Rtt)*time.Microsecond < nearbyPeer {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(leastTimeout.Microseconds()))
		}
	})
}

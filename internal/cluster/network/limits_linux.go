package network

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// See journal/the-peak.md.
const (
	// receiveBuffer is small enough that a dozen connections together cannot overflow a queue of
	// 2 ms at 25 Gbit/s. The kernel doubles it, and uses a part for its own records.
	receiveBuffer = 384 << 10
	// nearby is the longest round trip at which that still lets a connection carry 100 MB/s.
	nearby = 5 * time.Millisecond
)

// LimitUnsent has the kernel accept only so many bytes that it cannot send yet; zero
// restores the system's default. It serves speed alone, so failure is ignored.
func LimitUnsent(conn net.Conn, bytes int) {
	control(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

// LimitIncoming bounds the bytes that a nearby machine may have on their way to us.
//
// Several senders that are each as fast as our link would otherwise fill the queue in front of
// it, and packets would be dropped. Bulk transfers hardly notice. But when the only packet of a
// small answer is lost, TCP waits 200 ms before it sends it again. It serves speed alone, so
// failure is ignored.
func LimitIncoming(conn net.Conn) {
	if IsLoopback(conn.RemoteAddr().String()) {
		return
	}
	control(conn, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && time.Duration(info.Rtt)*time.Microsecond < nearby {
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBuffer)
		}
	})
}

// control calls use with the connection's descriptor, if it has one.
func control(conn net.Conn, use func(fd int)) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}

package network

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/internal/cluster/network/nonblock"
)

// See journal/the-peak.md.
const (
	// receiveBuffer is small enough that a dozen connections together cannot overflow a queue of
	// 2 ms at 25 Gbit/s. The kernel doubles it, and uses a part for its own records.
	receiveBuffer = 384 << 10
	// nearby is the longest round trip at which that still lets a connection carry 100 MB/s.
	nearby = 5 * time.Millisecond
)

// See journal/runs/four-failed-runs.md.
const (
	// resendWithin is the least that Linux accepts as the longest pause between retransmissions.
	resendWithin      = time.Second
	usualResendWithin = 2 * time.Minute
	// resendFor replaces the kernel's count of retransmissions, which would run out in 15 s.
	resendFor = 5 * time.Minute
)

// ResendSoon keeps TCP from backing off for more than a second, until undo is called. It needs
// Linux 6.15, and does nothing before that.
//
// A machine whose sockets hold too much, as those of a crowd of slow readers do, drops bytes for
// which it had promised room. The sender then waits twice as long before each new try, so a reader
// that has made room again can be left without bytes for many seconds.
//
// Call undo before the connection is closed. The kernel drops the unsent bytes of a closed
// connection once it has reached its longest pause, which must not happen after a second.
func ResendSoon(conn net.Conn) (undo func()) {
	limitResending(conn, resendWithin, resendFor)
	return func() { limitResending(conn, usualResendWithin, 0) }
}

func limitResending(conn net.Conn, pause, total time.Duration) {
	control(conn, func(fd int) {
		if known := nonblock.SetOption(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(pause.Milliseconds())); known {
			nonblock.SetOption(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(total.Milliseconds()))
		}
	})
}

// LimitResending has the kernel drop the connection once bytes have gone unacknowledged for so long.
func LimitResending(conn net.Conn, total time.Duration) {
	control(conn, func(fd int) {
		nonblock.SetOption(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(total.Milliseconds()))
	})
}

// HoldBack has the kernel keep the end of what is written, until release is called or for 200 ms.
// That is reliable only if no earlier bytes are Unsent.
func HoldBack(conn net.Conn) (release func()) {
	cork := func(on int) {
		control(conn, func(fd int) { nonblock.SetOption(fd, unix.IPPROTO_TCP, unix.TCP_CORK, on) })
	}
	cork(1)
	return func() { cork(0) }
}

// Unsent is how many of the bytes that were written the kernel has yet to send. It is 0 for a closed socket.
func Unsent(conn net.Conn) (bytes int) {
	control(conn, func(fd int) { bytes, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQNSD) })
	return bytes
}

// LimitUnsent has the kernel accept only so many bytes that it cannot send yet; zero
// restores the system's default. It serves speed alone, so failure is ignored.
func LimitUnsent(conn net.Conn, bytes int) {
	control(conn, func(fd int) { nonblock.SetOption(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

// LimitIncoming bounds the bytes that a nearby machine may have on their way to us.
//
// Several senders that are each as fast as our link would otherwise fill the queue in front of
// it, and packets would be dropped. Bulk transfers hardly notice. But when the only packet of a
// small answer is lost, TCP waits 200 ms before it sends it again. It serves speed alone, so
// failure is ignored.
func LimitIncoming(conn net.Conn) {
	if !IsLoopback(conn.RemoteAddr().String()) {
		LimitUnread(conn)
	}
}

// LimitUnread is LimitIncoming for a client's connection, where it matters on loopback too. The socket
// would otherwise take up to 32 MB of an upload, and the client would see no progress while those
// are worked off. See journal/runs/four-failed-runs.md.
func LimitUnread(conn net.Conn) {
	control(conn, func(fd int) {
		info, ok := nonblock.TCPInfo(fd)
		if ok && time.Duration(info.Rtt)*time.Microsecond < nearby {
			nonblock.SetOption(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBuffer)
		}
	})
}

// LimitWindow bounds those bytes further, and can be changed at any time. The socket still holds as many unread as before.
func LimitWindow(conn net.Conn, bytes int) {
	control(conn, func(fd int) {
		info, ok := nonblock.TCPInfo(fd)
		if ok && time.Duration(info.Min_rtt)*time.Microsecond < nearby/2 { // or the window would bound the speed
			nonblock.SetOption(fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, bytes)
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

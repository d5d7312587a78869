package network

import (
	"net"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// nearby is the longest round trip at which receiveWindow still lets a flow carry 100 MB/s.
const nearby = 5 * time.Millisecond

var receiveWindow, _ = strconv.Atoi(os.Getenv("TRIAL_RCVBUF"))

// LimitWindow bounds the bytes that the other end of a connection may have on their way.
func LimitWindow(conn net.Conn) {
	socket, ok := conn.(syscall.Conn)
	if !ok || receiveWindow == 0 || IsLoopback(conn.RemoteAddr().String()) {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			if err == nil && time.Duration(info.Rtt)*time.Microsecond < nearby {
				_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, receiveWindow<<10)
			}
		})
	}
}

package network

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsent has the kernel accept only so many bytes that it cannot send yet; zero
// restores the system's default. It serves speed alone, so failure is ignored.
func LimitUnsent(conn net.Conn, bytes int) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
		})
	}
}

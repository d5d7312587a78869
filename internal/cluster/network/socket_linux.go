package network

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// choosePortLate leaves the choice of port to connect. Chosen at bind, a port
// could not be shared between destinations, and a busy node would run out.
func choosePortLate(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // optional
	})
}

// skipPacing gives a loopback socket, and those that it accepts, the simplest
// congestion control. There is no network to congest, and BBR would still pace
// each packet on a timer.
func skipPacing(conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // optional
	})
}

// Queued returns how many bytes could be read from a socket without waiting, or 0 if that is unknown.
func Queued(conn syscall.Conn) (bytes int) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	}
	return bytes
}

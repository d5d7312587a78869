package network

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// HungUp reports whether the kernel knows that the other end has closed or reset a TCP
// connection, even if bytes that it sent before are still unread.
func HungUp(conn net.Conn) bool {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	var info *unix.TCPInfo
	err = raw.Control(func(fd uintptr) {
		info, _ = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) // nil tells nothing
	})
	return err != nil || info != nil && info.State != unix.BPF_TCP_ESTABLISHED
}

// delivered reports whether the other end's TCP has acknowledged all that was written to conn, or has reset it.
func delivered(conn net.Conn) bool {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return true
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	var unacknowledged int
	var failed error
	err = raw.Control(func(fd uintptr) { unacknowledged, failed = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	return err == nil && failed == nil && unacknowledged == 0
}

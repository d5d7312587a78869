package nonblock

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SetOption sets one of a socket's options without announcing the call, and reports whether it could.
func SetOption(fd, level, option, value int) bool {
	number := int32(value)
	_, _, errno := syscall.RawSyscall6(syscall.SYS_SETSOCKOPT, uintptr(fd), uintptr(level), uintptr(option), uintptr(unsafe.Pointer(&number)), unsafe.Sizeof(number), 0)
	return errno == 0
}

// TCPInfo returns what the kernel knows of a connection, likewise.
func TCPInfo(fd int) (info unix.TCPInfo, ok bool) {
	size := uint32(unsafe.Sizeof(info))
	_, _, errno := syscall.RawSyscall6(syscall.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info, errno == 0
}

package border

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"mayfly/lab/cluster/process"
	"mayfly/lab/cluster/zones"
)

// notification and response are struct seccomp_notif and struct seccomp_notif_resp of seccomp_unotify(2).
type (
	notification struct {
		id            uint64
		thread, flags uint32
		call, arch    uint32
		instruction   uint64
		arguments     [6]uint64
	}
	response struct {
		id      uint64
		value   int64
		failure int32
		flags   uint32
	}
)

// Enter puts the calling thread, and every process that it starts, in a zone. That cannot be undone,
// so the caller must have locked its thread and must never unlock it. It needs Linux 5.19.
func (b *Border) Enter(zone zones.Zone) error {
	code := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the system call
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_CONNECT, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	// Without WAIT_KILLABLE_RECV a signal would restart a connect that has been diverted already.
	// Without SPEC_ALLOW some kernels would slow the node's processor.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := &unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(program)))
	if errno != 0 {
		return fmt.Errorf("zones need seccomp's notifications, of Linux 5.19 or later: %w", errno)
	}
	go b.watch(os.NewFile(listener, "connects"), zone)
	return nil
}

// watch answers the connects of one node, until it has ended.
func (b *Border) watch(listener *os.File, zone zones.Zone) {
	defer listener.Close()
	events := []unix.PollFd{{Fd: int32(listener.Fd()), Events: unix.POLLIN}}
	for events[0].Revents&unix.POLLHUP == 0 {
		if _, err := unix.Poll(events, -1); err != nil || events[0].Revents&unix.POLLIN == 0 {
			continue
		}
		var call notification
		if err := ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)); err != nil {
			continue // a signal took the call back, and it will come again
		}
		go func() {
			answer := b.decide(call, zone)
			_ = ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&answer)) // fails only if the node has died
		}()
	}
}

func (b *Border) decide(call notification, from zones.Zone) response {
	target, err := targetOf(call)
	to := b.zones.OfAddress(target)
	if err == nil && !zones.Differ(from, to) {
		return response{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	}
	var outcome error
	if err == nil {
		err = process.WithSocket(processOf(call.thread), int(call.arguments[0]), func(socket int) { outcome = b.divert(socket, from, to, target) })
	}
	errno, isErrno := outcome.(unix.Errno)
	if err != nil || outcome != nil && !isErrno {
		// To let it through would leave a flow that no cut stops.
		slog.Warn("a node's connect fails, because the lab cannot carry it", "target", target, "error", err, "outcome", outcome)
		errno = unix.ENETUNREACH
	}
	return response{id: call.id, failure: -int32(errno)}
}

// targetOf reads a connect's address from the caller's memory. It is zero unless it is IPv4.
func targetOf(call notification) (netip.AddrPort, error) {
	if call.arguments[2] != unix.SizeofSockaddrInet4 {
		return netip.AddrPort{}, nil
	}
	var raw [unix.SizeofSockaddrInet4]byte
	into := unix.Iovec{Base: &raw[0]}
	into.SetLen(len(raw))
	_, err := unix.ProcessVMReadv(int(call.thread), []unix.Iovec{into}, []unix.RemoteIovec{{Base: uintptr(call.arguments[1]), Len: len(raw)}}, 0)
	if err != nil || binary.NativeEndian.Uint16(raw[:]) != unix.AF_INET {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(raw[4:8])), binary.BigEndian.Uint16(raw[2:])), nil
}

// processOf returns the process of a thread, or 0 if it has ended.
func processOf(thread uint32) (pid int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	_, rest, _ := bytes.Cut(status, []byte("\nTgid:"))
	_, _ = fmt.Sscan(string(rest), &pid)
	return pid
}

func ioctl(file *os.File, request uintptr, argument unsafe.Pointer) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	var errno unix.Errno
	if err := raw.Control(func(fd uintptr) { _, _, errno = unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(argument)) }); err != nil || errno == 0 {
		return err
	}
	return errno
}

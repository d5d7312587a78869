package networktest

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// CutIncoming makes a TCP socket drop all that it is sent, as if the network had been cut in that direction.
func CutIncoming(t testing.TB, conn net.Conn) {
	t.Helper()
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	var refusal error
	err = raw.Control(func(fd uintptr) {
		refusal = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	if errors.Is(refusal, unix.EPERM) {
		t.Skip("this kernel lets only root filter a TCP socket")
	}
	if err := errors.Join(err, refusal); err != nil {
		t.Fatal(err)
	}
}

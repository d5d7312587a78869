package network

import (
	"context"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// PortIsClosed reports whether the machine at address itself says that nothing listens there.
//
// A firewall that rejects makes a dial fail with the same error. But a machine answers with a TCP reset, and a firewall
// with an ICMP message, unless it has been set to forge resets. The kernel keeps such a message for a socket that asks.
func (n *Network) PortIsClosed(ctx context.Context, address string) bool {
	var sockets []int // duplicates, since a dial that fails closes its own
	dialer := n.dialer
	dialer.FallbackDelay = -1 // so that addresses are tried one at a time
	dialer.Control = func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			keepICMP(int(fd))
			if socket, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0); err == nil {
				sockets = append(sockets, socket)
			}
		})
	}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err == nil {
		conn.Close()
	}
	closed := errors.Is(err, syscall.ECONNREFUSED)
	for _, socket := range sockets {
		closed = closed && !gotICMP(socket)
		unix.Close(socket)
	}
	return closed
}

func keepICMP(socket int) { // one of the two fails, by the socket's family
	_ = unix.SetsockoptInt(socket, unix.IPPROTO_IP, unix.IP_RECVERR, 1)
	_ = unix.SetsockoptInt(socket, unix.IPPROTO_IPV6, unix.IPV6_RECVERR, 1)
}

func gotICMP(socket int) bool {
	_, _, _, _, err := unix.Recvmsg(socket, make([]byte, 1), nil, unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT)
	return err == nil
}

package zones

import (
	"io"
	"syscall"

	"golang.org/x/sys/unix"
)

// AwaitBytes returns once a socket has bytes to read. At the end of its stream it returns io.EOF.
//
// It also reports whether it had to wait. Only then does a reader add the border's delay: bytes that
// were waiting already follow others that had it, as on a long wire, so a stream keeps its bandwidth.
func AwaitBytes(socket syscall.RawConn) (waited bool, err error) {
	var peeked int
	var peekErr error
	err = socket.Read(func(fd uintptr) (done bool) {
		var first [1]byte
		peeked, _, peekErr = unix.Recvfrom(int(fd), first[:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
		done = peekErr != unix.EAGAIN
		waited = waited || !done
		return done
	})
	switch {
	case err != nil:
		return waited, err
	case peekErr == nil && peeked == 0:
		return waited, io.EOF
	}
	return waited, peekErr
}

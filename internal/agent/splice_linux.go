package agent

import (
	"cmp"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/internal/agent/protocol"
)

// splicer is the flowReader for plain connections. It moves references to the kernel's
// pages from one socket to the other through a pipe, so the agent copies no byte.
// io.Copy would splice too, but its errors do not say which of the sockets failed.
type splicer struct {
	from      *conn
	socket    syscall.RawConn
	out, into int // the ends of the pipe
	held      int64
}

// newSplicer returns nil if the connection is encrypted.
func newSplicer(c *conn) (flowReader, error) {
	if c.Conn != net.Conn(c.socket) {
		return nil, nil
	}
	socket, err := c.socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return nil, err
	}
	_, _ = unix.FcntlInt(uintptr(pipe[0]), unix.F_SETPIPE_SZ, protocol.Frame) // a smaller pipe only takes more calls
	return &splicer{from: c, socket: socket, out: pipe[0], into: pipe[1]}, nil
}

func (s *splicer) fill(limit int64, deadline time.Time) (int64, error) {
	if s.from.in.Buffered() > 0 {
		return s.fillFromBuffer(limit)
	}
	if err := s.from.socket.SetReadDeadline(deadline); err != nil {
		return 0, err
	}
	var spliceErr error
	err := s.socket.Read(func(fd uintptr) (done bool) {
		s.held, spliceErr = splice(int(fd), s.into, min(limit, 4*protocol.Frame))
		return spliceErr != unix.EAGAIN // the pipe is empty, so it is the socket that is not ready
	})
	if s.held == 0 {
		return 0, cmp.Or(err, spliceErr, io.ErrUnexpectedEOF)
	}
	return s.held, nil
}

// fillFromBuffer takes the bytes that were read along with the answer's head. They
// are a page at most, which any empty pipe holds.
func (s *splicer) fillFromBuffer(limit int64) (int64, error) {
	early, _ := s.from.in.Peek(int(min(limit, int64(s.from.in.Buffered())))) // they are there
	n, err := unix.Write(s.into, early)
	if err != nil {
		return 0, err
	}
	_, err = s.from.in.Discard(n)
	s.held = int64(n)
	return s.held, err
}

func (s *splicer) drain(client *net.TCPConn) (given int64, err error) {
	socket, err := client.SyscallConn()
	if err != nil {
		return 0, err
	}
	var spliceErr error
	err = socket.Write(func(fd uintptr) (done bool) {
		spliceErr = nil
		for s.held > 0 && spliceErr == nil {
			var n int64
			n, spliceErr = splice(s.out, int(fd), s.held)
			s.held -= n
			given += n
		}
		return spliceErr != unix.EAGAIN
	})
	return given, cmp.Or(err, spliceErr)
}

func (s *splicer) close() {
	unix.Close(s.out)
	unix.Close(s.into)
}

func splice(from, to int, limit int64) (int64, error) {
	for {
		n, err := unix.Splice(from, nil, to, nil, int(limit), unix.SPLICE_F_NONBLOCK)
		if err != unix.EINTR {
			return max(int64(n), 0), err
		}
	}
}

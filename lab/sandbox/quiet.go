package sandbox

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"mayfly/lab/slowmotion"
)

// On the real platform the pacing is outside the instance, and free. Here it takes
// a sleep and a system call for each quantum, and done the usual way each of those
// also rouses the Go runtime's monitor thread, at several times the cost of the
// bytes. That would be processor time taken from the store under test, so the card
// uses calls that never block, and does not tell the runtime of them.

// newSleep returns a sleep, for one goroutine at a time, that needs no runtime timer.
func newSleep() func(time.Duration) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return time.Sleep
	}
	timer, err := os.NewFile(uintptr(fd), "card timer").SyscallConn()
	if err != nil {
		return time.Sleep
	}
	return func(d time.Duration) {
		armed, expirations := false, make([]byte, 8)
		timer.Read(func(fd uintptr) bool {
			if !armed {
				armed = true
				when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d) * slowmotion.Factor)}
				unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
				return false
			}
			_, errno := rawRead(fd, expirations)
			return errno != unix.EAGAIN
		})
	}
}

// quietConn is a TCP socket whose reads and writes do not rouse the runtime.
type quietConn struct {
	net.Conn
	raw syscall.RawConn
}

func quieten(socket net.Conn) net.Conn {
	if tcp, ok := socket.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return quietConn{socket, raw}
		}
	}
	return socket
}

func (c quietConn) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = c.raw.Read(func(fd uintptr) bool {
		n, errno = rawRead(fd, p)
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// WriteBuffers leaves to an ordinary write whatever the kernel does not take at once.
func (c quietConn) WriteBuffers(buffers *net.Buffers) (int64, error) {
	vectors := make([]unix.Iovec, len(*buffers))
	for i, b := range *buffers {
		vectors[i].Base = unsafe.SliceData(b)
		vectors[i].SetLen(len(b))
	}
	var taken int64
	c.raw.Control(func(fd uintptr) {
		n, _, errno := unix.RawSyscall(unix.SYS_WRITEV, fd, uintptr(unsafe.Pointer(unsafe.SliceData(vectors))), uintptr(len(vectors)))
		if errno == 0 {
			taken = int64(n)
		}
	})
	take(buffers, int(taken))
	if len(*buffers) == 0 {
		return taken, nil
	}
	rest, err := buffers.WriteTo(c.Conn)
	return taken + rest, err
}

func rawRead(fd uintptr, p []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
	return int(n), errno
}

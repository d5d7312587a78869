package sandbox

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"mayfly/lab/bench/slowmotion"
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

func rawRead(fd uintptr, p []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
	return int(n), errno
}

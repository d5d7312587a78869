package connlimit

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// watcher waits for many sockets with one goroutine.
type watcher struct {
	file *os.File // of an epoll instance, for which the runtime's own can wait
	raw  syscall.RawConn
}

func newWatcher() (*watcher, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	w := &watcher{file: os.NewFile(uintptr(fd), "parked connections")}
	w.raw, err = w.file.SyscallConn()
	return w, err
}

// watch returns the socket's number. next returns that once, when the socket can be read. A closed socket is forgotten.
func (w *watcher) watch(socket syscall.RawConn) (number int, err error) {
	var closed, failure error
	err = socket.Control(func(fd uintptr) {
		number = int(fd)
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(fd)}
		closed = w.raw.Control(func(epoll uintptr) {
			failure = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_MOD, number, &event)
			if failure == unix.ENOENT {
				failure = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_ADD, number, &event)
			}
		})
	})
	return number, errors.Join(err, closed, failure)
}

func (w *watcher) next() (number int, err error) {
	var events [1]unix.EpollEvent
	err = w.raw.Read(func(epoll uintptr) (done bool) {
		n, _ := unix.EpollWait(int(epoll), events[:], 0) // it does not wait, so no signal interrupts it
		return n > 0
	})
	return int(events[0].Fd), err
}

func (w *watcher) close() error { return w.file.Close() }

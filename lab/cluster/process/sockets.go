package process

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// SocketSweep changes the sockets of other processes, each of them once. It borrows them with
// pidfd_getfd, which the kernel allows for descendants. Its zero value has seen no socket, and its
// methods may be called concurrently.
type SocketSweep struct {
	settled sync.Map // the sockets that need no further visit, by their names in /proc
}

// Forget has every socket visited again.
func (s *SocketSweep) Forget() { s.settled.Clear() }

// Visit calls change with each socket of the process that no earlier call has reported as settled.
// A process or a socket that vanishes meanwhile is no error.
func (s *SocketSweep) Visit(pid int, change func(socket int) (settled bool, err error)) error {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return unlessVanished(err)
	}
	defer unix.Close(process)
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	descriptors, err := os.ReadDir(dir)
	if err != nil {
		return unlessVanished(err)
	}
	for _, descriptor := range descriptors {
		name, _ := os.Readlink(dir + descriptor.Name())
		if _, settled := s.settled.Load(name); settled || !strings.HasPrefix(name, "socket:") {
			continue
		}
		number, _ := strconv.Atoi(descriptor.Name())
		settled, err := borrow(process, number, change)
		if unlessVanished(err) != nil {
			return err
		}
		if settled {
			s.settled.Store(name, nil)
		}
	}
	return nil
}

// WithSocket calls use with a descriptor of our own for one of a descendant's.
func WithSocket(pid, number int, use func(socket int)) error {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return err
	}
	defer unix.Close(process)
	_, err = borrow(process, number, func(socket int) (bool, error) {
		use(socket)
		return true, nil
	})
	return err
}

func borrow(process, number int, change func(socket int) (bool, error)) (settled bool, err error) {
	socket, err := unix.PidfdGetfd(process, number, 0)
	if err != nil {
		return false, err
	}
	defer unix.Close(socket)
	return change(socket)
}

// unlessVanished returns nil if err only says that a process or descriptor has just gone.
func unlessVanished(err error) error {
	for _, gone := range []error{unix.ESRCH, unix.ENOENT, unix.EBADF, unix.ENOTSOCK} {
		if errors.Is(err, gone) {
			return nil
		}
	}
	return err
}

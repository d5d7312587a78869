package fakelambda

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// process is a child, held by its pidfd: a signal cannot reach a stranger who reuses the pid,
// and waiting for it takes no thread, as os/exec's Wait would.
type process struct {
	pid    int
	handle *os.File
	raw    syscall.RawConn
}

// startProcess starts a child that the kernel kills when the calling thread ends.
func startProcess(program string, environment []string, stdin *os.File) (*process, error) {
	pidfd := -1
	pid, err := syscall.ForkExec(program, []string{program}, &syscall.ProcAttr{
		Env:   environment,
		Files: []uintptr{stdin.Fd(), uintptr(syscall.Stderr), uintptr(syscall.Stderr)},
		// A group of its own, or a shell's "fg" would thaw it.
		Sys: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true, PidFD: &pidfd},
	})
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(pidfd, true); err != nil {
		syscall.Kill(pid, syscall.SIGKILL)
		syscall.Wait4(pid, nil, 0, nil)
		return nil, fmt.Errorf("no pidfd (Linux 5.10 or later is needed): %w", err)
	}
	p := &process{pid: pid, handle: os.NewFile(uintptr(pidfd), "pidfd")}
	p.raw, err = p.handle.SyscallConn()
	return p, err
}

// signal does nothing to a process that has ended.
func (p *process) signal(signal syscall.Signal) {
	p.raw.Control(func(pidfd uintptr) { unix.PidfdSendSignal(int(pidfd), signal, nil, 0) })
}

// wait reaps the process once it ends.
func (p *process) wait() (status syscall.WaitStatus) {
	defer p.handle.Close()
	p.raw.Read(func(uintptr) bool {
		reaped, err := syscall.Wait4(p.pid, &status, syscall.WNOHANG, nil)
		return reaped != 0 || err != nil
	})
	return status
}

// awaitStop returns once a SIGSTOP has reached every thread, or the process has ended. A thread
// can be held up in the kernel, so it gives up after a second.
func (p *process) awaitStop() {
	for start := time.Now(); time.Since(start) < time.Second; time.Sleep(time.Millisecond) {
		var info unix.Siginfo
		err := unix.Waitid(unix.P_PID, p.pid, &info, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil)
		if err != nil || info.Signo != 0 {
			return
		}
	}
}

func (p *process) limitDescriptors(most uint64) error {
	return unix.Prlimit(p.pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: most, Max: most}, nil)
}

// peakMemory returns the most bytes that were ever resident, or 0 once the process has ended.
func (p *process) peakMemory() int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.pid))
	_, rest, _ := bytes.Cut(status, []byte("VmHWM:"))
	number, _, _ := bytes.Cut(rest, []byte("kB"))
	kib, _ := strconv.ParseInt(string(bytes.TrimSpace(number)), 10, 64)
	return kib << 10
}

// borrowSockets returns descriptors of our own for the process's connections, except those to
// one address. While they are open the connections outlive the process.
func (p *process) borrowSockets(except *net.TCPAddr) (sockets []int, err error) {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", p.pid))
	p.raw.Control(func(pidfd uintptr) {
		for _, entry := range entries {
			theirs, _ := strconv.Atoi(entry.Name())
			if theirs <= syscall.Stderr {
				continue
			}
			ours, getErr := unix.PidfdGetfd(int(pidfd), theirs, 0)
			switch {
			case getErr == unix.EBADF || getErr == unix.ESRCH: // closed meanwhile
			case getErr != nil:
				err = getErr
				return
			case isConnection(ours, except):
				sockets = append(sockets, ours)
			default:
				unix.Close(ours)
			}
		}
	})
	return sockets, err
}

func isConnection(fd int, except *net.TCPAddr) bool {
	peer, err := unix.Getpeername(fd)
	if v4, ok := peer.(*unix.SockaddrInet4); ok && v4.Port == except.Port {
		return !except.IP.Equal(v4.Addr[:])
	}
	return err == nil
}

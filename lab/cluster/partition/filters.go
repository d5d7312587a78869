package partition

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"mayfly/lab/cluster/process"
)

// Processes tells Filters whose sockets to filter.
type Processes struct {
	// All lists every process that may hold an end of a connection to a node.
	All func() []int
	// Listening lists those that accept connections. During a cut they are
	// watched for new listeners, as after a restart.
	Listening func() []int
}

// Filters borrows other processes' sockets with pidfd_getfd and gives them a
// packet filter, so a cut is what TCP would see of a pulled cable. A listener
// that opens during a cut is unfiltered until the next sweep, about 20 ms later.
// Multipath TCP, Go's default for listeners, takes no filters: Isolate then fails.
type Filters struct {
	processes Processes
	closed    chan struct{}

	mu      sync.Mutex
	cut     Cut
	sockets process.SocketSweep // knows which sockets already follow the cut
}

// NewFilters returns a Network without relays, or the kernel's refusal: recent
// kernels let only a privileged process filter a TCP socket.
func NewFilters(processes Processes) (*Filters, error) {
	if err := probe(); err != nil {
		return nil, fmt.Errorf("cannot filter TCP sockets here: %w", err)
	}
	f := &Filters{processes: processes, closed: make(chan struct{})}
	go f.watch()
	return f, nil
}

func probe() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	self, err := unix.PidfdOpen(os.Getpid(), 0)
	if err != nil {
		return err
	}
	defer unix.Close(self)
	borrowed, err := unix.PidfdGetfd(self, socket, 0)
	if err != nil {
		return err
	}
	defer unix.Close(borrowed)
	return attach(borrowed, Cut{})
}

// Expose returns the listener itself.
func (f *Filters) Expose(listener netip.AddrPort) (netip.AddrPort, error) { return listener, nil }

// Isolate implements Network.
func (f *Filters) Isolate(cut Cut) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cut = cut
	f.sockets.Forget()
	// Twice: the second sweep finds what connected before the first reached its listener.
	return errors.Join(f.sweep(f.processes.Listening()), f.sweep(f.processes.All()))
}

// Close stops the watch for new listeners.
func (f *Filters) Close() { close(f.closed) }

func (f *Filters) watch() {
	for took := time.Duration(0); ; {
		select {
		case <-f.closed:
			return
		case <-time.After(max(20*time.Millisecond, 5*took)):
		}
		f.mu.Lock()
		start := time.Now()
		if !f.cut.empty() {
			if err := f.sweep(f.processes.Listening()); err != nil {
				slog.Warn("a cut may be leaking", "error", err)
			}
		}
		took = time.Since(start)
		f.mu.Unlock()
	}
}

func (f *Filters) sweep(pids []int) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, pid := range pids {
		group.Go(func() error {
			if err := f.sockets.Visit(pid, f.filter); err != nil {
				return fmt.Errorf("filter the sockets of process %d: %w", pid, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// filter brings one socket in line with the cut. A socket that neither listens
// nor is connected yet is not settled, and must be looked at again.
func (f *Filters) filter(socket int) (settled bool, err error) {
	protocol, err := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PROTOCOL)
	if err != nil || (protocol != unix.IPPROTO_TCP && protocol != unix.IPPROTO_MPTCP) {
		return err == nil, err
	}
	listening, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
	_, unconnected := unix.Getpeername(socket)
	settled = listening != 0 || unconnected == nil
	if !f.cut.empty() {
		return settled, attach(socket, f.cut)
	}
	// ENOENT, for a socket without a filter, counts as vanished.
	return settled, unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
}

func attach(socket int, cut Cut) error {
	code := program(cut)
	return unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
		&unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]})
}

package partition

import (
	"encoding/binary"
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

// program is severs in classic BPF, over a packet's source and destination.
// One program suits every socket, and accepted sockets inherit their listener's.
func program(cut Cut) []unix.SockFilter {
	const (
		ipHeader            = 1<<32 - 0x100000 // SKF_NET_OFF
		source, destination = ipHeader + 12, ipHeader + 16
		load                = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		ifEqual             = unix.BPF_JMP | unix.BPF_JEQ
	)
	accept := unix.SockFilter{Code: unix.BPF_RET, K: 1<<32 - 1}
	drop := unix.SockFilter{Code: unix.BPF_RET, K: 0}

	code := []unix.SockFilter{
		{Code: load, K: source}, {Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: load, K: destination}, {Code: ifEqual | unix.BPF_X, Jf: 1}, accept,
	}
	dropEither := func(nodes []netip.Addr) (code []unix.SockFilter) {
		for _, field := range []uint32{source, destination} {
			code = append(code, unix.SockFilter{Code: load, K: field})
			for _, node := range nodes {
				code = append(code, unix.SockFilter{Code: ifEqual, K: binary.BigEndian.Uint32(node.AsSlice()), Jf: 1}, drop)
			}
		}
		return code
	}
	// ifAmong runs then if the field holds one of the nodes, and otherwise jumps past it.
	ifAmong := func(field uint32, nodes []netip.Addr, then []unix.SockFilter) []unix.SockFilter {
		code := []unix.SockFilter{{Code: load, K: field}}
		for i, node := range nodes {
			code = append(code, unix.SockFilter{Code: ifEqual, K: binary.BigEndian.Uint32(node.AsSlice()), Jt: uint8(len(nodes) - i)})
		}
		code = append(code, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JA, K: uint32(len(then))})
		return append(code, then...)
	}
	code = append(code, dropEither(cut.Isolated)...)
	for _, g := range cut.Groups {
		code = append(code, ifAmong(source, g.Peers, ifAmong(destination, g.Peers, dropEither(g.Estranged)))...)
	}
	return append(code, accept)
}

// Package flowcap holds TCP flows on loopback to the rate that EC2 gives one flow between two
// machines. It has the kernel pace each sending socket, so no relay copies the bytes, and the
// programs that own the sockets are neither changed nor told.
//
// A socket inherits the cap from the listener that accepted it, so all that a server sends is capped
// from the first byte. What a watched process sends on a connection that it dialled is capped from
// the next sweep. What other programs upload is not capped, unless they call Pace themselves.
package flowcap

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/lab/cluster/process"
)

// sweepEvery keeps the sweeps of a few gateways to a few hundredths of a core.
const sweepEvery = 250 * time.Millisecond

// Pace holds what a socket sends to so many gigabits a second.
func Pace(socket int, gigabits float64) error {
	return unix.SetsockoptUint64(socket, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, uint64(gigabits*1e9/8))
}

// Cap caps the flows to and from some servers.
type Cap struct {
	Gigabits float64
	// Servers are the addresses whose connections would cross machines.
	Servers []netip.AddrPort
	// Processes lists those that may hold an end of such a connection.
	Processes func() []int

	sweep process.SocketSweep
}

// Apply caps the listeners and connections that exist now.
func (c *Cap) Apply() error {
	var errs []error
	for _, pid := range c.Processes() {
		errs = append(errs, c.sweep.Visit(pid, c.capIfCrossing))
	}
	return errors.Join(errs...)
}

// Watch applies the cap to new connections and restarted servers, until ctx ends.
func (c *Cap) Watch(ctx context.Context) {
	for ticks := time.Tick(sweepEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if err := c.Apply(); err != nil {
			slog.Warn("some flows may not be capped", "error", err)
		}
	}
}

// capIfCrossing leaves a socket unsettled if it has no peer, because it may be about to connect.
func (c *Cap) capIfCrossing(socket int) (settled bool, err error) {
	local, _ := unix.Getsockname(socket)
	remote, unconnected := unix.Getpeername(socket)
	if c.isServer(local) || c.isServer(remote) {
		return true, Pace(socket, c.Gigabits)
	}
	return unconnected == nil, nil
}

func (c *Cap) isServer(address unix.Sockaddr) bool {
	ip4, ok := address.(*unix.SockaddrInet4)
	return ok && slices.Contains(c.Servers, netip.AddrPortFrom(netip.AddrFrom4(ip4.Addr), uint16(ip4.Port)))
}

// Package sandbox is the network card of a stand-in instance. It lives inside the instance's
// process, so it freezes with it and adds no hop.
//
// All sockets dialled through one Card share its bandwidth, each way. The card counts their
// bytes, dials only during an invocation, and obeys the scheduler's cut, corrupt and forget switches.
// It is also the border for the flows that leave its zone: it delays, counts and cuts them.
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/internal/cluster/network/nonblock"
	"mayfly/lab/cluster/counters"
	"mayfly/lab/cluster/zones"
	"mayfly/lab/fakelambda/ledger"
)

// cutPoll is how often a socket that is cut off looks whether it still is.
const cutPoll = 5 * time.Millisecond

const (
	settingsVariable = "MAYFLY_LAB_CARD"
	settingsFormat   = "%d %d %q %d %q %d"
)

// ErrNotInvoked is the error of a dial outside an invocation.
var ErrNotInvoked = errors.New("no network outside an invocation")

// Settings are what the scheduler tells an instance about its card.
type Settings struct {
	LedgerPath string
	Row        int
	Bandwidth  int64 // bytes a second, each way; 0 is no cap
	Zone       zones.Zone
	// SwitchesPath is empty if there is only one zone.
	SwitchesPath string
	// VPCBandwidth, if set, takes the place of Bandwidth: the card sends in bursts, and all the cards of a zone share so many bytes a second.
	VPCBandwidth int64
}

// Variable encodes the settings as an entry of the instance's environment.
func (s Settings) Variable() string {
	return settingsVariable + "=" + fmt.Sprintf(settingsFormat, s.Row, s.Bandwidth, s.LedgerPath, int(s.Zone), s.SwitchesPath, s.VPCBandwidth)
}

// Card is one instance's network card.
type Card struct {
	row     *ledger.Row
	totals  *ledger.Totals
	in, out link // nil without a cap
	zone    zones.Zone
	zones   *zones.Map // nil if there is only one
}

// Open returns the card that the scheduler described in this process's environment.
func Open() (*Card, error) {
	var s Settings
	if _, err := fmt.Sscanf(os.Getenv(settingsVariable), settingsFormat, &s.Row, &s.Bandwidth, &s.LedgerPath, &s.Zone, &s.SwitchesPath, &s.VPCBandwidth); err != nil {
		return nil, fmt.Errorf("not started by the stand-in scheduler: %s: %w", settingsVariable, err)
	}
	page, err := counters.Open[ledger.Page](s.LedgerPath)
	if err != nil {
		return nil, err
	}
	card := &Card{row: &page.Rows[s.Row], totals: &page.Totals}
	card.in, card.out = s.newLink(page), s.newLink(page)
	if s.SwitchesPath != "" {
		switches, err := counters.Open[ledger.Switches](s.SwitchesPath)
		if err != nil {
			return nil, err
		}
		card.zone, card.zones = s.Zone, &switches.Zones
	}
	return card, nil
}

// newLink returns nil if there is no cap.
func (s Settings) newLink(page *ledger.Page) link {
	switch {
	case s.VPCBandwidth > 0:
		return newBurstyLink(vpc{rate: float64(s.VPCBandwidth), free: &page.VPCFree[s.Zone]}, newSleep())
	case s.Bandwidth > 0:
		return newBucket(float64(s.Bandwidth), burst, newSleep())
	}
	return nil
}

// Dial opens a connection through the card.
func (c *Card) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if !c.row.Running.Load() {
		return nil, &net.OpError{Op: "dial", Net: network, Err: ErrNotInvoked}
	}
	flow := &conn{card: c, crossing: c.crossingTo(address)}
	if err := await(flow.cut, ctx.Err); err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	// No keep-alive: this kernel would go on probing for an instance that is frozen.
	dialer := net.Dialer{KeepAlive: -1}
	if c.out != nil {
		dialer.Control = limitUnsent
	}
	flow.forgets = c.row.Forgets.Load()
	socket, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	flow.Conn = nonblock.Wrap(socket, nil)
	if flow.crossing != nil {
		time.Sleep(zones.RoundTrip) // for the handshake
		flow.crossing.socket, err = socket.(syscall.Conn).SyscallConn()
	}
	return flow, err
}

// limitUnsent stops the kernel from queueing megabytes for a slow reader, which it would later
// send unpaced, and even while the instance is frozen.
func limitUnsent(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(fd uintptr) {
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 64<<10)
	})
	return errors.Join(err, optionErr)
}

// await returns once blocked is false, or giveUp returns an error.
func await(blocked func() bool, giveUp func() error) error {
	for blocked() {
		if err := giveUp(); err != nil {
			return err
		}
		time.Sleep(cutPoll)
	}
	return nil
}

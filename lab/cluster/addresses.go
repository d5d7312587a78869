package cluster

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// What clients use is on 127.0.0.1, at these distances from --port.
const (
	s3Offset        = 0
	adminOffset     = 90 // the first ten gateways
	labOffset       = 100
	backingOffset   = 200
	moreAdminOffset = 300
	agentOffset     = 400
	portSpan        = agentOffset + maxAgents
)

// What only nodes use is on the cluster's own subnet, 127.a.b.0/24, where each
// node has a host number and the ports are always the same.
const (
	schedulerHost    = 1
	firstCatalogHost = 10
	firstLendingHost = 20
	firstGatewayHost = 100

	lambdaPort, controlPort            = 21001, 21002
	catalogClientPort, catalogPeerPort = 21003, 21004
	gatewayPeerPort, gatewayLinkPort   = 21005, 21006
	gatewayHostPort                    = 21007
)

// subnet is the a and b of 127.a.b.0/24.
type subnet [2]byte

func (s subnet) host(number int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, s[0], s[1], byte(number)})
}

// ports keeps addresses for the nodes, also while a node is dead, by holding a
// socket that is bound but does not listen. The kernel then gives the port to
// no one who asks for a free one, refuses connections to it, and still lets
// the node listen there.
type ports struct {
	first int
	held  []int
}

// public reserves a port for clients.
func (p *ports) public(offset int) (netip.AddrPort, error) {
	port := 0
	if p.first != 0 {
		port = p.first + offset
	}
	return p.reserve(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(port)))
}

func adminOffsetOf(gateway int) int {
	if adminOffset+gateway < labOffset {
		return adminOffset + gateway
	}
	return moreAdminOffset + gateway
}

func (p *ports) reserve(address netip.AddrPort) (netip.AddrPort, error) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return address, err
	}
	p.held = append(p.held, socket)
	if err := unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return address, err
	}
	err = outwait(unix.EADDRINUSE, func() error {
		return unix.Bind(socket, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
	})
	if err != nil {
		return address, fmt.Errorf("cannot use %v: %w (choose other ports with --port; 0 takes free ones)", address, err)
	}
	bound, err := unix.Getsockname(socket)
	if err != nil {
		return address, err
	}
	return netip.AddrPortFrom(address.Addr(), uint16(bound.(*unix.SockaddrInet4).Port)), nil
}

func (p *ports) release() {
	for _, socket := range p.held {
		unix.Close(socket)
	}
}

// outwait retries while try fails with busy, for as long as the processes of a
// cluster that was killed a moment ago may need to let go.
func outwait(busy error, try func() error) error {
	deadline := time.Now().Add(2 * time.Second)
	for {
		err := try()
		if !errors.Is(err, busy) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
}

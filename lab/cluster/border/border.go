// Package border carries the TCP flows that a node dials into another zone. It delays them, counts
// their bytes, and holds them while either zone is cut off. The nodes' programs are neither changed
// nor told, and it needs no privilege.
//
// The kernel asks the Border about each connect of a node (trap.go). One that stays in its zone, or
// leads to no zone, goes ahead, and its bytes cost nothing. For any other the Border connects the
// node's socket to a relay (relay.go). Instances need none of this: their network card does the same.
package border

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/lab/cluster/flowcap"
	"mayfly/lab/cluster/zones"
)

const (
	// refusalWait is how long a connect may be held up, to learn whether its target refuses it.
	refusalWait = 20 * time.Millisecond
	// acceptWait is how long the relay waits for a socket that it has told to connect.
	acceptWait = time.Minute
)

// Border is all borders of a cluster.
type Border struct {
	zones    *zones.Map
	host     netip.Addr
	flowGbit float64
	ctx      context.Context
	cancel   context.CancelFunc

	mu       sync.Mutex
	relays   map[netip.Addr]netip.AddrPort // listeners, by their hosts
	expected map[pair]chan *net.TCPConn
}

// pair names a connection by its ends.
type pair struct{ client, relay netip.AddrPort }

// New returns a Border. Relays to targets that are not on loopback listen
// on host. Unless flowGbit is 0, it caps what a relay sends to a target, as package flowcap would.
func New(zoneMap *zones.Map, host netip.Addr, flowGbit float64) *Border {
	ctx, cancel := context.WithCancel(context.Background())
	return &Border{
		zones: zoneMap, host: host, flowGbit: flowGbit, ctx: ctx, cancel: cancel,
		relays: map[netip.Addr]netip.AddrPort{}, expected: map[pair]chan *net.TCPConn{},
	}
}

// Close ends the relays and their flows.
func (b *Border) Close() { b.cancel() }

// divert connects a node's socket to a relay that leads to the target. It returns what the node's
// connect is to return, which is usually EINPROGRESS.
func (b *Border) divert(socket int, from, to zones.Zone, target netip.AddrPort) error {
	f := &flow{zones: b.zones, from: from, to: to, dialled: make(chan struct{})}
	ctx, giveUp := context.WithCancel(b.ctx)
	source := addressOf(socket).Addr()
	go func() {
		defer close(f.dialled)
		if f.awaitOpen(ctx) {
			f.server, f.dialErr = b.dial(ctx, source, target)
		} else {
			f.dialErr = ctx.Err()
		}
	}()
	// A refusal must reach the node as one. After a reset it could not know that nothing was delivered.
	if !f.severed() && f.refusedWithin(refusalWait) {
		giveUp()
		return unix.ECONNREFUSED
	}
	accepted, err := b.connect(socket, target.Addr())
	go func() {
		defer f.closeServer()
		defer giveUp()
		if client := accepted(); client != nil {
			f.carry(ctx, client)
		}
	}()
	return err
}

// dial keeps a source on loopback, and the relay listens on such a target's host. So both halves of
// the flow are between the nodes' own addresses, and the cuts of package partition apply to them.
func (b *Border) dial(ctx context.Context, source netip.Addr, target netip.AddrPort) (*net.TCPConn, error) {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(fd uintptr) {
			err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
			if b.flowGbit > 0 {
				err = errors.Join(err, flowcap.Pace(int(fd), b.flowGbit))
			}
		})
		return errors.Join(controlErr, err)
	}}
	var local netip.AddrPort
	if source.IsLoopback() {
		local = netip.AddrPortFrom(source, 0)
	}
	return dialer.DialTCP(ctx, "tcp4", local, target)
}

// connect starts the socket's handshake with a relay. accepted waits for the relay's end, or returns nil.
func (b *Border) connect(socket int, target netip.Addr) (accepted func() *net.TCPConn, err error) {
	never := func() *net.TCPConn { return nil }
	b.mu.Lock() // so that the connection is expected before it is looked up
	defer b.mu.Unlock()
	relay, err := b.relayFor(target)
	if err != nil {
		return never, err
	}
	err = unix.Connect(socket, &unix.SockaddrInet4{Addr: relay.Addr().As4(), Port: int(relay.Port())})
	if err != nil && err != unix.EINPROGRESS {
		return never, err
	}
	key, arrived := pair{addressOf(socket), relay}, make(chan *net.TCPConn, 1)
	b.expected[key] = arrived
	overdue := time.AfterFunc(acceptWait, func() { b.hand(key, nil) })
	return func() *net.TCPConn {
		defer overdue.Stop()
		return <-arrived
	}, err
}

// hand gives a connection to the flow that expects it, and reports whether one does.
func (b *Border) hand(key pair, client *net.TCPConn) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	arrived, expected := b.expected[key]
	if expected {
		delete(b.expected, key)
		arrived <- client
	}
	return expected
}

// relayFor starts a listener if there is none yet. The caller holds the lock.
func (b *Border) relayFor(target netip.Addr) (netip.AddrPort, error) {
	host := b.host
	if target.IsLoopback() {
		host = target
	}
	if relay, started := b.relays[host]; started {
		return relay, nil
	}
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(b.ctx, "tcp4", netip.AddrPortFrom(host, 0).String())
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("start a relay: %w", err)
	}
	context.AfterFunc(b.ctx, func() { listener.Close() })
	relay := netip.MustParseAddrPort(listener.Addr().String())
	b.relays[host] = relay
	go b.accept(listener.(*net.TCPListener), relay)
	return relay, nil
}

func (b *Border) accept(listener *net.TCPListener, relay netip.AddrPort) {
	for b.ctx.Err() == nil {
		client, err := listener.AcceptTCP()
		if err != nil { // out of descriptors, perhaps
			time.Sleep(poll)
			continue
		}
		wanted := b.hand(pair{netip.MustParseAddrPort(client.RemoteAddr().String()), relay}, client)
		if !wanted {
			client.Close()
		}
	}
}

// addressOf is a socket's own IPv4 address, as far as it has one yet.
func addressOf(socket int) netip.AddrPort {
	own, _ := unix.Getsockname(socket)
	if v4, ok := own.(*unix.SockaddrInet4); ok {
		return netip.AddrPortFrom(netip.AddrFrom4(v4.Addr), uint16(v4.Port))
	}
	return netip.AddrPort{}
}

package partition

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

// relayPortOffset keeps a relay's address as stable as its listener's.
const relayPortOffset = 100

// Relays puts a TCP relay before each listener, and cuts by holding its bytes.
// Unlike on a real network, the kernel still completes handshakes and
// acknowledges what fits in its buffers; no program sees any of it.
type Relays struct {
	ctx    context.Context
	cancel context.CancelFunc

	mu      sync.Mutex
	cut     Cut
	changed chan struct{}
}

// NewRelays returns a Network that needs no privilege.
func NewRelays() *Relays {
	ctx, cancel := context.WithCancel(context.Background())
	return &Relays{ctx: ctx, cancel: cancel, changed: make(chan struct{})}
}

// Expose starts a relay to the listener.
func (r *Relays) Expose(listener netip.AddrPort) (netip.AddrPort, error) {
	address := netip.AddrPortFrom(listener.Addr(), listener.Port()+relayPortOffset)
	var config net.ListenConfig
	config.SetMultipathTCP(false) // or Filters in the same process would fail on this socket
	front, err := config.Listen(r.ctx, "tcp4", address.String())
	if err != nil {
		return netip.AddrPort{}, err
	}
	context.AfterFunc(r.ctx, func() { front.Close() })
	go func() {
		for r.ctx.Err() == nil {
			if client, err := front.Accept(); err == nil {
				go r.relay(client.(*net.TCPConn), listener)
			} else {
				time.Sleep(10 * time.Millisecond) // out of descriptors, perhaps
			}
		}
	}()
	return address, nil
}

// Isolate implements Network.
func (r *Relays) Isolate(cut Cut) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cut = cut
	close(r.changed)
	r.changed = make(chan struct{})
	return nil
}

// Close ends the relays and their connections.
func (r *Relays) Close() { r.cancel() }

func (r *Relays) relay(client *net.TCPConn, target netip.AddrPort) {
	defer client.Close()
	source := client.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	open := func() bool { return r.awaitOpen(source, target.Addr()) }
	if !open() {
		return
	}
	// From the client's own IP, by which the scheduler knows a caller's zone.
	server, err := net.DialTCP("tcp4", net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0)), net.TCPAddrFromAddrPort(target))
	if err != nil {
		return
	}
	defer server.Close()
	defer context.AfterFunc(r.ctx, func() { client.Close(); server.Close() })()

	var directions sync.WaitGroup
	directions.Go(func() { pump(server, client, open) })
	pump(client, server, open)
	directions.Wait()
}

// pump copies one direction. Not even the end of the stream crosses a cut.
func pump(to, from *net.TCPConn, open func() bool) {
	buffer := make([]byte, 64<<10)
	for {
		n, err := from.Read(buffer)
		if !open() {
			return
		}
		if err != nil {
			to.CloseWrite()
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			from.CloseRead()
			return
		}
	}
}

// awaitOpen blocks while a and b are cut apart. It is false once Relays is closed.
func (r *Relays) awaitOpen(a, b netip.Addr) bool {
	for {
		r.mu.Lock()
		cut, changed := r.cut.severs(a, b), r.changed
		r.mu.Unlock()
		if !cut {
			return true
		}
		select {
		case <-changed:
		case <-r.ctx.Done():
			return false
		}
	}
}

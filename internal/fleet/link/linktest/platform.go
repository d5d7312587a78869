// Package linktest runs function instances inside a test's own process, behind a
// real hub and real sockets. Nothing freezes, so use the lab for anything that
// depends on that.
package linktest

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/cluster/network"
	"mayfly/internal/fleet/function"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/wire"
)

const secret = "the secret of the test's cluster"

// Platform is a link.Invoker with one running copy at most for each slot.
type Platform struct {
	// These are for the hubs that are made from now on.
	Budget link.Budget
	TLS    bool

	t        testing.TB
	capacity int64

	mu       sync.Mutex
	copies   map[wire.Slot][]*Copy // invocations land on each in turn, the newest first
	turn     map[wire.Slot]int
	admitted map[wire.Slot]time.Time // the latest call that was
	busy     map[wire.Slot]bool
	down     bool
	limited  bool
	delay    time.Duration
	gateways []string
}

// Copy is one instance, with faults to inject.
type Copy struct {
	// Corrupt flips a bit in each large write. Mute drops all writes.
	Corrupt, Mute atomic.Bool
	// BeforeChunk, if set, runs while chunk bytes are on their way out.
	BeforeChunk atomic.Pointer[func()]

	// Tap, if set, sees all bytes on the copy's sockets.
	Tap atomic.Pointer[func([]byte)]

	// Dials counts the connections opened.
	Dials atomic.Int64

	flows    sync.Map // of *faultyConn
	instance *function.Instance
	ctx      context.Context
	kill     context.CancelFunc
}

// New returns a platform whose instances each hold capacity bytes.
func New(t testing.TB, capacity int64) *Platform {
	return &Platform{
		t: t, capacity: capacity, copies: map[wire.Slot][]*Copy{}, busy: map[wire.Slot]bool{},
		turn: map[wire.Slot]int{}, admitted: map[wire.Slot]time.Time{},
	}
}

// NewHub starts a gateway's hub, and returns it with its address.
func (p *Platform) NewHub() (*link.Hub, string) {
	links, err := network.New(network.Config{InternalTLS: p.TLS, ClusterSecret: secret}, "127.0.0.1")
	if err != nil {
		p.t.Fatal(err)
	}
	l, err := links.ListenForInstances("127.0.0.1:0")
	if err != nil {
		p.t.Fatal(err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.gateways = append(p.gateways, l.Addr().String())
	all := func() []string {
		p.mu.Lock()
		defer p.mu.Unlock()
		return append([]string(nil), p.gateways...)
	}
	hub := link.New(link.Config{
		Advertise: l.Addr().String(), Secret: []byte(secret), CA: string(links.AuthorityPEM()), Invoker: p, Logger: slog.New(slog.DiscardHandler),
		Gateways: func(wire.Slot) []string { return all() }, ZoneGateways: all, Budget: p.Budget,
	})
	go hub.Serve(p.t.Context(), l)
	return hub, l.Addr().String()
}

// Invoke implements link.Invoker.
func (p *Platform) Invoke(_ context.Context, w wire.Wake) (wire.Woke, error) {
	slot := w.Instance.Slot
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.down:
		return wire.Woke{}, link.ErrPlatform
	case p.busy[slot]:
		return wire.Woke{}, link.ErrBusy
	case p.limited && time.Since(p.admitted[slot]) < wire.CallInterval:
		return wire.Woke{}, link.ErrTooSoon
	case len(p.copies[slot]) == 0:
		p.start(slot)
	}
	copies := p.copies[slot]
	c := copies[len(copies)-1-p.turn[slot]%len(copies)]
	p.turn[slot]++
	p.admitted[slot] = time.Now()
	p.busy[slot] = true
	delay := p.delay
	p.mu.Unlock()
	time.Sleep(delay)
	began := time.Now()
	woke, err := c.instance.Invoke(w)
	woke.Ran = time.Since(began)
	p.mu.Lock()
	p.busy[slot] = false
	if errors.Is(err, function.ErrDismissed) {
		p.remove(slot, c)
		p.start(slot) // a copy that exits is reset
		return woke, link.ErrExited
	}
	return woke, err
}

// Copies returns a slot's copies, oldest first.
func (p *Platform) Copies(slot wire.Slot) []*Copy {
	p.mu.Lock()
	defer p.mu.Unlock()
	return append([]*Copy(nil), p.copies[slot]...)
}

// Duplicate starts another copy, which takes the next invocation and its share of the rest.
func (p *Platform) Duplicate(slot wire.Slot) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.start(slot)
	p.turn[slot] = 0
}

// Kill ends the slot's newest copy.
func (p *Platform) Kill(slot wire.Slot) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if copies := p.copies[slot]; len(copies) > 0 {
		p.remove(slot, copies[len(copies)-1])
	}
}

// SetDown makes all invocations fail, or work again.
func (p *Platform) SetDown(down bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.down = down
}

// SetDelay makes every invocation take so long to arrive.
func (p *Platform) SetDelay(delay time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.delay = delay
}

// LimitCalls makes each function refuse a call within wire.CallInterval of the last.
func (p *Platform) LimitCalls() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.limited = true
}

func (p *Platform) start(slot wire.Slot) {
	c := &Copy{}
	c.ctx, c.kill = context.WithCancel(p.t.Context())
	var err error
	c.instance, err = function.New(p.capacity, c.dial)
	if err != nil {
		panic(err)
	}
	p.copies[slot] = append(p.copies[slot], c)
}

func (p *Platform) remove(slot wire.Slot, c *Copy) {
	c.kill()
	p.copies[slot] = slices.DeleteFunc(p.copies[slot], func(other *Copy) bool { return other == c })
}

// Forget silently drops the copy's open flows to an address, for good and both ways.
func (c *Copy) Forget(address string) {
	c.flows.Range(func(flow, _ any) bool {
		if conn := flow.(*faultyConn); conn.RemoteAddr().String() == address {
			conn.forgotten.Store(true)
		}
		return true
	})
}

func (c *Copy) dial(_ context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(c.ctx, network, address)
	if err != nil {
		return nil, err
	}
	flow := &faultyConn{Conn: conn, owner: c}
	context.AfterFunc(c.ctx, func() { flow.Close() })
	c.flows.Store(flow, nil)
	c.Dials.Add(1)
	return flow, nil
}

type faultyConn struct {
	net.Conn
	owner     *Copy
	forgotten atomic.Bool
}

func (c *faultyConn) Read(b []byte) (int, error) {
	for {
		n, err := c.Conn.Read(b)
		c.owner.show(b[:n])
		if err != nil || !c.forgotten.Load() {
			return n, err
		}
	}
}

// Close leaves a forgotten flow open, for its peer to close.
func (c *faultyConn) Close() error {
	if c.forgotten.Load() {
		return c.Conn.SetDeadline(time.Now())
	}
	return c.Conn.Close()
}

func (c *faultyConn) Write(b []byte) (int, error) {
	if c.owner.Mute.Load() || c.forgotten.Load() {
		return len(b), nil
	}
	if hook := c.owner.BeforeChunk.Load(); hook != nil && len(b) > 1024 {
		(*hook)()
	}
	if c.owner.Corrupt.Load() && len(b) > 1024 {
		b = append([]byte(nil), b...)
		b[len(b)/2] ^= 4
	}
	c.owner.show(b)
	return c.Conn.Write(b)
}

func (c *Copy) show(b []byte) {
	if tap := c.Tap.Load(); tap != nil {
		(*tap)(b)
	}
}

// Package link is a gateway's side of its talk with function instances: it wakes
// them by invoking them, and calls them over the sockets that they dial.
//
// Any gateway may wake any instance. Each function has a reserved concurrency of
// one, so a second invocation is refused instead of starting a second copy. The platform
// may start one all the same, or replace an instance, so each copy has its own boot id.
//
// The package guarantees that a reply is accepted only from the copy that the caller
// named, only if that copy proved itself with a secret from an invocation, and
// never from a generation that this gateway knows to be superseded.
package link

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/base/bill"
	"mayfly/internal/base/buffer"
	"mayfly/internal/base/turns"
	"mayfly/internal/cluster/network/splittls"
	"mayfly/internal/fleet/wire"
)

var (
	// ErrGone means that other copies answered in the instance's place.
	ErrGone = errors.New("instance is gone")
	// ErrSilent means that the instance did not answer: paused, cut off or dead.
	ErrSilent = errors.New("instance is silent")
	// ErrSuperseded means that the slot has a newer generation than the caller's.
	ErrSuperseded = errors.New("generation is superseded")
	// ErrPlatform means that the platform would not invoke the function. It says
	// nothing about the instance.
	ErrPlatform = errors.New("function platform is unavailable")
	// ErrRateLimited means that the account as a whole makes too many calls. The
	// platform works, and so may the instance.
	ErrRateLimited = errors.New("account is over its limit of invocations")
	// ErrInactive means that this one function cannot run now: it is new, has failed, or went unused
	// for so long that the platform needs minutes to restore it. The refused call has started that.
	ErrInactive = errors.New("function is not active")
	// ErrMissing means that the instance does not hold the chunk.
	ErrMissing = errors.New("instance lacks the chunk")
	// ErrThrottled means that the bucket told the instance to slow down.
	ErrThrottled = errors.New("instance was throttled by the bucket")
	// ErrFailed means that the instance tried, and could not.
	ErrFailed = errors.New("instance could not do it")
)

const (
	helloTimeout = 5 * time.Second
	// maxUnproven bounds the sockets that have yet to prove themselves. The oldest is closed to make room, or
	// strangers that connect and say nothing would keep instances out.
	maxUnproven = 2048
)

// The newest EC2 machines forget a flow that is idle for 350 s, so an idle socket is probed well within that.
// A frozen instance may not answer, so the socket outlasts as many probes as Linux allows, which take four hours.
const (
	probeInterval    = 2 * time.Minute
	unansweredProbes = 127
)

// Config is what a Hub needs.
type Config struct {
	Advertise string // where instances dial this gateway
	Secret    []byte // shared by all gateways
	CA        string // PEM; if set, instances dial with TLS
	Invoker   Invoker
	// Resident says that the instances run on hosts. They never sleep and cost nothing, so one is invoked only to probe it, or
	// to make it dial.
	Resident bool
	// Gateways returns the advertised addresses to which a slot's instance should keep sockets.
	Gateways func(wire.Slot) []string
	// ZoneGateways returns the advertised addresses of all gateways in this gateway's zone.
	ZoneGateways func() []string
	Budget       Budget
	// Cores, if set, is the line in which the sockets' reads and writes take turns.
	Cores  *turns.Line
	Logger *slog.Logger
}

// Hub is one gateway's links to all instances.
type Hub struct {
	// Window is entered by the callers of Get and Put, before they wake an instance.
	Window Window

	cfg           Config
	buffers       buffer.Pool
	hungUp        chan wire.Instance
	trouble       troubleRecord
	delays        delayRecord
	budgetBalance budgetBalance
	bill          bill.Tally

	mu      sync.RWMutex
	remotes map[wire.Slot]*remote

	sockets, invocations, busy, limited, fenced, refused, awake atomic.Int64
}

// Stats are a hub's counters.
type Stats struct {
	Sockets     int64         // open now
	Invocations int64         // made, those that found the function busy included
	Busy        int64         // invocations that found the function busy
	Limited     int64         // invocations that a rate limit refused
	Fenced      int64         // duplicates found, copies dismissed, and stale replies rejected
	Refused     int64         // sockets that failed to prove themselves
	Awake       time.Duration // how long its invocations ran
}

// New returns a hub. Instances can reach it once Serve runs.
func New(cfg Config) *Hub {
	return &Hub{cfg: cfg, remotes: map[wire.Slot]*remote{}, hungUp: make(chan wire.Instance, 1024)}
}

// Stats returns the counters.
func (h *Hub) Stats() Stats {
	return Stats{
		Sockets: h.sockets.Load(), Invocations: h.invocations.Load(), Busy: h.busy.Load(), Limited: h.limited.Load(),
		Fenced: h.fenced.Load(), Refused: h.refused.Load(), Awake: time.Duration(h.awake.Load()),
	}
}

// Buffers is the pool that the results of Get come from, and go back to.
func (h *Hub) Buffers() *buffer.Pool { return &h.buffers }

// HungUp yields instances that closed their socket: a hint of death, worth a
// probe. Hints are dropped if nobody takes them.
func (h *Hub) HungUp() <-chan wire.Instance { return h.hungUp }

// Serve accepts instances' sockets until ctx ends, and then closes them all.
func (h *Hub) Serve(ctx context.Context, l net.Listener) error {
	defer context.AfterFunc(ctx, func() { l.Close() })()
	unproven := make([]atomic.Pointer[splittls.Conn], maxUnproven)
	for turn := 0; ; turn++ {
		accepted, err := l.Accept()
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		if err != nil {
			h.cfg.Logger.Warn("accepting an instance", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		conn := splittls.Of(accepted)
		place := &unproven[turn%maxUnproven]
		oldest := place.Swap(conn)
		if oldest != nil {
			oldest.Close()
		}
		go func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			r := h.identify(conn)
			open := place.CompareAndSwap(conn, nil)
			if r == nil || !open {
				h.refused.Add(1)
				return
			}
			h.sockets.Add(1)
			defer h.sockets.Add(-1)
			r.serve(conn)
		}()
	}
}

// identify reads a socket's hello, and returns nil unless it is a current
// instance's.
func (h *Hub) identify(conn *splittls.Conn) *remote {
	if tcp, ok := conn.Socket().(interface {
		SetKeepAliveConfig(net.KeepAliveConfig) error
	}); ok {
		tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: probeInterval, Interval: probeInterval, Count: unansweredProbes})
	}
	conn.SetDeadline(time.Now().Add(helloTimeout))
	header, meta, err := wire.ReadFrame(conn, wire.MaxHello)
	if err != nil || header.Kind != wire.KindHello {
		return nil
	}
	hello, err := wire.DecodeHello(meta)
	if err != nil || !hmac.Equal(hello.Secret, h.secret(hello.Instance)) {
		return nil
	}
	conn.SetDeadline(time.Time{})
	return h.learn(hello.Instance)
}

func (h *Hub) secret(inst wire.Instance) []byte {
	mac := hmac.New(sha256.New, h.cfg.Secret)
	mac.Write([]byte("mayfly instance\n"))
	mac.Write(wire.Hello{Instance: inst}.Encode())
	return mac.Sum(nil)
}

// learn records that inst has, or had, its slot. It returns the instance's remote, which is this
// gateway's record of it, or nil if another copy has the slot at a newer generation.
func (h *Hub) learn(inst wire.Instance) *remote {
	h.mu.RLock()
	r := h.remotes[inst.Slot]
	h.mu.RUnlock()
	if r != nil && r.boot == inst.Boot {
		r.raise(inst.Generation)
		return r
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	r = h.remotes[inst.Slot]
	switch {
	case r == nil:
	case r.boot == inst.Boot:
		r.raise(inst.Generation)
		return r
	case r.instance().Generation.Compare(inst.Generation) > 0:
		return nil
	default:
		r.retire()
	}
	r = newRemote(h, inst)
	h.remotes[inst.Slot] = r
	return r
}

func (h *Hub) invoke(ctx context.Context, w wire.Wake) (woke wire.Woke, err error) {
	w.Version = wire.Version
	h.invocations.Add(1)
	took, stalled := timed(func() { woke, err = h.cfg.Invoker.Invoke(ctx, w) })
	h.awake.Add(int64(woke.Ran))
	h.billInvocation(w, woke, took, err)
	h.trouble.invoked(w, err)
	switch {
	case err == nil && woke.Boot == w.Instance.Boot: // any other copy may have had a cold start
		h.delays.delivered(w.Instance.Slot, took-woke.Ran, stalled)
	case errors.Is(err, ErrBusy):
		h.busy.Add(1)
	case errors.Is(err, ErrTooSoon), errors.Is(err, ErrRateLimited):
		h.limited.Add(1)
	case errors.Is(err, ErrExited) && w.Mode == wire.Dismiss:
		h.fenced.Add(1)
	}
	return woke, err
}

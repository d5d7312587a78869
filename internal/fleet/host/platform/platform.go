// Package platform is a gateway's side of its talk with hosts. It takes Lambda's place as the hub's Invoker.
//
// Gateways share nothing about hosts. Each host tells every gateway what it runs, and an instance's
// boot id names its host. A shard's owner chooses the host of each new instance: see choose.go.
//
// A host may lie. It can then attract instances and lose or spoil their chunks, which costs time. It
// cannot pass for another host, and what it says takes a bounded amount of memory.
package platform

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/fleet/host"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/wire"
)

const (
	// settleTime is how long the other hosts take to follow the first, when a gateway has started or was cut off.
	settleTime = 3 * host.RedialPeriod
	// pollGap lets one poll carry many changes, and bounds the work that a host can cause.
	pollGap = 100 * time.Millisecond
	// callTimeout is a backstop for a host that answers pings and nothing else.
	callTimeout = 30 * time.Second
	mostName    = 64
)

var (
	errNoHosts = fmt.Errorf("%w: no host is connected", link.ErrPlatform)
	errNoRoom  = errors.New("no host has room for another instance")
)

// Config is what Hosts need.
type Config struct {
	Advertise string // where hosts dial this gateway
	// Gateways returns the same for all the gateways, and a channel that closes when that may have changed.
	Gateways func() ([]string, <-chan struct{})
	// ZoneOf returns the zone whose hosts run a shard's instances. It is empty in a store without zones, where any host may.
	ZoneOf         func(shard int) string
	InstanceMemory int64
	// Idle is how long a host keeps an instance that nobody invokes.
	Idle   time.Duration
	Logger *slog.Logger
}

// Hosts are those that are connected to one gateway.
type Hosts struct {
	cfg Config

	mu        sync.Mutex
	byID      map[wire.HostID]*lender
	settledAt time.Time
}

// lender is one connected host. All but its first three fields are guarded by the lock of Hosts.
type lender struct {
	id     wire.HostID
	proof  host.Proof
	caller *http.ClientConn

	state        host.State
	starting     []wire.Slot // adoptions under way, which state may not show yet
	shunnedUntil time.Time
}

// New returns a platform without hosts. They can join once Serve runs.
func New(cfg Config) *Hosts { return &Hosts{cfg: cfg, byID: map[wire.HostID]*lender{}} }

// Serve admits hosts until ctx ends. The listener must hand out only the connections of those who know the host secret.
func (p *Hosts) Serve(ctx context.Context, proven net.Listener) error {
	defer context.AfterFunc(ctx, func() { proven.Close() })()
	for {
		conn, err := proven.Accept()
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		go p.follow(ctx, conn)
	}
}

// follow keeps a host's state fresh for as long as it is connected.
func (p *Hosts) follow(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	caller, err := host.NewCaller(ctx, conn, host.Pinging())
	if err != nil {
		return
	}
	defer caller.Close()
	state, err := p.poll(ctx, caller, 0)
	if err != nil {
		return
	}
	l := &lender{id: state.ID, proof: state.Proof, caller: caller}
	logger := p.cfg.Logger.With("host", state.Name[:min(len(state.Name), mostName)], "address", conn.RemoteAddr().String())
	if !state.MayClaimID() || !p.join(l, state) {
		logger.Warn("a host is turned away, because it cannot prove that its id is its own")
		return
	}
	defer p.leave(l)
	logger.Info("a host has joined", "free", state.Free, "instances", len(state.Slots))
	for sleep.For(ctx, pollGap) {
		next, err := p.poll(ctx, caller, state.Revision)
		if errors.Is(err, context.Canceled) {
			continue // to tell it of another gateway
		}
		if err != nil {
			logger.Info("a host has left", "error", err)
			return
		}
		state = next
		p.update(func() { l.note(state) })
	}
}

func (p *Hosts) poll(ctx context.Context, caller *http.ClientConn, revision uint64) (host.State, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	gateways, changed := p.cfg.Gateways()
	if revision > 0 {
		go func() {
			select {
			case <-changed:
				cancel()
			case <-ctx.Done():
			}
		}()
	}
	return host.AskState.Call(ctx, caller, host.Poll{Revision: revision, Gateway: p.cfg.Advertise, Others: gateways})
}

func (l *lender) note(state host.State) {
	if state.Revision >= l.state.Revision {
		l.state = state
	}
}

func (p *Hosts) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

// join lets a host take over from an earlier connection only with that one's proof. A host of release 62376a93 has none,
// so it dials again until the pings have ended the connection that it gave up.
func (p *Hosts) join(l *lender, state host.State) (admitted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.byID) == 0 {
		p.settledAt = time.Now().Add(settleTime)
	}
	if earlier := p.byID[l.id]; earlier != nil {
		if l.proof == "" || subtle.ConstantTimeCompare([]byte(l.proof), []byte(earlier.proof)) == 0 {
			return false
		}
		l.shunnedUntil = earlier.shunnedUntil
		go earlier.caller.Close()
	}
	l.note(state)
	p.byID[l.id] = l
	return true
}

func (p *Hosts) leave(l *lender) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byID[l.id] == l {
		delete(p.byID, l.id)
	}
}

// Invoke implements link.Invoker.
func (p *Hosts) Invoke(ctx context.Context, w wire.Wake) (wire.Woke, error) {
	switch w.Mode {
	case wire.Adopt:
		return p.adopt(ctx, w)
	case wire.Dismiss:
		return p.dismiss(ctx, w)
	}
	l, err := p.hostOf(w.Instance.Boot)
	if err != nil {
		return wire.Woke{}, err
	}
	woke, err := p.call(ctx, l, w)
	if err == nil && woke.Boot == w.Instance.Boot {
		p.dismissOthers(l, w.Instance)
	}
	return woke, err
}

// hostOf cannot tell a host that has died from one that is cut off, so it calls the instance silent.
func (p *Hosts) hostOf(boot wire.Boot) (*lender, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch l := p.byID[boot.Host()]; {
	case l != nil:
		return l, nil
	case boot.Host() == 0: // a call for no copy in particular, or for one that was on Lambda
		return nil, link.ErrGone
	case len(p.byID) == 0 || time.Now().Before(p.settledAt):
		return nil, errNoHosts
	}
	return nil, link.ErrSilent
}

func (p *Hosts) call(ctx context.Context, l *lender, w wire.Wake) (wire.Woke, error) {
	outcome, err := host.Invoke.Call(ctx, l.caller, host.Invocation{Wake: w, Memory: p.cfg.InstanceMemory, Idle: p.cfg.Idle})
	if err == nil && outcome.State != nil {
		p.update(func() { l.note(*outcome.State) })
	}
	switch {
	case errors.Is(err, host.ErrRefused):
		return wire.Woke{}, fmt.Errorf("%w: %v", link.ErrExited, err)
	case err != nil:
		return wire.Woke{}, fmt.Errorf("%w: %v", link.ErrSilent, err)
	case outcome.Absent:
		return wire.Woke{}, link.ErrGone
	case outcome.Woke.Boot.Host() != l.id:
		return wire.Woke{}, fmt.Errorf("%w: its host answered in another's name", link.ErrExited)
	}
	return outcome.Woke, nil
}

func (p *Hosts) adopt(ctx context.Context, w wire.Wake) (wire.Woke, error) {
	var settledAt time.Time
	p.update(func() { settledAt = p.settledAt })
	sleep.For(ctx, time.Until(settledAt)) // or the first host to connect would get every instance
	slot := w.Instance.Slot
	l, err := p.reserve(slot)
	if err != nil {
		return wire.Woke{}, err
	}
	woke, err := p.call(ctx, l, w)
	p.update(func() {
		i := slices.Index(l.starting, slot)
		l.starting = slices.Delete(l.starting, i, i+1)
		if err != nil {
			l.shun()
		}
	})
	if err == nil {
		p.dismissOthers(l, w.Instance)
	}
	return woke, err
}

// dismiss ends every copy of the slot. An owner dismisses a copy that has sent bad bytes, so its host is shunned.
func (p *Hosts) dismiss(ctx context.Context, w wire.Wake) (wire.Woke, error) {
	for _, l := range p.holdersOf(w.Instance.Slot) {
		p.update(l.shun)
		if woke, err := p.call(ctx, l, w); !errors.Is(err, link.ErrGone) {
			return woke, err
		}
	}
	return wire.Woke{}, link.ErrExited
}

// dismissOthers ends the copies that were given up while their hosts were away. One with a later generation than the instance's refuses.
func (p *Hosts) dismissOthers(keep *lender, in wire.Instance) {
	for _, l := range p.holdersOf(in.Slot) {
		if l != keep {
			go p.end(context.Background(), l, in)
		}
	}
}

// end is for a copy that nobody waits for. If it fails, the host ends the copy once that is idle, or a later call tries again.
func (p *Hosts) end(ctx context.Context, l *lender, in wire.Instance) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, _ = p.call(ctx, l, wire.Wake{Version: wire.Version, Mode: wire.Dismiss, Instance: in})
}

func (p *Hosts) holdersOf(slot wire.Slot) (holders []*lender) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.byID {
		if slices.Contains(l.state.Slots, slot) {
			holders = append(holders, l)
		}
	}
	return holders
}

// Supply is what the hosts of one zone offer.
type Supply struct {
	Hosts int
	Room  int // for so many instances, with those that run
}

// Supply returns that of a zone, or of all hosts if it is empty.
func (p *Hosts) Supply(zone string) (s Supply) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.byID {
		if l.serves(zone) {
			s.Hosts++
			s.Room += len(l.state.Slots) + l.spare(p.cfg.InstanceMemory)
		}
	}
	return s
}

package host

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/network"
)

const (
	// RedialPeriod is how soon a host dials a gateway that it has lost, or has newly heard of.
	RedialPeriod     = 500 * time.Millisecond
	handshakeTimeout = 5 * time.Second
	// listedFor is how long a gateway is dialled after the last poll that named it.
	listedFor = 6 * longestPoll
)

// gateways keeps one connection to each gateway, since any of them may own or read an instance.
type gateways struct {
	seeds     []string // from the flag; they are dialled while no gateway is connected
	network   *network.Network
	instances *instances
	logger    *slog.Logger
	news      chan struct{}

	mu        sync.Mutex
	listedAt  map[string]time.Time
	dialled   map[string]bool // it is being dialled, or is connected
	connected int
	failing   map[string]bool // and that has been logged
}

func newGateways(seeds []string, n *network.Network, own *instances, logger *slog.Logger) *gateways {
	return &gateways{
		seeds: seeds, network: n, instances: own, logger: logger, news: make(chan struct{}, 1),
		listedAt: map[string]time.Time{}, dialled: map[string]bool{}, failing: map[string]bool{},
	}
}

func (g *gateways) follow(ctx context.Context) {
	for ctx.Err() == nil {
		for _, address := range g.claimUndialled() {
			go g.visit(ctx, address)
		}
		select {
		case <-g.news:
		case <-time.After(RedialPeriod):
		case <-ctx.Done():
		}
	}
}

func (g *gateways) claimUndialled() (addresses []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.listedAt, func(_ string, at time.Time) bool { return time.Since(at) > listedFor })
	wanted := slices.Collect(maps.Keys(g.listedAt))
	if g.connected == 0 {
		wanted = append(wanted, g.seeds...)
	}
	maps.DeleteFunc(g.failing, func(address string, _ bool) bool { return !slices.Contains(wanted, address) })
	for _, address := range wanted {
		if !g.dialled[address] {
			g.dialled[address] = true
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// visit answers one gateway for as long as the connection lasts.
func (g *gateways) visit(ctx context.Context, address string) {
	defer g.update(func() { delete(g.dialled, address) })
	conn, err := g.dial(ctx, address)
	if err != nil {
		g.update(func() {
			if !g.failing[address] && ctx.Err() == nil {
				g.logger.Warn("a gateway cannot be reached, and will be dialled again", "gateway", address, "error", err)
			}
			g.failing[address] = true
		})
		return
	}
	var polled sync.Once
	mux := http.NewServeMux()
	Invoke.Handle(mux, g.instances.invoke)
	AskState.Handle(mux, func(ctx context.Context, poll Poll) (State, error) {
		g.list(append(poll.Others, poll.Gateway))
		if poll.Gateway != address { // a seed such as a service's name, and a second connection would displace the first
			return State{}, fmt.Errorf("this host will dial %s instead", poll.Gateway)
		}
		polled.Do(func() {
			g.logger.Info("connected", "gateway", address)
			g.update(func() { g.connected++; delete(g.failing, address) })
		})
		return g.instances.stateAfter(ctx, poll.Revision), nil
	})
	Answer(ctx, conn, Pinging(), mux)

	wasConnected := true
	polled.Do(func() { wasConnected = false })
	if wasConnected {
		g.logger.Info("disconnected", "gateway", address)
		g.update(func() { g.connected-- })
	} else {
		sleep.For(ctx, RedialPeriod)
	}
}

func (g *gateways) dial(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	plain, err := g.network.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(plain, g.network.ClientTLS())
	if err := conn.HandshakeContext(ctx); err != nil {
		plain.Close()
		if _, stranger := errors.AsType[*tls.CertificateVerificationError](err); stranger {
			err = errors.New("it has another MAYFLY_HOST_SECRET, or this is not its --host-listen")
		}
		return nil, err
	}
	return conn, nil
}

func (g *gateways) list(addresses []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	known := len(g.listedAt)
	for _, address := range addresses {
		g.listedAt[address] = time.Now()
	}
	if len(g.listedAt) > known {
		select {
		case g.news <- struct{}{}:
		default:
		}
	}
}

func (g *gateways) update(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change()
}

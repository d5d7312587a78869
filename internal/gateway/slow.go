package gateway

// This file connects the gateway to package slowness. The verdict goes into the roster, from where
// it moves the gateway's shards, turns agents and DNS away, and reaches `mayfly status`.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/cluster/membership"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/metadata/member/memberclient"
)

const (
	askDelay rpc.Method[struct{}, time.Duration] = "Delay"
	askSteal rpc.Method[struct{}, float64]       = "Steal"
	// peersCompared is enough for a median, however many gateways there are.
	peersCompared = 7
	// saturatedShare is the share of its cores or its link from which a gateway's delays are put down to its load.
	saturatedShare = 0.7
)

// watchedGateway implements slowness.Node.
type watchedGateway struct{ *gateway }

func (g *gateway) watchSpeed(ctx context.Context) error {
	g.speed.Run(ctx, watchedGateway{g}, g.logger)
	return nil
}

func (g *gateway) tellDelay(context.Context, *struct{}) (*time.Duration, error) {
	return new(g.speed.Delay()), nil
}

func (g *gateway) tellSteal(context.Context, *struct{}) (*float64, error) {
	return new(g.steal.Share()), nil
}

// Ping has the catalog among its choices, or else two gateways could not tell which of them is slow.
func (g watchedGateway) Ping(ctx context.Context, choice int) (err error) {
	peers := g.peers()
	if i := choice % (len(peers) + 1); i < len(peers) {
		_, err = askDelay.Call(ctx, g.peerClient, peers[i].Peer, &struct{}{})
	} else {
		_, err = g.etcd.Get(ctx, memberclient.EpochKey, clientv3.WithSerializable())
	}
	return err
}

func (g watchedGateway) PeerDelays(ctx context.Context) []time.Duration {
	return askSomePeers(ctx, g.gateway, askDelay)
}

func (g watchedGateway) Starved(ctx context.Context) bool {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return false // only Linux tells
	}
	machine, err := proc.Stat()
	if err != nil {
		return false
	}
	g.steal.Note(machine.CPUTotal)
	return g.steal.StandsOut(func() []float64 { return askSomePeers(ctx, g.gateway, askSteal) })
}

func askSomePeers[A any](ctx context.Context, g *gateway, method rpc.Method[struct{}, A]) []A {
	peers := g.peers()
	return slices.Collect(askEach(ctx, g, peers[:min(len(peers), peersCompared)], method, struct{}{}))
}

func (g watchedGateway) Saturated() bool {
	inUse := g.meter.SharesOver(time.Second)
	inUse.Memory = 0 // a slow gateway runs short of it too
	return inUse.Utilisation() >= saturatedShare
}

func (g watchedGateway) SetSlow(slow bool) { g.roster.SetSlow(slow) }

// slow reports whether the others take this gateway for slow.
func (g *gateway) slow() bool {
	return slices.ContainsFunc(g.roster.Members(), func(m membership.Gateway) bool { return m.Name == g.config.Name && m.Slow })
}

// readyAndQuick answers /readyz. Agents are told of slowness apart from readiness, so that they let it finish the writes that they cannot repeat.
func (g *gateway) readyAndQuick() error {
	err := g.ready()
	if err == nil && g.slow() {
		return errors.New("this gateway is far slower than the others")
	}
	return err
}

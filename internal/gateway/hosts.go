package gateway

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mayfly/internal/admin/health"
	"mayfly/internal/base/sleep"
	"mayfly/internal/fleet/host"
	"mayfly/internal/fleet/host/platform"
	"mayfly/internal/fleet/pool"
)

const (
	// hostIdle is when Lambda reclaims an instance, in platform time. The pool's probes and quarantines are made to fit that.
	hostIdle = 10 * time.Minute
	// spreadPeriod leaves a pool time to notice one moved instance, and so to show that it is recovering, before the next.
	spreadPeriod = 3 * time.Second
)

// HostFlags put the instances on hosts.
type HostFlags struct {
	// HostListen gains a hot tier that needs no Lambda, has no bill and never has to wake. It is off because it needs machines with
	// memory to spare, and does not shrink to nothing at night. Set it where workers have such memory. See journal/hosts.md.
	HostListen    string `placeholder:"ADDRESS" help:"Address for hosts. With it the instances run on them, and Lambda is not used. Set it on all gateways or none."`
	HostAdvertise string `placeholder:"ADDRESS" help:"That address as they dial it, if different."`
	HostSecret    string `placeholder:"SECRET" help:"Random secret that hosts must know. Prefer the environment to this flag."`
}

// address is empty on Lambda.
func (f HostFlags) address() string { return cmp.Or(f.HostAdvertise, f.HostListen) }

func (c Config) checkHosts() error {
	f := c.Hosts
	switch {
	case f.address() == "":
		return nil
	case f.HostListen == "":
		return errors.New("--host-advertise needs --host-listen")
	case len(c.Functions.LambdaEndpoint) > 0 || c.Tuning.FunctionBudget > 0:
		return errors.New("--lambda-endpoint and --function-budget are for Lambda, and --host-listen is for hosts: give one or the other")
	case f.HostSecret == c.Links.ClusterSecret:
		return errors.New("MAYFLY_HOST_SECRET must not be the cluster secret, with which a host could control the store")
	}
	return checkDialable("host", f.address())
}

// listen returns nil on Lambda.
func (f HostFlags) listen() (net.Listener, error) {
	if f.HostListen == "" {
		return nil, nil
	}
	network, err := host.Network(f.HostSecret, "")
	if err != nil {
		return nil, err
	}
	return network.ListenForNodes(f.HostListen)
}

func (g *gateway) newHosts(fleet pool.Fleet) *platform.Hosts {
	hosts := platform.New(platform.Config{
		Advertise: g.config.Hosts.address(), Gateways: g.hostAddresses, Logger: g.logger,
		InstanceMemory: fleet.InstanceMemory, Idle: time.Duration(float64(hostIdle) / fleet.TimeScale),
		ZoneOf: func(shard int) string {
			zone, _ := fleet.Split(shard)
			return fleet.ZoneName(zone)
		},
	})
	g.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "mayfly_hosts", Help: "Hosts that are connected, in all zones."},
		func() float64 { return float64(hosts.Supply("").Hosts) }))
	return hosts
}

func (g *gateway) hostAddresses() (addresses []string, changed <-chan struct{}) {
	changed = g.roster.Changed()
	for _, member := range g.roster.Members() {
		if member.Hosts != "" {
			addresses = append(addresses, member.Hosts)
		}
	}
	return addresses, changed
}

// serveHosts admits hosts, and keeps the instances of this gateway's shards spread over them.
func (g *gateway) serveHosts(ctx context.Context, listener net.Listener) error {
	if g.hosts == nil {
		return nil
	}
	defer sleep.Every(ctx, spreadPeriod, func() bool {
		for _, shard := range g.keeper.Snapshot() {
			g.hosts.Spread(ctx, shard)
		}
		return true
	})()
	return g.hosts.Serve(ctx, listener)
}

func (g *gateway) observeHosts() *health.Hosts {
	if g.hosts == nil {
		return nil
	}
	supply, fleet := g.hosts.Supply(g.config.Zone), g.config.fleet()
	return &health.Hosts{Count: supply.Hosts, Room: supply.Room, Needed: min(fleet.MaxInstances, fleet.Data*fleet.ShardsInZone())}
}

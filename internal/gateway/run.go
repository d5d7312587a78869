package gateway

import (
	"context"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/admin"
	"mayfly/internal/admin/residency"
	"mayfly/internal/base/version"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/nonblock"
	"mayfly/internal/datapath/ledger"
)

const handoverLimit = 10 * time.Second

// Run serves until ctx ends, then drains. It returns early only for a fault
// that waiting cannot mend, such as a bad flag, or an unfit or wrong bucket.
func Run(ctx context.Context, c Config, logger *slog.Logger) error {
	if err := c.check(); err != nil {
		return err
	}
	zone, err := c.findZone(ctx)
	if err != nil {
		return err
	}
	c.Zone = zone
	if c.SpotNotices {
		var cancel context.CancelFunc
		ctx, cancel = untilSpotNotice(ctx, logger)
		defer cancel()
	}
	debug.SetMemoryLimit(ledger.HeapLimit(int64(c.MemoryLimit)))
	if os.Getenv("GOGC") == "" {
		go paceGoGC(ctx)
	}
	g, err := assemble(ctx, c, logger.With("gateway", c.Name))
	if err != nil {
		return err
	}
	defer g.close()
	go g.cores.FollowCores(ctx)
	go g.tier.ReserveCache(ctx)
	go measureHeap(ctx, g.memory)
	l, err := g.listen()
	defer l.close()
	if err != nil {
		return err
	}
	g.logger.Info("starting", "version", version.String(), "s3", l.s3.Addr().String(), "admin", l.admin.Addr().String())
	if g.publicTLS == nil && !(network.IsLoopback(c.Clients.S3Listen) && network.IsLoopback(c.Operators.AdminListen)) {
		g.logger.Warn("serving plain HTTP off loopback: give --tls-cert, or terminate TLS in front")
	}
	return g.run(ctx, l)
}

// run keeps every other part going until the S3 endpoint has drained.
func (g *gateway) run(stop context.Context, l listeners) error {
	untilDrained, drained := context.WithCancel(context.WithoutCancel(stop))
	defer drained()
	parts, ctx := errgroup.WithContext(untilDrained)
	parts.Go(func() error { return g.verifyStore(ctx) })
	parts.Go(func() error { return g.keepProving(ctx) })
	parts.Go(func() error { return g.leaveStranger(ctx) })
	parts.Go(g.onceAdmitted(ctx, g.roster.Run))
	parts.Go(func() error { return g.peerServer.Serve(ctx, l.peer) })
	parts.Go(func() error { return g.hub.Serve(ctx, l.link) })
	parts.Go(func() error { return g.serveHosts(ctx, l.hosts) })
	parts.Go(g.onceAdmitted(ctx, func(ctx context.Context) error { return g.keeper.Run(ctx, g.tier.Placer) }))
	parts.Go(g.onceAdmitted(ctx, g.commits.Run))
	parts.Go(g.onceAdmitted(ctx, g.upkeep.Run))
	parts.Go(g.onceAdmitted(ctx, g.collector.Run))
	parts.Go(g.onceAdmitted(ctx, g.watchLinks))
	parts.Go(g.onceAdmitted(ctx, g.watchSpeed))
	parts.Go(g.onceAdmitted(ctx, g.keepDefending))
	parts.Go(g.onceAdmitted(ctx, g.shareKMSUse))
	parts.Go(g.onceAdmitted(ctx, func(ctx context.Context) error { return g.s3.Users().Revocations.Share(ctx, g.store) }))
	parts.Go(func() error { return g.probeCatalog(ctx) })
	parts.Go(func() error { return g.watchCatalog(ctx) })
	parts.Go(func() error { return g.watchBucket(ctx) })
	parts.Go(func() error { return g.watchdog.Run(ctx) })
	parts.Go(func() error { return g.s3.Users().Watch(ctx, g.config.Clients.UsersFile) })
	parts.Go(func() error { return g.tier.Shedder.WatchLoad(ctx) })
	parts.Go(func() error { return g.meter.Run(ctx) })
	parts.Go(func() error { return g.monitor.Run(ctx, g.logger) })
	parts.Go(func() error { return g.book.Run(ctx) })
	parts.Go(func() error { return g.survey.Watch(ctx) })
	parts.Go(func() error { return g.runAudit(untilDrained) }) // requests are drained after another part's failure too
	parts.Go(func() error { return admin.Serve(ctx, l.admin, g.adminConfig()) })

	accepting, stopAccepting := context.WithCancel(ctx)
	parts.Go(func() error {
		defer drained()
		defer g.handOverBook(ctx)
		defer g.tier.Placer.Drain()
		return g.s3.Serve(accepting, nonblock.Listener(l.s3, &g.cores))
	})
	select {
	case <-stop.Done():
		g.handOver(ctx)
	case <-ctx.Done():
	}
	stopAccepting()
	return parts.Wait()
}

// handOver gives this gateway's work to the others, while it still serves.
func (g *gateway) handOver(ctx context.Context) {
	g.logger.Info("draining")
	g.draining.Store(true)
	noticed := time.After(g.drainDelay())
	g.roster.Drain()
	g.tier.Placer.Drain()
	ctx, cancel := context.WithTimeout(ctx, handoverLimit)
	defer cancel()
	if err := g.keeper.Drain(ctx); err != nil {
		g.logger.Warn("shards were not handed over; others will take them when the lease ends", "error", err)
	}
	<-noticed
}

func (g *gateway) adminConfig() admin.Config {
	return admin.Config{
		Password: g.config.Operators.AdminPassword, TLS: g.publicTLS, Lab: g.config.Operators.LabURL,
		Residency: residency.Service{Catalog: withLinked{g.catalog, g.linked}, Memory: allMemory{g.keeper, g}}, Logger: g.logger,
		Ready: g.readyAndQuick, Metrics: g.registry, UserMetrics: g.audit.metrics, Status: g.survey.Take, Past: g.survey.Past, Report: g.reports.Answer, Examine: g.examiner.Examine,
		Quotas: g.store, Lifecycle: g.collector, HasUser: g.s3.Users().HasAccount,
	}
}

type listeners struct{ s3, admin, peer, link, hosts net.Listener }

// listen opens every port before anything starts, so that a taken one is
// reported before the gateway has joined the cluster.
func (g *gateway) listen() (l listeners, err error) {
	c := g.config
	l.s3, err = network.Listen(c.Clients.S3Listen)
	if err != nil {
		return l, err
	}
	l.admin, err = network.Listen(c.Operators.AdminListen)
	if err != nil {
		return l, err
	}
	l.peer, err = g.network.ListenForNodes(c.Links.PeerListen)
	if err != nil {
		return l, err
	}
	l.link, err = g.network.ListenForInstances(c.Links.LinkListen)
	if err != nil {
		return l, err
	}
	l.hosts, err = c.Hosts.listen()
	return l, err
}

func (l listeners) close() {
	for _, listener := range []net.Listener{l.s3, l.admin, l.peer, l.link, l.hosts} {
		if listener != nil {
			listener.Close()
		}
	}
}

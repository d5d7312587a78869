// Package gateway assembles one gateway process from the store's parts, and
// starts and stops them in order. It decides nothing about data.
//
// A gateway keeps no durable state. It starts whether or not the catalog and
// the bucket can be reached, and says on /readyz what it is waiting for. It
// changes nothing until it knows that both belong to one store, and exits if they do not.
package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"mayfly/internal/admin/doctor"
	"mayfly/internal/admin/health"
	"mayfly/internal/admin/status"
	"mayfly/internal/admin/utilisation"
	"mayfly/internal/admin/worth"
	"mayfly/internal/backing"
	"mayfly/internal/base/clock"
	"mayfly/internal/base/turns"
	"mayfly/internal/base/twin"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/cluster/slowness"
	"mayfly/internal/datapath"
	"mayfly/internal/datapath/ledger"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/fleet/directory"
	"mayfly/internal/fleet/host/platform"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/gateway/bucketwatch"
	"mayfly/internal/linked"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/metadata/gc"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/member/memberclient"
	"mayfly/internal/object"
	"mayfly/internal/s3api"
	"mayfly/internal/s3api/session"
	"mayfly/internal/s3api/users"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

// gateway holds the parts of one gateway, grouped by the step of assemble that makes them.
type gateway struct {
	config   Config
	logger   *slog.Logger
	registry *prometheus.Registry
	spool    *spool.Disk
	draining atomic.Bool
	// cores is the line in which bulk copying, coding and hashing take turns, so that small calls need not.
	cores turns.Line
	speed slowness.Watch
	steal slowness.Steal
	// storeTag names the store to agents. It is zero until the gateway is admitted.
	storeTag atomic.Uint64
	// firstAgent is when an agent first asked for this gateway's status, or nil.
	firstAgent  atomic.Pointer[time.Time]
	gatewayList atomic.Pointer[gatewayList]
	evictions   evictionLog
	// catalogServes is what the last probe found.
	catalogServes atomic.Bool
	// obstacle is why the last probe found the catalog's rebuild stuck, or nil.
	obstacle atomic.Pointer[string]
	// catalogState is what the last look at the catalog found, apart from its members' silence.
	catalogState atomic.Pointer[health.Catalog]
	kms          *kmsUse
	// admitted is closed once the gateway may join the cluster: see verifyStore.
	admitted chan struct{}
	// stranger is set once the bucket's address has led to another store.
	stranger atomic.Pointer[error]

	// connect
	network     *network.Network
	way         *identity.Way // without the wrappers that bucket has
	direct      bool          // see identity.Node
	bucket      *backing.Vetted
	bucketWatch *bucketwatch.Watch
	lifecycle   *backing.Lifecycle
	unguarded   backing.Bucket // see commitlog.Config
	clock       *clock.Clock
	bucketTurns *backing.InTurn
	announcing  *backing.Announcing
	etcd        *memberclient.Client
	roster      *membership.Roster
	peerServer  *rpc.Server
	peerClient  *rpc.Client

	// buildLinks
	aloneWithoutLink atomic.Bool // see linkwatch.go
	linked           *linked.Set

	// buildMemory
	hosts  *platform.Hosts // nil on Lambda
	hub    *link.Hub
	keeper *directory.Keeper
	tier   *datapath.Tier
	memory *ledger.Ledger

	// buildStore
	catalog   *catalog.Catalog
	commits   *commitlog.Log
	upkeep    *upkeep.Keeper
	watchdog  *upkeep.Watchdog
	store     *store.Store
	collector *gc.Collector

	// buildFront
	publicTLS *tls.Config
	s3        *s3api.Server
	meter     *utilisation.Meter
	monitor   *status.Monitor
	survey    *status.Survey
	examiner  *doctor.Examiner
	audit     *auditTrail
	book      *worth.Book
	reports   *worth.Survey
}

// assemble builds the parts from the bottom up, without starting any.
func assemble(ctx context.Context, c Config, logger *slog.Logger) (*gateway, error) {
	g := &gateway{config: c, logger: logger, registry: prometheus.NewRegistry(), admitted: make(chan struct{})}
	g.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	g.catalogState.Store(&health.Catalog{})
	g.spool = &spool.Disk{Dir: c.ScratchDir, Limit: int64(c.ScratchLimit)}
	if err := g.spool.Check(); err != nil {
		return nil, fmt.Errorf("--scratch-dir: %w", err)
	}
	if err := g.connect(ctx); err != nil {
		return nil, err
	}
	err := g.buildLinks(ctx)
	if err == nil {
		err = g.buildMemory(ctx)
	}
	if err == nil {
		g.buildStore()
		err = g.buildFront()
	}
	if err != nil {
		g.close()
		return nil, err
	}
	return g, nil
}

func (g *gateway) close() {
	g.peerClient.Close()
	g.etcd.Close()
}

// connect makes the clients for the bucket, the catalog and other gateways.
func (g *gateway) connect(ctx context.Context) (err error) {
	links := g.config.Links
	g.network, err = network.New(links.Config, links.peerAddress(), links.linkAddress())
	if err != nil {
		return err
	}
	g.network.Cores = &g.cores
	for _, address := range []string{links.peerAddress(), links.linkAddress()} {
		if err := g.network.CheckLink(address); err != nil {
			return err
		}
	}
	bucket, err := g.config.Bucket.Open(ctx, g.network.Dial)
	if err != nil {
		return err
	}
	g.clock = backing.ClockOf(bucket)
	g.lifecycle = backing.LifecycleOf(bucket)
	g.way = identity.NewWay(bucket, identity.At(g.config.Bucket), g.noteStranger)
	g.direct = g.way.Qualify(g.config.Bucket, g.logger)
	g.announcing = backing.WithAnnouncing(g.way.Bucket)
	watched := backing.WithWatching(backing.WithMetrics(g.announcing, g.registry))
	g.unguarded = watched.Also(bucket)
	g.bucketTurns = backing.WithTurns(backing.WithHedging(watched))
	g.bucket = backing.WithVetting(backing.WithRetry(g.bucketTurns), bucket)
	g.kms = &kmsUse{bare: bucket, bucket: g.bucket}
	g.bucketWatch = &bucketwatch.Watch{Bucket: g.bucket, Evidence: watched.Evidence, StrayServer: g.strayServer, OthersCan: g.othersReachBucket, Logger: g.logger}

	g.etcd, err = links.Connect(g.network)
	if err != nil {
		return err
	}
	self := membership.Gateway{
		Name: g.config.Name, Peer: links.peerAddress(), Link: links.linkAddress(), S3: g.config.s3Address(),
		Hosts: g.config.Hosts.address(), Zone: g.config.Zone, NoBucket: true, Format: identity.StoreFormat,
	}
	g.roster = membership.New(g.etcd.Client, self, g.logger)
	g.peerServer = rpc.NewServer(links.ClusterSecret)
	g.peerClient = rpc.NewClient(g.network, links.ClusterSecret)
	askProbe.Handle(g.peerServer, g.probeForPeer)
	askDelay.Handle(g.peerServer, g.tellDelay)
	askSteal.Handle(g.peerServer, g.tellSteal)
	return nil
}

// buildMemory makes the data path: links to instances, their directory, and the tier.
func (g *gateway) buildMemory(ctx context.Context) error {
	c := g.config
	fleet := c.fleet()
	invoker, err := g.newInvoker(ctx, fleet)
	if err != nil {
		return err
	}
	g.hub = link.New(link.Config{
		Advertise: c.Links.linkAddress(), Secret: []byte(c.Links.ClusterSecret), CA: string(g.network.AuthorityPEM()),
		Invoker: invoker, Resident: g.hosts != nil, Gateways: func(s wire.Slot) []string { return g.keeper.Links(s) }, Logger: g.logger,
		ZoneGateways: func() []string { return g.keeper.ZoneLinks() }, Cores: &g.cores,
		Budget: link.Budget{
			DollarsPerHour: c.Tuning.FunctionBudget, Gateways: func() int { return len(g.roster.Members()) }, InstanceMemory: int64(c.Functions.InstanceMemory),
		},
	})
	fleet.Weight = func(t stripe.Tenant) float64 { return g.s3.Users().Weight(t) } // g.s3 is made later, but before any shard is claimed
	g.keeper = directory.New(directory.Config{
		Fleet: fleet, Etcd: g.etcd, Roster: g.roster, Server: g.peerServer, Client: g.peerClient, Hub: g.hub, Bucket: g.bucket, Logger: g.logger,
	})
	g.tier = datapath.New(datapath.Config{
		Bucket: g.bucket, Linked: g.linked, Hub: g.hub, Directory: g.keeper, Shape: c.shape(), Key: c.cellKey(), WideParts: wideParts,
		LinkRate: c.linkRate(), MemoryLimit: int64(c.MemoryLimit), CacheSize: c.cacheSize(),
		Peers: reading.Peers{Address: c.Links.peerAddress(), Server: g.peerServer, Client: g.peerClient},
		Spool: g.spool, Cores: &g.cores, Logger: g.logger, ZoneInstances: fleet.MaxInstances / fleet.ZoneCount(),
		Gateways: func() int { return len(g.roster.Members()) }, ReadsAreThrottled: g.bucketTurns.ReadsAreThrottled, Lateness: g.bucketTurns.Lateness,
		HearsEvictions: g.roster.Registered, Evicted: g.evictions.note, Twins: twin.UsualPairs,
		Early: writing.Early{Bucket: g.announcing, Allowed: func() bool { return g.bucket.Passed() && !g.bucketTurns.WritesAreThrottled() }},
	})
	g.roster.OnRejoin = g.tier.Reader.EmptyCache // it may have missed evictions
	g.memory = ledger.New(int64(c.MemoryLimit), g.tier)
	return nil
}

// buildStore puts names and order on top of the data path.
func (g *gateway) buildStore() {
	g.catalog = catalog.New(remotekv.New(g.etcd))
	g.catalog.Expect(catalog.UnknownStore)
	g.commits = commitlog.New(commitlog.Config{
		Catalog: g.catalog, Bucket: g.bucket, Unguarded: g.unguarded, Direct: g.direct, Trip: g.way.Trip,
		Members:   commitlog.RemoteMembers{Client: g.etcd, Vetted: g.bucket.Passed},
		Witnesses: g.witnesses(), OnRelease: g.tier.Writer.Forget, Logger: g.logger,
	})
	g.upkeep = upkeep.New(upkeep.Config{
		Catalog: g.catalog, Log: g.commits, Bucket: g.bucket, Unguarded: g.unguarded, Leads: g.roster.First, Backlogged: g.tier.Placer.Backlogged, Logger: g.logger,
	})
	g.watchdog = g.upkeep.NewWatchdog()
	g.store = store.New(store.Config{
		Catalog: g.catalog, CommitLog: g.commits, Memory: g.memory, Clock: g.clock, Secret: g.config.Links.ClusterSecret,
		Tier: store.MemoryTier{Writer: g.tier.Writer, Reader: g.tier.Reader, Witnesses: g.witnesses()},
	})
	g.kms.store = g.store
	g.collector = gc.New(gc.Config{
		Catalog: g.catalog, CommitLog: g.commits, Upkeep: g.upkeep, Bucket: g.bucket, Roster: g.roster, Peers: g.peerClient, Server: g.peerServer,
		Self: g.roster.Self(), Leases: g.store, InUse: g.inUse, Abandoned: g.store.Abandoned(), Clock: g.clock,
		TimeScale: g.config.Tuning.TimeScale, SweepLimit: g.config.Tuning.SweepLimit, WritesAreThrottled: g.bucketTurns.WritesAreThrottled, Logger: g.logger,
		MemberLacksBucket: func() bool { return len(g.catalogState.Load().WithoutBucket) > 0 },
	})
}

// buildFront makes what clients and operators talk to.
func (g *gateway) buildFront() error {
	c := g.config.Clients
	accounts, err := users.Load(c.UsersFile)
	if err != nil {
		return err
	}
	g.publicTLS, err = c.serverTLS()
	if err != nil {
		return err
	}
	g.audit, err = g.openAuditTrail()
	if err != nil {
		return err
	}
	g.meter = utilisation.NewMeter(g.config.linkRate(), g.cores.Capacity, g.tier.ShortOfMemory)
	g.monitor = status.NewMonitor(g.vitals, g.registry)
	g.survey = status.NewSurvey(g.monitor, g.roster, g.peerServer, g.peerClient)
	g.book = worth.NewBook()
	g.reports = g.newReports()
	g.examiner = doctor.NewExaminer(doctor.Config{
		Store: g.store, Directory: g.keeper, Hub: g.hub, OnHosts: g.hosts != nil, Roster: g.roster, Server: g.peerServer, Client: g.peerClient,
	})
	g.s3, err = s3api.New(s3api.Config{
		Store: g.store, Clock: g.clock, Linked: g.linked, MemoryLimit: int64(g.config.MemoryLimit), Users: accounts, Region: g.config.Bucket.Region, Domains: c.Domain,
		AllowPublicACLs: c.AllowPublicACLs, TLS: g.publicTLS, Spool: g.spool, Cores: &g.cores, Logger: g.logger, Observe: g.observe,
		AllowWrite: g.lifecycle.AllowWrite, Memory: g.memory, Enter: g.tier.Shedder.Entrance.Enter, Sheds: g.tier.Shedder.Sheds, KMS: g.kms,
		Agents: g.agentConfig(), Audit: g.audit.record, Sessions: session.Sealer{Secret: g.config.Links.ClusterSecret},
		DefaultEncryption: func(ctx context.Context) (object.Encryption, error) { return backing.DefaultEncryption(ctx, g.bucket) },
	})
	return err
}

package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/backing"
	"mayfly/internal/base/bill"
	"mayfly/internal/base/bytesize"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/linked/keylock"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/identity/lineage"
	"mayfly/internal/metadata/member"
	"mayfly/internal/metadata/member/handover"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/metadata/witness"
	"mayfly/internal/object"
)

type catalogCommand struct {
	Name            string            `required:"" help:"This member's name in --members. Never run two processes with one name."`
	Dir             string            `required:"" help:"Directory for the database, which is discarded at every start, and for a note of how far the store has got, which is kept." placeholder:"DIR"`
	Members         map[string]string `required:"" mapsep:"," help:"Names and peer addresses of all three members (or of the only one), the same on each." placeholder:"NAME=HOST:PORT,..."`
	PeerListen      string            `default:"127.0.0.1:2380" help:"Address for the other members, and for GET /status."`
	ClientListen    string            `default:"127.0.0.1:2379" help:"Address for gateways."`
	ClientAdvertise string            `help:"How the other members reach --client-listen, if that differs." placeholder:"HOST:PORT"`
	HealthListen    string            `help:"Address for GET /healthz, and for GET /readyz, which answers 200 while this member votes and has a leader. It is plain HTTP, with no login." placeholder:"ADDRESS"`
	Quota           bytesize.Size     `default:"8GiB" help:"Most that etcd's database may hold; under 8MiB counts as that. It has no records, only the last seconds of changes."`
	DiskLimit       bytesize.Size     `help:"Most that the records may take in --dir. By default, only the free disk limits them. At 80 % new objects are refused." placeholder:"SIZE"`
	// OldCatalogStopped gains a start with new names, addresses or secret. It is off because members cannot tell a catalog that is gone from one
	// that is cut off. Give it for one start, once you know that the old members can never run again. Nothing was measured. See
	// journal/store-identity.md.
	OldCatalogStopped bool `help:"Take over a bucket whose last catalog had other names, peer addresses or secret, or was the first release's, or an outside etcd. You guarantee that it can never answer again. Give it for one start only."`

	Bucket  backing.Flags  `embed:""`
	Network network.Config `embed:""`
}

func (*catalogCommand) Help() string {
	return `The catalog is an index of the log in the bucket, and needs no backup. A member
that restarts copies it from the others before it votes. If two restart, they
rebuild it from the bucket, and gateways answer 503 meanwhile. So restart one at
a time, and wait for "led":true at GET /status on its peer address.

Example, on the first of three machines:

  mayfly catalog --name a --dir /var/tmp/mayfly --backing-bucket my-bucket --internal-tls \
    --members a=10.0.0.1:2380,b=10.0.0.2:2380,c=10.0.0.3:2380 \
    --peer-listen 10.0.0.1:2380 --client-listen 10.0.0.1:2379`
}

func (c *catalogCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if 0 < c.DiskLimit && c.DiskLimit < 1<<20 { // the unit was forgotten, and every new object would be refused
		return fmt.Errorf("--disk-limit is %v, and must be at least 1MiB", c.DiskLimit)
	}
	clientAddress := cmp.Or(c.ClientAdvertise, c.ClientListen)
	nw, err := network.New(c.Network, append(slices.Collect(maps.Values(c.Members)), clientAddress)...)
	if err != nil {
		return err
	}
	opened, err := c.Bucket.Open(ctx, nw.Dial)
	if err != nil {
		return err
	}
	ctx, exit := context.WithCancelCause(ctx)
	defer exit(nil)
	way := identity.NewWay(opened, identity.At(c.Bucket), exit)
	bucket := handover.NewWatch(way.Bucket, logger)
	bucket.TrySegmentsWith(func(ctx context.Context) error { return witness.TrySegments(ctx, way.Bucket) })
	vetted := backing.WithVetting(backing.WithRetry(bucket), opened)
	calls := rpc.NewClient(nw, c.Network.ClusterSecret)
	defer calls.Close()
	direct := way.Qualify(c.Bucket, logger)
	var m *member.Member
	host := commitlog.NewHost(commitlog.HostConfig{
		Bucket: vetted, Direct: direct, Throttled: bucket.ThrottledLately, Logger: logger,
		Others: commitlog.RemoteOthers{Client: calls, LeaderAddress: func() (string, bool) { return m.OtherLeader() }},
		NoteClaims: func(ctx context.Context, at catalog.Head, claims []catalog.CommandID) error {
			return m.NoteClaims(ctx, at, claims)
		},
	})
	m, err = member.New(member.Config{
		Name: c.Name, Dir: c.Dir, Members: c.Members, Quota: int64(c.Quota), DiskLimit: int64(c.DiskLimit),
		ClientAddress: clientAddress, SourceAddress: c.Network.SourceAddress,
		Network: nw, Bucket: bucket, Servers: way.Bucket, Unguarded: opened, Clock: backing.ClockOf(opened), Direct: direct, Store: identity.At(c.Bucket), Secret: c.Network.ClusterSecret,
		UsesKMS:  func() bool { return backing.SawKMS(opened) },
		TakeOver: c.OldCatalogStopped, Logger: logger, Appender: c.appender(host, vetted, logger), Sweep: keylock.Sweep,
		TakeBill: func() bill.Counts { return backing.TakeBill(opened) },
		Examine: func(ctx context.Context) error {
			if err := vetted.Examine(ctx, logger); err != nil {
				return err
			}
			return c.rehearseMigration(ctx, backing.WithRetry(way.Bucket), logger)
		},
		Rebuild: func(ctx context.Context, etcd *clientv3.Client, records catalog.KV, epoch uint64) error {
			return c.rebuildAsMember(ctx, logger, m, etcd, records, backing.WithRetry(way.ForRebuild(bucket.ForRebuild())), epoch)
		},
	})
	if err != nil {
		return err
	}
	return c.serve(ctx, exit, nw, m, logger)
}

// serve opens the member's ports, and runs it until ctx ends.
func (c *catalogCommand) serve(ctx context.Context, exit context.CancelCauseFunc, nw *network.Network, m *member.Member, logger *slog.Logger) error {
	if c.HealthListen != "" {
		probes, err := network.Listen(c.HealthListen)
		if err != nil {
			return err
		}
		go func() { exit(serveMemberHealth(ctx, probes, m.Status, logger)) }()
	}
	peers, err := nw.ListenForNodes(c.PeerListen)
	if err != nil {
		return err
	}
	defer peers.Close()
	clients, err := nw.ListenForNodes(c.ClientListen)
	if err != nil {
		return err
	}
	return m.Serve(ctx, peers, clients)
}

// rebuildAsMember fills records from the bucket, whose log must hold every entry that the members have noted.
func (c *catalogCommand) rebuildAsMember(
	ctx context.Context, logger *slog.Logger, m *member.Member, etcd *clientv3.Client, records catalog.KV, bucket backing.Bucket, epoch uint64,
) error {
	store, err := identity.InCatalog(ctx, etcd)
	if err != nil {
		return err
	}
	notes, err := m.Notes(ctx)
	if err != nil {
		return err
	}
	return adviseOnLoss(c.rebuild(ctx, logger, catalogIn(records, store), bucket, epoch, notes))
}

// appender connects the commit log's part of this process to the member.
func (c *catalogCommand) appender(host *commitlog.Host, bucket *backing.Vetted, logger *slog.Logger) *member.Appender {
	server := rpc.NewServer(c.Network.ClusterSecret)
	host.Register(server)
	return &member.Appender{
		Admit: func(ctx context.Context, store identity.Store) (err error) {
			if !bucket.Passed() {
				err = bucket.Vet(ctx, logger)
			}
			if bucket.Passed() {
				host.Admit(store.Tag())
			}
			return err
		},
		Lead: func(ctx context.Context, records catalog.KV, store identity.Store) {
			host.Lead(ctx, catalogIn(records, store))
		},
		HonourClaims: func(ctx context.Context, records catalog.KV, store identity.Store, claims lineage.Claims) error {
			return honourClaims(ctx, logger, host, catalogIn(records, store), bucket, claims)
		},
		Commit: host.Serve,
		Peers:  server,
	}
}

// honourClaims puts in doubt the keys whose writes the rebuild has cancelled, although they have these claims.
func honourClaims(ctx context.Context, logger *slog.Logger, host *commitlog.Host, c *catalog.Catalog, bucket backing.Bucket, claims lineage.Claims) error {
	doubts, err := rebuild.DoubtsFor(ctx, c, bucket, claims.At, claims.Intents)
	if err != nil || len(doubts) == 0 {
		return err
	}
	logger.Error("the bucket lacks bytes of writes that may have been acknowledged, so their keys are put in doubt", "keys", len(doubts))
	outcome, err := host.Submit(ctx, commitlog.Offer{Store: c.Store(), Commands: doubts})
	undecided := func(r catalog.Result) bool { return r.Expired || r.Refusal == object.ErrOvertaken }
	if err == nil && (outcome.Busy || slices.ContainsFunc(outcome.Results, undecided)) {
		return object.ErrBusy
	}
	return err
}

func catalogIn(records catalog.KV, store identity.Store) *catalog.Catalog {
	c := catalog.New(records)
	c.Expect(store.Tag())
	return c
}

package directory_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/datapath"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/directory"
	"mayfly/internal/fleet/link/linktest"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/metadata/member/etcdtest"
	"mayfly/internal/metadata/member/memberclient"
	"mayfly/internal/stripe"
)

const secret = "the secret of this test"

// cluster is real gateways, short of their S3 side, on one real catalog member.
type cluster struct {
	*testing.T
	etcd     *memberclient.Client
	platform *linktest.Platform
	bucket   *backingtest.Fake
	blob     stripe.Blob
	data     []byte
}

type gateway struct {
	*directory.Keeper
	name   string
	tier   *datapath.Tier
	roster *membership.Roster
	// unresponsive makes its peer port accept connections and answer nothing.
	unresponsive atomic.Bool
	// delay is how long that port takes over each thing it sends.
	delay atomic.Int64
	lease *lease
	// crash stops everything but the roster entry, which stays as if its lease ran on.
	crash func()
}

// newCluster is for one test at a time. Under the race detector, several in one process
// stop each other for longer than a lease, and shards move when no test means them to.
func newCluster(t *testing.T) *cluster {
	c := &cluster{T: t, etcd: etcdtest.Start(t), platform: linktest.New(t, 32<<20), bucket: backingtest.New()}
	c.bucket.Serve(t)
	return c
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) start(name string) *gateway {
	logger := slog.New(slog.DiscardHandler)
	n, err := network.New(network.Config{ClusterSecret: secret})
	c.must(err)
	listener, err := n.ListenForNodes("127.0.0.1:0")
	c.must(err)
	hub, link := c.platform.NewHub()
	g := &gateway{name: name, lease: &lease{Lease: c.etcd.Lease}}
	g.roster = membership.New(g.lease.client(c), membership.Gateway{Name: name, Peer: listener.Addr().String(), Link: link}, logger)
	server := rpc.NewServer(secret)
	g.Keeper = directory.New(directory.Config{
		// Two shards of 65 slots.
		Fleet: pool.Fleet{MaxInstances: 130, InstanceMemory: 64 << 20, Data: 4, Parity: 2},
		Etcd:  c.etcd, Roster: g.roster, Server: server, Client: rpc.NewClient(n, secret), Hub: hub, Bucket: c.bucket, Logger: logger,
	})
	g.tier = datapath.New(datapath.Config{
		Bucket: c.bucket, Hub: hub, Directory: g.Keeper, Peers: reading.Peers{Address: listener.Addr().String(), Server: server, Client: rpc.NewClient(n, secret)},
		Shape: stripe.Shape{Data: 4, Rows: 8}, MemoryLimit: 1 << 30, Logger: logger,
	})

	ctx, cancel := context.WithCancel(c.Context())
	var listed, running sync.WaitGroup
	listed.Go(func() { g.roster.Run(c.Context()) })
	running.Go(func() { server.Serve(ctx, faultyListener{listener, g}) })
	running.Go(func() { g.Run(ctx, g.tier.Placer) })
	g.crash = func() { cancel(); running.Wait() }
	c.Cleanup(func() { g.crash(); listed.Wait() })
	return g
}

type faultyListener struct {
	net.Listener
	*gateway
}

type faultyConn struct {
	net.Conn
	*gateway
}

func (l faultyListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return faultyConn{conn, l.gateway}, err
}

func (c faultyConn) Write(b []byte) (int, error) {
	if c.unresponsive.Load() {
		return len(b), nil
	}
	time.Sleep(time.Duration(c.delay.Load()))
	return c.Conn.Write(b)
}

func (c *cluster) eventually(what string, done func() bool) {
	c.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("never happened: %s", what)
		}
	}
}

// settle waits until all agree that the gateways own an equal number of shards each.
func (c *cluster) settle(gateways ...*gateway) {
	c.Helper()
	c.eventually("shards are spread evenly", func() bool {
		return !slices.ContainsFunc(gateways, func(g *gateway) bool {
			return len(g.Snapshot()) != 2/len(gateways) || !slices.Equal(g.Owners(), gateways[0].Owners())
		})
	})
}

// write stores 16 stripes, and waits until they are fully redundant.
func (c *cluster) write(g *gateway) {
	c.Helper()
	c.data = make([]byte, 8<<20)
	rand.NewChaCha8([32]byte{}).Read(c.data)
	c.blob = g.tier.Writer.NewBlob(stripe.ContentID{1}, int64(len(c.data)))
	c.blob.Attempt = 1
	c.must(g.tier.Writer.Write(c.Context(), c.blob, writing.Options{}, bytes.NewReader(c.data)))
	c.awaitColumns(g, 6)
}

func (c *cluster) awaitColumns(g *gateway, want int) {
	c.Helper()
	for i := range c.blob.Stripes() {
		c.eventually("every stripe has the expected columns", func() bool {
			state, err := g.Stat(c.Context(), c.blob.Stripe(i))
			return err == nil && state.Columns == want
		})
	}
}

// readFromMemory reads the blob with the bucket out of action.
func (c *cluster) readFromMemory(g *gateway) {
	c.Helper()
	c.must(c.bucket.Delete(c.Context(), c.blob.SegmentKeys()...))
	c.eventually("the blob is read from memory alone", func() bool {
		stream, err := g.tier.Reader.Open(c.Context(), []stripe.Blob{c.blob}, 0, c.blob.Size, reading.Intent{})
		if err != nil {
			return false
		}
		defer stream.Close()
		got, err := io.ReadAll(stream)
		return err == nil && bytes.Equal(got, c.data)
	})
}

func rebuilt(gateways ...*gateway) (n int64) {
	for _, g := range gateways {
		for _, s := range g.Snapshot() {
			n += s.Counters.Filled + s.Counters.Restored
		}
	}
	return n
}

// awaitSaved waits until the catalog lists every instance of the gateways' shards.
func (c *cluster) awaitSaved(gateways ...*gateway) {
	c.eventually("the instances are on record", func() bool {
		reply, err := c.etcd.Get(c.Context(), "shards/legacy/", clientv3.WithPrefix())
		c.must(err)
		unsaved := 0
		for _, kv := range reply.Kvs {
			unsaved -= bytes.Count(kv.Value, []byte("Boot"))
		}
		for _, g := range gateways {
			for _, s := range g.Snapshot() {
				unsaved += len(s.Instances) + s.Starting
			}
		}
		return unsaved == 0
	})
}

func TestLostChunksAreRebuiltWithoutAReader(t *testing.T) {
	c := newCluster(t)
	a, b := c.start("a"), c.start("b")
	c.settle(a, b)
	c.write(a)
	state, err := b.Stat(t.Context(), c.blob.Stripe(0))
	c.must(err)
	victims := state.Holders[:3] // one more than its parity
	for _, h := range victims {
		c.platform.Kill(h.Instance.Slot)
	}
	c.eventually("the victims are out of the directory", func() bool {
		state, err := b.Stat(t.Context(), c.blob.Stripe(0))
		return err == nil && !slices.ContainsFunc(state.Holders, func(h fleet.Holder) bool { return slices.Contains(victims, h) })
	})
	c.awaitColumns(b, 6)
	c.readFromMemory(b)
}

func TestADeadGatewaysShardsPassOnWarm(t *testing.T) {
	c := newCluster(t)
	a, b := c.start("a"), c.start("b")
	c.settle(a, b)
	c.write(a)
	c.awaitSaved(a, b)
	a.crash()
	c.readFromMemory(b) // these reads find its port closed; its lease never ends
	c.settle(b)
	c.awaitColumns(b, 6)
}

func TestJoiningAndDrainingKeepEveryStripeInMemory(t *testing.T) {
	c := newCluster(t)
	a := c.start("a")
	c.settle(a)
	c.write(a)
	var lookups, misses atomic.Int64
	ctx, stop := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	reader.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			// An error is a slow machine's doing. A miss would be the handover's.
			if loc, err := a.Locate(ctx, c.blob.Stripe(i%c.blob.Stripes()), fleet.Use{}); err == nil && len(loc.Holders) < 4 {
				misses.Add(1)
			}
			lookups.Add(1)
			time.Sleep(time.Millisecond)
		}
	})
	b := c.start("b")
	c.settle(a, b)
	a.roster.Drain()
	c.must(a.Drain(t.Context()))
	stop()
	reader.Wait()
	a.crash()
	if misses.Load() > 0 || lookups.Load() < 16 {
		t.Errorf("%d of %d lookups missed", misses.Load(), lookups.Load())
	}
	c.settle(b)
	c.readFromMemory(b)
}

func TestOwnersRenewTheirClaimsInAnEmptyCatalog(t *testing.T) {
	c := newCluster(t)
	a := c.start("a")
	c.settle(a)
	c.write(a)
	before, err := a.Stat(t.Context(), c.blob.Stripe(0))
	c.must(err)
	c.must(c.bucket.Delete(t.Context(), c.blob.SegmentKeys()...))
	_, err = c.etcd.Delete(t.Context(), "shards/", clientv3.WithPrefix())
	c.must(err)
	c.eventually("generations rise", func() bool {
		after, err := a.Stat(t.Context(), c.blob.Stripe(0))
		return err == nil && after.Columns == 6 && after.Holders[0].Instance.Generation.Term > before.Holders[0].Instance.Generation.Term
	})
	c.readFromMemory(a)
}

// stripeOf returns a stripe in a shard that g owns.
func (c *cluster) stripeOf(g *gateway) stripe.Stripe {
	for i := 0; ; i++ {
		if s := c.blob.Stripe(i); g.Owners()[s.ID.Position().Shard(2)] == g.name {
			return s
		}
	}
}

func TestAnOwnerBehindABusyLinkIsWaitedFor(t *testing.T) {
	c := newCluster(t)
	a, b := c.start("a"), c.start("b")
	c.settle(a, b)
	c.write(a)
	b.delay.Store(int64(150 * time.Millisecond))
	c.eventually("a lookup outlasts the link's queue", func() bool {
		loc, err := a.Locate(t.Context(), c.stripeOf(b), fleet.Use{})
		return err == nil && len(loc.Holders) == 6
	})
}

func TestASilentOwnerIsRememberedUntilItAnswers(t *testing.T) {
	c := newCluster(t)
	a, b := c.start("a"), c.start("b")
	c.settle(a, b)
	c.write(a)
	remote := c.stripeOf(b)
	b.unresponsive.Store(true)
	if _, err := a.Locate(t.Context(), remote, fleet.Use{}); err == nil {
		t.Fatal("a silent owner answered")
	}
	// With no time at all to spend, the call still fails on what is remembered.
	over, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := a.Locate(over, remote, fleet.Use{}); err == nil || errors.Is(err, context.Canceled) {
		t.Errorf("the second call went out again: %v", err)
	}
	b.unresponsive.Store(false)
	c.eventually("the owner is asked again", func() bool {
		loc, err := a.Locate(t.Context(), remote, fleet.Use{})
		return err == nil && len(loc.Holders) == 6
	})
}

func TestAWriteThatItsOwnerMissedStillReachesMemory(t *testing.T) {
	c := newCluster(t)
	a, b := c.start("a"), c.start("b")
	c.settle(a, b)
	c.blob = a.tier.Writer.NewBlob(stripe.ContentID{1}, 1<<20)
	for a.Owners()[c.blob.Stripe(0).ID.Position().Shard(2)] != "b" {
		c.blob.Attempt++
	}
	b.unresponsive.Store(true)
	if _, err := a.Stat(t.Context(), c.blob.Stripe(0)); err == nil { // after this, nothing is sent to it
		t.Fatal("a silent owner answered")
	}
	c.must(a.tier.Writer.Write(t.Context(), c.blob, writing.Options{}, bytes.NewReader(make([]byte, c.blob.Size))))
	b.unresponsive.Store(false)
	c.awaitColumns(b, 6)
}

func TestEvictPinAndForgetReachTheOwner(t *testing.T) {
	c := newCluster(t)
	a, b := c.start("a"), c.start("b")
	c.settle(a, b)
	c.write(a)
	for i := range c.blob.Stripes() {
		c.must(b.Evict(t.Context(), c.blob.Stripe(i)))
	}
	c.awaitColumns(a, 0)
	for i := range c.blob.Stripes() {
		c.must(b.Pin(t.Context(), c.blob.Stripe(i), time.Hour))
	}
	c.awaitColumns(a, 6)
	c.eventually("the pins were loaded by recovery", func() bool { return rebuilt(a, b) >= int64(c.blob.Stripes()) })
	a.Forget([]stripe.Blob{c.blob})
	c.awaitColumns(b, 0)
}

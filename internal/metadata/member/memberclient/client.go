// Package memberclient gives a gateway one etcd client that keeps working while
// catalog members pause, die, are cut off, or are all replaced.
//
// etcd's own client spreads calls over every member whose socket is open, a
// paused one included, and lets a write hang for seconds over a change of
// leader. This one probes each member with a linearizable read, sends
// all but bulk scans to one member that passes, and breaks off the calls in
// flight when it moves on. Reads are then repeated until the caller's deadline.
// A write is never repeated: it fails with codes.Unavailable, its fate unknown.
//
// Which member is asked affects only how long an answer takes. Every answer, a scan's or
// a watch's too, comes from the catalog of one and the same store: see store.go.
package memberclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/base/patience"
	"mayfly/internal/cluster/storeid"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// EpochKey holds the number of the catalog's epoch, in decimal.
const EpochKey = "mayfly/epoch"

// NoBucketPrefix, followed by a member's name, holds the reason while that member cannot use the bucket.
const NoBucketPrefix = "mayfly/no-bucket/"

// LossKey names the part of a checkpoint that the catalog serves without, while there is one.
const LossKey = "mayfly/loss"

// firstKeepAlive is how long a new lease may wait for its first renewal.
const firstKeepAlive = 5 * time.Second

// Config says where the members are and how to reach them.
type Config struct {
	// Endpoints are the members' client addresses, as URLs or host:port.
	Endpoints []string
	// Dial opens a TCP connection. Nil means an ordinary one.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// TLS is used for every endpoint but an http:// one. Nil means plain text.
	TLS *tls.Config
	// AnyStore lets calls go to an etcd of any store, or of none yet. It is for a
	// member that joins, which has made its own checks and reads no records.
	AnyStore bool
}

// Client is an etcd client without the Auth interface. Its Maintenance calls
// ignore their endpoint, and go to the member in use.
type Client struct {
	*clientv3.Client
	endpoints []endpoint
	router    *router
	stores    *storeCheck
	bills     membersBills
	silence   patience.Silence
	probes    sync.WaitGroup
}

// New returns at once; calls wait until some member can serve them.
func New(cfg Config) (*Client, error) {
	endpoints, err := cfg.endpoints()
	if err != nil {
		return nil, err
	}
	etcd := clientv3.NewCtxClient(context.Background())
	r := newRouter(etcd.Ctx())
	etcd.KV = clientv3.NewKVFromKVClient(pb.NewKVClient(r), etcd)
	etcd.Lease = clientv3.NewLeaseFromLeaseClient(pb.NewLeaseClient(r), etcd, firstKeepAlive)
	etcd.Watcher = clientv3.NewWatchFromWatchClient(pb.NewWatchClient(r), etcd)
	etcd.Cluster = clientv3.NewClusterFromClusterClient(pb.NewClusterClient(r), etcd)
	etcd.Maintenance = clientv3.NewMaintenanceFromMaintenanceClient(pb.NewMaintenanceClient(r), etcd)

	c := &Client{Client: etcd, endpoints: endpoints, router: r, stores: &storeCheck{off: cfg.AnyStore, strangers: map[string]storeid.Store{}}}
	for _, e := range endpoints {
		e.bills = &c.bills
		e.silence = &c.silence
		c.probes.Go(func() { e.probe(etcd.Ctx(), r, c.stores) })
	}
	return c, nil
}

// Close fails the calls in flight and hangs up.
func (c *Client) Close() error {
	err := c.Client.Close()
	c.probes.Wait()
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// Epoch returns the catalog's epoch, which rises whenever the catalog is rebuilt.
func (c *Client) Epoch(ctx context.Context) (uint64, error) {
	resp, err := c.Get(ctx, EpochKey)
	if err != nil || len(resp.Kvs) == 0 {
		return 0, err
	}
	return strconv.ParseUint(string(resp.Kvs[0].Value), 10, 64)
}

// Silence returns how long ago each member last answered for a majority, by its address.
func (c *Client) Silence() map[string]time.Duration {
	silence := map[string]time.Duration{}
	for _, e := range c.endpoints {
		silence[e.address] = time.Since(*e.answered.Load())
	}
	return silence
}

// IsOverdue reports whether no member has answered for far longer than has lately been usual.
func (c *Client) IsOverdue() bool { return c.silence.IsOverdue(time.Now()) }

// SlowMembers returns the names of the members that say that they are far slower than the others.
func (c *Client) SlowMembers() (names []string) {
	for _, e := range c.endpoints {
		names = append(names, *e.slowName.Load()...)
	}
	return names
}

// MembersWithoutBucket returns the names of the members that last said that they cannot use the bucket.
func (c *Client) MembersWithoutBucket(ctx context.Context) (names []string, err error) {
	notes, err := c.Get(ctx, NoBucketPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return nil, err
	}
	for _, note := range notes.Kvs {
		names = append(names, strings.TrimPrefix(string(note.Key), NoBucketPrefix))
	}
	return names, nil
}

// Loss returns what LossKey holds, or "".
func (c *Client) Loss(ctx context.Context) (string, error) {
	found, err := c.Get(ctx, LossKey)
	if err != nil || len(found.Kvs) == 0 {
		return "", err
	}
	return string(found.Kvs[0].Value), nil
}

func (cfg Config) endpoints() ([]endpoint, error) {
	if len(cfg.Endpoints) == 0 {
		return nil, errors.New("no etcd endpoint given")
	}
	var all []endpoint
	for _, text := range cfg.Endpoints {
		e, err := cfg.endpoint(text)
		if err != nil {
			return nil, fmt.Errorf("etcd endpoint %q: %w", text, err)
		}
		all = append(all, e)
	}
	return all, nil
}

func (cfg Config) endpoint(text string) (endpoint, error) {
	if !strings.Contains(text, "://") {
		text = "//" + text
	}
	u, err := url.Parse(text)
	if err != nil || u.Port() == "" {
		return endpoint{}, errors.New("want host:port, or an http or https URL with a port")
	}
	e := endpoint{address: u.Host, dial: cfg.Dial, tls: cfg.TLS, answered: new(atomic.Pointer[time.Time]), slowName: new(atomic.Pointer[[]string])}
	e.slowName.Store(new([]string))
	e.answered.Store(new(time.Now()))
	switch u.Scheme {
	case "":
	case "http":
		e.tls = nil
	case "https":
		if e.tls == nil {
			e.tls = &tls.Config{}
		}
	default:
		return endpoint{}, fmt.Errorf("unknown scheme %q", u.Scheme)
	}
	return e, nil
}

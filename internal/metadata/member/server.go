package member

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/network"
	"mayfly/internal/metadata/catalog/replica"
	"mayfly/internal/metadata/member/memberclient"
)

const (
	// Raft misses a leader after 600 to 1,200 ms. campaignEarly mostly does so first.
	tickMillis    = 50
	electionTicks = 12

	// keptEntries bounds raft's log, in memory and on the disk. An entry may hold a batch of a megabyte,
	// and a member that has missed more gets etcd's whole database, which is small.
	keptEntries = 500
	maxTxnOps   = 1 << 16
	// maxRequestBytes holds the largest batch.
	maxRequestBytes = 2 << 20
	// maxCallBytes leaves room for the commands of one commit, such as a thousand deletes.
	maxCallBytes = 64 << 20
	// callWorkers serve calls, and keep the deep stacks that a new goroutine would have to grow for each. A commit
	// occupies one until its entry is stored. Further calls get goroutines of their own.
	callWorkers = 256
	// maxLearners leaves room for requests that outlived their sender.
	maxLearners = 16

	// handshakeLimit bounds the wait for a client's first bytes, during which the server cannot stop.
	handshakeLimit = 3 * time.Second

	// epochShift gives every epoch a range of revisions of its own.
	epochShift = 40
)

var errStopped = errors.New("etcd stopped by itself")

// serverConfig fills in etcd's lower-level configuration. The embed package
// would do that, but it opens the ports itself, and refuses to dial from a
// loopback source address.
func (m *Member) serverConfig(id credentials, logger *slog.Logger) config.ServerConfig {
	defaults := embed.NewConfig()
	tls := transport.TLSInfo{LocalAddr: m.cfg.SourceAddress}
	if m.files != (network.Files{}) {
		tls.TrustedCAFile = m.files.CA
		tls.CertFile = m.files.Cert
		tls.KeyFile = m.files.Key
		tls.ServerName = network.ServerName
	}
	return config.ServerConfig{
		Name:                id.name,
		DataDir:             id.dir,
		NewCluster:          id.founder,
		InitialClusterToken: id.token,
		InitialPeerURLsMap:  id.peers,
		PeerURLs:            id.peers[id.name],
		ClientURLs:          types.URLs{url.URL{Scheme: m.scheme(), Host: m.cfg.ClientAddress}},
		PeerTLSInfo:         tls,
		Logger:              etcdLogger(logger),

		// No later process reads this disk, so there is nothing to sync it for.
		UnsafeNoFsync: true,

		TickMs:                     tickMillis,
		ElectionTicks:              electionTicks,
		InitialElectionTickAdvance: true,
		PreVote:                    true,
		BootstrapTimeout:           100 * time.Millisecond,
		// etcd's own check wants five healthy seconds before any change.
		// Removing the dead and adding learners cannot cost a quorum.
		StrictReconfigCheck: false,
		MaxLearners:         maxLearners,

		QuotaBackendBytes:      m.cfg.Quota,
		BackendFreelistType:    bolt.FreelistMapType,
		MaxTxnOps:              maxTxnOps,
		MaxRequestBytes:        maxRequestBytes,
		MaxConcurrentStreams:   math.MaxUint32,
		SnapshotCount:          keptEntries,
		SnapshotCatchUpEntries: keptEntries,
		MaxSnapFiles:           2,
		MaxWALFiles:            2,

		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: 2 * time.Second,
		AuthToken:                   defaults.AuthToken,
		BcryptCost:                  defaults.BcryptCost,
		TokenTTL:                    defaults.AuthTokenTTL,
		V2Deprecation:               defaults.V2DeprecationEffective(),
		ServerFeatureGate:           defaults.ServerFeatureGate,
		Metrics:                     defaults.Metrics,
	}
}

// server is a running etcd, with its faces towards peers and clients.
type server struct {
	etcd    *etcdserver.EtcdServer
	peers   http.Handler
	rpc     *grpc.Server
	clients *handoff
	open    atomic.Bool // to clients
	member  *Member
	records *replica.Replica
	saver   *saver
	space   atomic.Pointer[Space]
}

// startServer returns early if ctx ends: etcd cannot be interrupted while it
// asks a silent peer for the membership. Only a joiner asks, and a learner that
// comes up late is stopped before anyone could promote it.
func startServer(ctx context.Context, cfg config.ServerConfig, epoch uint64) (*server, error) {
	if cfg.NewCluster {
		return newServer(cfg, epoch)
	}
	type result struct {
		server *server
		err    error
	}
	started := make(chan result)
	go func() {
		s, err := newServer(cfg, epoch)
		select {
		case started <- result{s, err}:
		case <-ctx.Done():
			if err == nil {
				s.stop()
			}
		}
	}()
	select {
	case r := <-started:
		return r.server, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func newServer(cfg config.ServerConfig, epoch uint64) (*server, error) {
	keepEtcdInMemory()
	etcd, err := bootstrap(cfg)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(cfg.DataDir))
	}
	if err := stamp(etcd, epoch); err != nil {
		etcd.Cleanup()
		return nil, errors.Join(err, os.RemoveAll(cfg.DataDir))
	}
	makeLogOptional(etcd)
	etcd.Start()
	options := []grpc.ServerOption{
		grpc.WaitForHandlers(true), grpc.MaxRecvMsgSize(maxCallBytes), grpc.ConnectionTimeout(handshakeLimit),
		// With windows that may grow, gRPC follows nearly every small request with a ping, which wakes both ends once more.
		grpc.StaticStreamWindowSize(maxRequestBytes), grpc.StaticConnWindowSize(4 * maxRequestBytes),
		grpc.NumStreamWorkers(callWorkers),
	}
	s := &server{
		etcd:    etcd,
		peers:   etcdhttp.NewPeerHandler(cfg.Logger, etcd),
		clients: newHandoff(),
	}
	s.rpc = v3rpc.Server(etcd, nil, s.probeRecords, options...)
	return s, nil
}

// stamp gives an empty store the state that the epoch's raft log starts from:
// its number, at a revision beyond all of an earlier epoch. To a client a
// rebuild then looks like a compaction. Its watches end, and none of the
// revisions that it remembers can match by accident.
func stamp(etcd *etcdserver.EtcdServer, epoch uint64) error {
	mvcc.SetFinishedCompact(etcd.Backend().BatchTx(), int64(epoch)<<epochShift)
	etcd.Backend().ForceCommit()
	if err := etcd.KV().Restore(etcd.Backend()); err != nil {
		return err
	}
	etcd.KV().Put([]byte(memberclient.EpochKey), strconv.AppendUint(nil, epoch, 10), lease.NoLease)
	return nil
}

func (s *server) stop() {
	s.clients.Close()
	s.rpc.Stop()
	s.etcd.HardStop()
	_ = os.RemoveAll(s.etcd.Cfg.DataDir) // or else the next process does
}

// catchUp returns once the server and its records have all that was committed when it
// started, which a linearizable read proves, and it has then become a voter.
func (s *server) catchUp(ctx context.Context) error {
	joining, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	err := s.insist(joining, func(ctx context.Context) bool {
		_, err := s.etcd.Range(ctx, &pb.RangeRequest{Key: []byte(memberclient.EpochKey)})
		return err == nil
	})
	if err != nil {
		return err
	}
	// A copy of the tables may take any time, and ends ctx if it makes no progress.
	if err := s.insist(ctx, func(ctx context.Context) bool { return s.records.Sync(ctx) == nil }); err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	return s.insist(ctx, func(ctx context.Context) bool {
		if !s.votes() {
			_, _ = s.etcd.PromoteMember(ctx, uint64(s.etcd.MemberID())) // votes will tell
		}
		return s.votes()
	})
}

// insist repeats attempt until it reports success.
func (s *server) insist(ctx context.Context, attempt func(context.Context) bool) error {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, changeTimeout)
		done := attempt(attemptCtx)
		cancel()
		if done {
			return nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.etcd.StoppingNotify():
			return errStopped
		case <-time.After(tickMillis * time.Millisecond):
		}
	}
}

func (s *server) votes() bool {
	self := s.etcd.Cluster().Member(s.etcd.MemberID())
	return self != nil && !self.IsLearner
}

func (s *server) leads() bool { return s.etcd.Leader() == s.etcd.MemberID() }

// whileLeading returns a context that ends soon after the leadership does.
func (s *server) whileLeading(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for ctx.Err() == nil && s.leads() {
			sleep.For(ctx, pollEvery)
		}
	}()
	return ctx, cancel
}

// localClient calls the server without going through a socket.
func (s *server) localClient() *clientv3.Client { return v3client.New(s.etcd) }

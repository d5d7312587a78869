package memberclient

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"mayfly/internal/base/patience"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/storeid"
)

const (
	probeEvery = 150 * time.Millisecond
	// probeTimeout is generous, so that a catalog that is slow as a whole is
	// still used. Leaving one slow member for another does not wait for it.
	probeTimeout = 3 * time.Second
	// electionTime is how long after its last answer a member may be taking part in an election.
	electionTime = 1500 * time.Millisecond
	// streamWindow bounds how far a member runs ahead of a scan that will hang up.
	streamWindow = 512 << 10
)

// endpoint is one member's client address.
type endpoint struct {
	address string
	dial    func(ctx context.Context, address string) (net.Conn, error)
	tls     *tls.Config
	// answered is when the member last passed a probe, or else when the client was made.
	answered *atomic.Pointer[time.Time]
	// slowName is the member's name if its last probe said that it is slow, and otherwise empty.
	slowName *atomic.Pointer[[]string]
	bills    *membersBills
	silence  *patience.Silence // of all members together
}

// slowTrailer holds the member's name in the answer to a probe, while that member is far slower than the others.
const slowTrailer = "mayfly-slow-bin"

// SaySlow marks the answer to the probe that a member is handling.
func SaySlow(probe context.Context, name string) {
	_ = grpc.SetTrailer(probe, metadata.Pairs(slowTrailer, name)) // it fails only if the caller has gone
}

const leadsTrailer = "mayfly-leads"

// SayLeads marks the answer to the probe that the leader is handling.
func SayLeads(probe context.Context) {
	_ = grpc.SetTrailer(probe, metadata.Pairs(leadsTrailer, "yes")) // it fails only if the caller has gone
}

// probe keeps a connection to the member, and tells the router whenever the
// member has answered a linearizable read on it, and named the right store.
func (e endpoint) probe(ctx context.Context, r *router, stores *storeCheck) {
	for ctx.Err() == nil {
		if conn, err := e.connect(); err == nil {
			e.probeUntilBroken(ctx, conn, r, stores)
			stores.forget(e.address)
			r.drop(conn)
			conn.Close()
		}
		sleep.For(ctx, probeEvery)
	}
}

// probeUntilBroken gives up on a silent connection as well as on a closed one:
// after a long cut, TCP's and gRPC's back-offs outlast a fresh dial by far.
func (e endpoint) probeUntilBroken(ctx context.Context, conn *grpc.ClientConn, r *router, stores *storeCheck) {
	kv := pb.NewKVClient(conn)
	for pause := probeEvery; ctx.Err() == nil; sleep.For(ctx, pause) {
		asked := time.Now()
		e.silence.Asked(asked)
		callCtx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), probeTimeout)
		var trailer metadata.MD
		resp, err := kv.Range(e.bills.askIn(callCtx), &pb.RangeRequest{Key: []byte(storeid.CatalogKey)}, grpc.Trailer(&trailer))
		cancel()
		e.bills.addFrom(trailer)
		slowName := trailer[slowTrailer]
		e.slowName.Store(&slowName)
		switch {
		case err == nil:
			named, err := storeid.InRecords(resp.Kvs)
			admitted := false
			if err == nil {
				admitted = stores.admit(e.address, named)
			}
			if admitted {
				e.answered.Store(new(time.Now()))
				e.silence.Answered(time.Now())
				r.passed(proof{conn: conn, cluster: resp.Header.ClusterId, term: resp.Header.RaftTerm, asked: asked, slow: len(slowName) > 0, leads: len(trailer[leadsTrailer]) > 0})
			} else {
				r.drop(conn)
			}
		case status.Code(err) == codes.DeadlineExceeded, conn.GetState() != connectivity.Ready:
			return
		}
		// An election fails the probe that was waiting for it, and only the next one tells the router of the new leader.
		if pause = probeEvery; err != nil && time.Since(*e.answered.Load()) < electionTime {
			pause = retryPause
		}
	}
}

func (e endpoint) connect() (*grpc.ClientConn, error) {
	security := insecure.NewCredentials()
	if e.tls != nil {
		security = credentials.NewTLS(e.tls)
	}
	return grpc.NewClient("passthrough:///"+e.address,
		grpc.WithContextDialer(e.dialOnce()),
		grpc.WithTransportCredentials(security),
		grpc.WithNoProxy(),
		grpc.WithStaticStreamWindowSize(streamWindow),
		grpc.WithStaticConnWindowSize(16*streamWindow),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	)
}

// dialOnce returns a dialler that works only once. Left to itself, gRPC replaces a broken
// connection in silence, and would send calls to whoever has the address by then.
func (e endpoint) dialOnce() func(context.Context, string) (net.Conn, error) {
	var dialled atomic.Bool
	return func(ctx context.Context, address string) (net.Conn, error) {
		again := dialled.Swap(true)
		switch {
		case again:
			return nil, errors.New("the connection to this catalog member has ended")
		case e.dial != nil:
			return e.dial(ctx, address)
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
}

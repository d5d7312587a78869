package memberclient

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"mayfly/internal/base/sleep"
)

// See journal/catalog-members.md for lagLimit.
const (
	// lagLimit is how far a member's last passed probe may fall behind another
	// member's before calls move over.
	lagLimit = 600 * time.Millisecond
	// retryPause spaces the tries of one read, and the reopening of a stream.
	retryPause = 25 * time.Millisecond
)

// proof says that a member answered a linearizable read.
type proof struct {
	conn    *grpc.ClientConn
	cluster uint64
	term    uint64
	asked   time.Time
	slow    bool // by the member's own verdict
	leads   bool
}

// supersedes reports whether calls should leave the member that last gave old.
// They leave only when there is a better place to go. A new leader counts even
// for the same member: what it forwarded to the old leader is lost in silence.
func (p proof) supersedes(old proof) bool {
	switch {
	case p.cluster != old.cluster:
		return p.asked.After(old.asked)
	case p.slow && !old.slow && p.conn != old.conn:
		return p.term >= old.term && p.asked.Sub(old.asked) > lagLimit
	case p.term != old.term:
		return p.term > old.term
	case old.slow && !p.slow:
		return p.conn != old.conn && old.asked.Sub(p.asked) <= lagLimit
	default:
		return p.conn != old.conn && p.asked.Sub(old.asked) > lagLimit
	}
}

// route is a spell of using one member under one leader.
type route struct {
	conn  *grpc.ClientConn
	ended context.Context
	end   context.CancelFunc
}

// router is a gRPC connection that stands for whichever member is in use.
type router struct {
	closed context.Context

	mu      sync.Mutex
	current *route // nil while no member is usable
	latest  proof  // of the current route
	found   chan struct{}
	spare   proof // of another member, for bulk; never the leader, whose cores every commit needs
	// leader is a second route, for commits, or nil unless the leader itself answers this client's probes.
	leader      *route
	leaderProof proof
}

// aside returns the spare member's connection, or else the router itself.
func (r *router) aside() invoker {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current == nil || r.spare.conn == nil || r.latest.supersedes(r.spare) || r.spare.cluster != r.latest.cluster {
		return r
	}
	return r.spare.conn
}

// toLeader returns the route to the leader, or else the router itself, whose member passes a call on.
func (r *router) toLeader() invoker {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.leader == nil {
		return r
	}
	return r.leader
}

// followLeader ends the route to the leader once another leads, or this one has stopped answering. The caller holds r.mu, and has brought r.latest up to date.
func (r *router) followLeader(p proof) {
	isCurrent := func(p proof) bool {
		return p.cluster == r.latest.cluster && p.term >= r.latest.term && r.latest.asked.Sub(p.asked) <= lagLimit
	}
	if r.leader != nil && p.conn == r.leader.conn && p.term == r.leaderProof.term {
		r.leaderProof.asked = p.asked
	}
	if !isCurrent(r.leaderProof) || isCurrent(p) && p.term > r.leaderProof.term {
		r.leaveLeader()
	}
	if r.leader == nil && p.leads && isCurrent(p) {
		r.leader = r.newRoute(p.conn)
		r.leaderProof = p
	}
}

func (r *router) leaveLeader() {
	if r.leader != nil {
		r.leader.end()
		r.leader = nil
	}
}

func (r *router) newRoute(conn *grpc.ClientConn) *route {
	ended, end := context.WithCancel(r.closed)
	return &route{conn: conn, ended: ended, end: end}
}

func newRouter(closed context.Context) *router {
	return &router{closed: closed, found: make(chan struct{})}
}

func (r *router) passed(p proof) {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.followLeader(p)
	switch {
	case r.current == nil:
		close(r.found)
	case p.supersedes(r.latest):
		r.current.end()
	case p.conn == r.current.conn:
		r.latest.asked = p.asked
		r.latest.slow = p.slow
		return
	default:
		if !p.leads && (p.conn == r.spare.conn || r.spare.conn == nil || p.supersedes(r.spare)) {
			r.spare = p
		}
		return
	}
	if p.conn == r.spare.conn {
		r.spare = proof{}
	}
	r.current = r.newRoute(p.conn)
	r.latest = p
}

// drop stops using a connection that is about to be closed, or that leads to another store.
func (r *router) drop(conn *grpc.ClientConn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.spare.conn == conn {
		r.spare = proof{}
	}
	if r.leader != nil && r.leader.conn == conn {
		r.leaveLeader()
	}
	if r.current != nil && r.current.conn == conn {
		r.current.end()
		r.current = nil
		r.found = make(chan struct{})
	}
}

// await returns the current route, once there is one.
func (r *router) await(ctx context.Context) (*route, error) {
	for {
		r.mu.Lock()
		current := r.current
		found := r.found
		r.mu.Unlock()
		if current != nil && r.closed.Err() == nil {
			return current, nil
		}
		select {
		case <-found:
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		case <-r.closed.Done():
			return nil, status.Error(codes.Canceled, "etcd client closed")
		}
	}
}

// Invoke makes one call, and repeats it if it changes nothing.
func (r *router) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	for {
		via, err := r.await(ctx)
		if err != nil {
			return err
		}
		err = via.Invoke(ctx, method, request, reply)
		if status.Code(err) != codes.Unavailable || !readOnly(request) {
			return err
		}
		sleep.For(ctx, retryPause)
	}
}

// NewStream opens a watch or a lease renewal. When the route ends the stream
// fails as Unavailable, upon which etcd's client resumes it.
func (r *router) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	via, err := r.await(ctx)
	if err != nil {
		return nil, err
	}
	streamCtx, release := via.bind(ctx)
	inner, err := via.conn.NewStream(streamCtx, desc, method)
	if err != nil {
		release()
		sleep.For(ctx, retryPause)
		return nil, via.explain(ctx, err)
	}
	context.AfterFunc(inner.Context(), release)
	return &stream{ClientStream: inner, caller: ctx, via: via}, nil
}

// Invoke makes one call, which fails as Unavailable if the route ends.
func (rt *route) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	callCtx, release := rt.bind(ctx)
	defer release()
	return rt.explain(ctx, rt.conn.Invoke(callCtx, method, request, reply))
}

// bind returns a context that also ends with the route.
func (rt *route) bind(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(rt.ended, cancel)
	return ctx, func() { stop(); cancel() }
}

// explain turns a cancellation that was not the caller's into Unavailable.
func (rt *route) explain(caller context.Context, err error) error {
	if status.Code(err) == codes.Canceled && caller.Err() == nil {
		return status.Errorf(codes.Unavailable, "left the catalog member at %s", rt.conn.Target())
	}
	return err
}

type stream struct {
	grpc.ClientStream
	caller context.Context
	via    *route
}

func (s *stream) RecvMsg(m any) error {
	return s.via.explain(s.caller, s.ClientStream.RecvMsg(m))
}

func readOnly(request any) bool {
	switch r := request.(type) {
	case *pb.RangeRequest, *pb.MemberListRequest, *pb.LeaseTimeToLiveRequest:
		return true
	case *pb.TxnRequest:
		writes := func(op *pb.RequestOp) bool { return op.GetRequestRange() == nil }
		return !slices.ContainsFunc(r.Success, writes) && !slices.ContainsFunc(r.Failure, writes)
	}
	return false
}

package memberclient

import (
	"context"
	"encoding/json"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"mayfly/internal/base/clock"
)

// Catalog members answer three calls beside etcd's, on the same port. So
// a gateway can commit whenever it can look up a key, and needs no further address.
const (
	commitService  = "mayfly.v1.Log"
	commitMethod   = "Commit"
	witnessService = "mayfly.v1.Bucket"
	witnessMethod  = "Witness"
	clockService   = "mayfly.v1.Clock"
	clockMethod    = "Memory"
	recordsService = "mayfly.v1.Catalog"
	recordsMethod  = "Records"
)

// Handler answers one of those calls.
type Handler func(ctx context.Context, request []byte) ([]byte, error)

// Commit sends a request to the commit log's part of the leader or, if that does not answer this client, of the
// member in use. Like any write it is sent once, and is broken off if that member falls behind or the leader changes.
func (c *Client) Commit(ctx context.Context, request []byte) ([]byte, error) {
	return call(ctx, c.router.toLeader(), commitService, commitMethod, request)
}

// HandleCommits makes a member's server answer Client.Commit with handler.
func HandleCommits(server *grpc.Server, handler Handler) {
	handle(server, commitService, commitMethod, handler)
}

// Witness asks the catalog what it sees in its bucket. Packages identity and witness know the questions.
func (c *Client) Witness(ctx context.Context, request []byte) ([]byte, error) {
	return call(ctx, c.router, witnessService, witnessMethod, request)
}

// HandleWitness makes a member's server answer Client.Witness with handler.
func HandleWitness(server *grpc.Server, handler Handler) {
	handle(server, witnessService, witnessMethod, handler)
}

// ClockMemory asks a member what it has seen of the bucket's clock. One of release 62376a93 refuses.
func (c *Client) ClockMemory(ctx context.Context) (m clock.Memory, _ error) {
	reply, err := call(ctx, c.router, clockService, clockMethod, nil)
	if err == nil {
		err = json.Unmarshal(reply, &m)
	}
	return m, err
}

// HandleClock makes a member's server answer Client.ClockMemory from its own clock.
func HandleClock(server *grpc.Server, own *clock.Clock) {
	handle(server, clockService, clockMethod, func(context.Context, []byte) ([]byte, error) { return json.Marshal(own.Memory()) })
}

// Records sends a request of package remotekv to the member in use, once.
func (c *Client) Records(ctx context.Context, request []byte) ([]byte, error) {
	c.silence.Asked(time.Now())
	reply, err := call(ctx, c.router, recordsService, recordsMethod, request)
	if err == nil {
		c.silence.Answered(time.Now())
	}
	return reply, err
}

// RecordsAside is Records for bulk. It goes to another member, if one is keeping up, and so stays out
// of the way of lookups. It is not broken off if that member stops, so the context needs a deadline.
func (c *Client) RecordsAside(ctx context.Context, request []byte) ([]byte, error) {
	return call(ctx, c.router.aside(), recordsService, recordsMethod, request)
}

// HandleRecords makes a member's server answer both with handler.
func HandleRecords(server *grpc.Server, handler Handler) {
	handle(server, recordsService, recordsMethod, handler)
}

type invoker interface {
	Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error
}

func call(ctx context.Context, via invoker, service, method string, request []byte) ([]byte, error) {
	var reply wrapperspb.BytesValue
	err := via.Invoke(ctx, "/"+service+"/"+method, wrapperspb.Bytes(request), &reply)
	return reply.Value, err
}

func handle(server *grpc.Server, service, method string, handler Handler) {
	serve := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var request wrapperspb.BytesValue
		if err := decode(&request); err != nil {
			return nil, err
		}
		reply, err := handler(ctx, request.Value)
		return wrapperspb.Bytes(reply), err
	}
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: service,
		Methods:     []grpc.MethodDesc{{MethodName: method, Handler: serve}},
	}, nil)
}

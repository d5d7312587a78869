package etcdclient

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// Catalog members answer two calls beside etcd's, on the same port. So
// a gateway can commit whenever it can look up a key, and needs no further address.
const (
	commitService  = "mayfly.v1.Log"
	commitMethod   = "Commit"
	witnessService = "mayfly.v1.Bucket"
	witnessMethod  = "Witness"
)

// Handler answers one of those calls.
type Handler func(ctx context.Context, request []byte) ([]byte, error)

// Commit sends a request to the commit log's part of the member in use. Like
// any write it is sent once, and is broken off if the member or the leader changes.
func (c *Client) Commit(ctx context.Context, request []byte) ([]byte, error) {
	return c.call(ctx, commitService, commitMethod, request)
}

// HandleCommits makes a member's server answer Client.Commit with handler.
func HandleCommits(server *grpc.Server, handler Handler) {
	handle(server, commitService, commitMethod, handler)
}

// Witness asks the catalog what it sees in its bucket. Package identity knows the question.
func (c *Client) Witness(ctx context.Context, request []byte) ([]byte, error) {
	return c.call(ctx, witnessService, witnessMethod, request)
}

// HandleWitness makes a member's server answer Client.Witness with handler.
func HandleWitness(server *grpc.Server, handler Handler) {
	handle(server, witnessService, witnessMethod, handler)
}

func (c *Client) call(ctx context.Context, service, method string, request []byte) ([]byte, error) {
	var reply wrapperspb.BytesValue
	err := c.router.Invoke(ctx, "/"+service+"/"+method, wrapperspb.Bytes(request), &reply)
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

package etcdclient

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// Catalog members answer one call beside etcd's, on the same port. So
// a gateway can commit whenever it can look up a key, and needs no further address.
const (
	commitService = "mayfly.v1.Log"
	commitMethod  = "Commit"
)

// Commit sends a request to the commit log's part of the member in use. Like
// any write it is sent once, and is broken off if the member or the leader changes.
func (c *Client) Commit(ctx context.Context, request []byte) ([]byte, error) {
	var reply wrapperspb.BytesValue
	err := c.router.Invoke(ctx, "/"+commitService+"/"+commitMethod, wrapperspb.Bytes(request), &reply)
	return reply.Value, err
}

// HandleCommits makes a member's server answer Client.Commit with handler.
func HandleCommits(server *grpc.Server, handler func(ctx context.Context, request []byte) ([]byte, error)) {
	serve := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var request wrapperspb.BytesValue
		if err := decode(&request); err != nil {
			return nil, err
		}
		reply, err := handler(ctx, request.Value)
		return wrapperspb.Bytes(reply), err
	}
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: commitService,
		Methods:     []grpc.MethodDesc{{MethodName: commitMethod, Handler: serve}},
	}, nil)
}

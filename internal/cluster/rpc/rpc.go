// Package rpc carries small typed calls between gateways, or between catalog members.
//
// A call is sent once, is served only if the caller knows the cluster secret,
// and fails within about two seconds if its connection dies silently. Requests
// and replies are plain Go structs, encoded as CBOR: unknown fields are
// ignored, so a field can be added during a rolling upgrade. A Transfer is
// a call whose answer is plain bytes.
package rpc

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/fxamacker/cbor/v2"
)

// PathPrefix starts the URL path of every call.
const PathPrefix = "/mayfly.peer.v1/"

const (
	tokenHeader = "Mayfly-Token"
	maxMessage  = 64 << 20
)

// ErrUnreachable wraps every failure other than the handler's own error. The
// handler may or may not have run.
var ErrUnreachable = errors.New("peer unreachable")

// RemoteError is the text of an error that a handler returned. An outcome
// that the caller must act on belongs in the reply instead.
type RemoteError string

func (e RemoteError) Error() string { return string(e) }

// Method names a call and fixes its types, for caller and handler alike:
//
//	const locate peer.Method[LocateRequest, LocateReply] = "Locate"
type Method[Request, Reply any] string

// Handle makes s answer the method with handler.
func (m Method[Request, Reply]) Handle(s *Server, handler func(context.Context, *Request) (*Reply, error)) {
	serve := func(ctx context.Context, request *connect.Request[Request]) (*connect.Response[Reply], error) {
		reply, err := handler(ctx, request.Msg)
		if err != nil {
			return nil, connect.NewError(connect.CodeAborted, err)
		}
		if reply == nil {
			reply = new(Reply)
		}
		return connect.NewResponse(reply), nil
	}
	path := PathPrefix + string(m)
	s.mux.Handle(path, connect.NewUnaryHandler(path, serve, s.options, connect.WithCompression("gzip", nil, nil)))
}

// Call invokes the method on the gateway whose peer address is given.
func (m Method[Request, Reply]) Call(ctx context.Context, c *Client, address string, request *Request) (*Reply, error) {
	url := c.scheme + address + PathPrefix + string(m)
	stub, found := c.stubs.Load(url)
	if !found {
		stub = connect.NewClient[Request, Reply](c.http, url, c.options, connect.WithAcceptCompression("gzip", nil, nil))
		c.stubs.Store(url, stub)
	}
	message := connect.NewRequest(request)
	message.Header().Set(tokenHeader, c.token)
	response, err := stub.(*connect.Client[Request, Reply]).CallUnary(ctx, message)
	if failure, ok := errors.AsType[*connect.Error](err); ok && failure.Code() == connect.CodeAborted {
		return nil, RemoteError(failure.Message())
	}
	if err != nil {
		return nil, fmt.Errorf("%s at %s: %w: %w", string(m), address, ErrUnreachable, err)
	}
	return response.Msg, nil
}

// token stands in for the secret on the wire, so that a plain link does not
// give away the key of the cluster's certificate authority.
func token(secret string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte("mayfly peer v1"))
	return hex.EncodeToString(mac.Sum(nil))
}

// http2Only is needed for its pings, and keeps to one connection per peer.
func http2Only() (*http.Protocols, *http.HTTP2Config) {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &protocols, &http.HTTP2Config{
		MaxConcurrentStreams: 4096,
		SendPingTimeout:      500 * time.Millisecond,
		PingTimeout:          1500 * time.Millisecond,
	}
}

type codec struct {
	encoder cbor.EncMode
	decoder cbor.DecMode
}

func (codec) Name() string                               { return "cbor" }
func (c codec) Marshal(message any) ([]byte, error)      { return c.encoder.Marshal(message) }
func (c codec) Unmarshal(data []byte, message any) error { return c.decoder.Unmarshal(data, message) }

func newCodec() codec {
	encoder, encoderErr := cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
	decoder, decoderErr := cbor.DecOptions{MaxArrayElements: 1 << 22, MaxMapPairs: 1 << 22, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
	if err := errors.Join(encoderErr, decoderErr); err != nil {
		panic(err) // the options are constants
	}
	return codec{encoder, decoder}
}

func messageOptions() connect.Option {
	return connect.WithOptions(connect.WithCodec(newCodec()), connect.WithReadMaxBytes(maxMessage))
}

package rpc

import (
	"context"
	"crypto/hmac"
	"log/slog"
	"net"
	"net/http"

	"connectrpc.com/connect"

	"mayfly/internal/cluster/network"
)

// Server answers the methods that are registered on it with Method.Handle.
type Server struct {
	mux     *http.ServeMux
	token   []byte
	options connect.Option
}

// NewServer returns a server for callers that know secret.
func NewServer(secret string) *Server {
	return &Server{mux: http.NewServeMux(), token: []byte(token(secret)), options: messageOptions()}
}

// Serve answers calls on listener until ctx ends, then closes it.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{Handler: s}
	server.Protocols, server.HTTP2 = http2Only()
	server.Protocols.SetHTTP1(true) // for transfers
	return network.ServeHTTP(ctx, listener, server, slog.Default())
}

// ServeHTTP answers one call. It is for a process that serves other things on the same
// port, which must pass on the paths under PathPrefix and accept HTTP/2.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !hmac.Equal([]byte(r.Header.Get(tokenHeader)), s.token) {
		http.Error(w, "wrong cluster secret", http.StatusUnauthorized)
		return
	}
	s.mux.ServeHTTP(w, r)
}

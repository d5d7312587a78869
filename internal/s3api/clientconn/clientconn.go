// Package clientconn is a gateway's end of its S3 clients' connections, below net/http.
//
// It drops a client that stops reading (conn.go) or sending (body.go), but not one that is merely slow. It also gives
// a handler what it needs to tell whether its client still waits: the socket, and an agent's replies.
package clientconn

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"mayfly/internal/cluster/network"
)

// Config says how to treat connections.
type Config struct {
	// StallLimit is how long a sender may make no progress. A reader may take ten times as long.
	StallLimit time.Duration
	// Downloads counts the GETs under way on all connections. The caller keeps it up to date.
	Downloads *atomic.Int64
	TLS       *tls.Config // nil for plain HTTP
	Logger    *slog.Logger
}

// Listen returns a listener whose connections implement Conn. Its server must have WithConn as its ConnContext.
func Listen(l net.Listener, cfg Config) net.Listener {
	l = watchedListener{Listener: l, stall: readerStalls * cfg.StallLimit, downloads: cfg.Downloads}
	if cfg.TLS != nil {
		l = newSecureListener(l, cfg.TLS, cfg.Logger)
	}
	return l
}

// Conn is a client's connection, with or without TLS.
type Conn interface {
	io.Writer
	io.ReaderFrom
	// ExpectReply returns a channel that is closed when the agent's reply arrives.
	ExpectReply() <-chan struct{}
	// Socket returns the TCP connection underneath.
	Socket() net.Conn
	// SendAhead sends the next bytes of an answer whose status is not known yet.
	SendAhead(*http.Request) error

	senderProgress() *progress
}

type connKey struct{}

// WithConn adds a connection to a context, where Of finds it. It is for http.Server.ConnContext.
func WithConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// Of returns the connection on which a request came.
func Of(r *http.Request) Conn { return r.Context().Value(connKey{}).(Conn) }

// clientState is what a connection of either kind keeps about its client.
type clientState struct {
	replyCatcher
	headStart network.HeadStart
}

package fakes3

import (
	"context"
	"net"
	"net/http"
	"time"
)

// Users report that S3 ends a connection at these limits.
const (
	requestsPerConnection = 100
	shortIdleTime         = 5 * time.Second
)

type requestsServed struct{}

// shortenConnections has a server keep to those limits.
func shortenConnections(front *http.Server) {
	handler := front.Handler
	front.IdleTimeout = shortIdleTime
	front.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, requestsServed{}, new(int))
	}
	front.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		served := r.Context().Value(requestsServed{}).(*int)
		if *served++; *served == requestsPerConnection {
			w.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(w, r)
	})
}

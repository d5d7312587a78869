package main

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/connlimit"
	"mayfly/internal/metadata/member"
)

const (
	healthConnections = 64
	healthTimeout     = 5 * time.Second
)

// serveMemberHealth answers a scheduler's probes, which cannot show the certificate that the peer port asks for.
// Anybody may ask, so the answers say nothing of the store.
func serveMemberHealth(ctx context.Context, listener net.Listener, status func() member.Status, logger *slog.Logger) error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "alive\n") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !status().Led {
			http.Error(w, "this member does not vote yet, or has no leader", http.StatusServiceUnavailable)
			return
		}
		io.WriteString(w, "ready\n")
	})
	server := &http.Server{Handler: mux, ReadTimeout: healthTimeout, WriteTimeout: healthTimeout}
	return network.ServeWith(ctx, server, logger, func() error { return connlimit.Serve(server, listener, healthConnections) })
}

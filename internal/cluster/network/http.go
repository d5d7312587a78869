package network

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"
)

// ServeHTTP runs a server for small control requests until ctx ends, with
// limits on what a stranger can make it hold.
func ServeHTTP(ctx context.Context, listener net.Listener, server *http.Server, logger *slog.Logger) error {
	return ServeWith(ctx, server, logger, func() error { return server.Serve(listener) })
}

// ServeWith is ServeHTTP for a caller that has its own way to run the server.
func ServeWith(ctx context.Context, server *http.Server, logger *slog.Logger, serve func() error) error {
	server.ReadHeaderTimeout = 5 * time.Second
	server.MaxHeaderBytes = 16 << 10
	server.ErrorLog = slog.NewLogLogger(logger.Handler(), slog.LevelDebug)
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := serve(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

package admin_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mayfly/internal/admin"
	"mayfly/internal/admin/status"
)

func sendOnly(t *testing.T, address, request string) net.Conn {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_, _ = io.WriteString(conn, request)
	return conn
}

func TestStrangersHoldFewConnections(t *testing.T) {
	const unfinished = "GET /healthz HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\n"
	address := strings.TrimPrefix(serve(t, "sesame", status.Cluster{}), "http://")
	first := sendOnly(t, address, unfinished)
	for range 1400 {
		sendOnly(t, address, unfinished)
	}
	_ = first.SetDeadline(time.Now().Add(30 * time.Second))
	if _, err := io.ReadAll(first); os.IsTimeout(err) {
		t.Error("the oldest is still open")
	}
}

func TestCallersThatDoNotReadCannotBlindTheMetrics(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewGauge(prometheus.GaugeOpts{Name: "more_than_a_socket_takes", Help: strings.Repeat("x", 8<<20)}))
	go admin.Serve(t.Context(), listener, admin.Config{Metrics: registry, Logger: slog.New(slog.DiscardHandler)})
	for i := range 10 {
		conn := sendOnly(t, listener.Addr().String(), "GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n")
		line := make([]byte, len("HTTP/1.1 200"))
		if _, err := io.ReadFull(conn, line); err != nil || !strings.HasSuffix(string(line), "200") {
			t.Fatalf("caller %d got %q: %v", i, line, err)
		}
	}
}

func TestLongCommandsLeaveRoomForProbes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	begun := make(chan struct{})
	go admin.Serve(t.Context(), listener, admin.Config{Logger: slog.New(slog.DiscardHandler), Status: func(ctx context.Context) status.Cluster {
		begun <- struct{}{}
		<-ctx.Done()
		return status.Cluster{}
	}})
	send := func(path string) net.Conn {
		return sendOnly(t, listener.Addr().String(), "GET "+path+" HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
	}
	for i := range 1024 {
		send("/api/v1/status")
		select {
		case <-begun:
		case <-time.After(20 * time.Second):
			t.Fatalf("command %d was not served", i)
		}
	}
	for path, want := range map[string]string{"/api/v1/status": "HTTP/1.1 503", "/healthz": "HTTP/1.1 200"} {
		if got, err := io.ReadAll(send(path)); !strings.HasPrefix(string(got), want) {
			t.Errorf("%s got %.12q: %v", path, got, err)
		}
	}
}

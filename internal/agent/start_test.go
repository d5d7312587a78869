package agent

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"mayfly/internal/agent/route"
	"mayfly/internal/protocol"
)

// The search for a gateway has used up the read's time, and the search for its first block would take as long again.
func TestAReadWhoseTimeIsUpIsRefusedThoughItsBodyHasBeenDeferred(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	var log strings.Builder
	config := Config{AccessKey: "ada", SecretKey: "secret", Region: "us-east-1", Listen: "127.0.0.1:0", MemoryLimit: 256e6, BlockMemory: 64 << 20}
	config.Gateway = []*url.URL{{Scheme: "http", Host: silent.Addr().String()}}
	a, err := New(config, slog.New(slog.NewTextHandler(&log, nil)))
	if err != nil {
		t.Fatal(err)
	}
	found := &answer{Response: &http.Response{Header: http.Header{protocol.TicketHeader: {"ticket"}, protocol.DeferredHeader: {"300000"}}}}
	inTime, end := context.WithCancel(t.Context())
	end()
	reply := httptest.NewRecorder()
	err = a.download(reply, httptest.NewRequest(http.MethodGet, "/bkt/k", nil), found, route.AnyKey(), inTime)
	if err != nil || reply.Code != http.StatusServiceUnavailable || !strings.Contains(log.String(), errNoStart.Error()) {
		t.Errorf("got %v, and the client got %d, with the log %q", err, reply.Code, log.String())
	}
}

package admin

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"mayfly/internal/admin/residency"
)

func TestAnOperatorsCommandGivesUpOnAPausedGateway(t *testing.T) {
	t.Parallel()
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*statusTimeout)
	defer cancel()
	_, err = Client{AdminURL: "http://" + paused.Addr().String()}.Residency(ctx, residency.Request{Action: residency.Stat}, func(int64) {})
	if err == nil || ctx.Err() != nil {
		t.Errorf("it did not give up by itself: %v", err)
	}
}

func TestNoErrorShowsThePasswordOfAnAdminURL(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	for _, start := range []string{"http://admin:SECRET@", "https://admin:SECRET@", "admin:SECRET@", "http://admin:SECRET%@"} {
		_, err := Client{AdminURL: start + server.Listener.Addr().String()}.Status(t.Context())
		if err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAnS3EndpointIsToldFromAnAdminPort(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("x-amz-request-id", "HFXJW6VGX57QWDEY")
		http.Error(w, "<Error><Code>InvalidArgument</Code></Error>", http.StatusBadRequest)
	}))
	defer server.Close()
	_, err := Client{AdminURL: server.URL}.Status(t.Context())
	if err == nil || !strings.Contains(err.Error(), "--admin-url "+server.URL+" is an S3 endpoint") {
		t.Errorf("got %v", err)
	}
}

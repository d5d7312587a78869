package admin_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"mayfly/internal/admin"
	"mayfly/internal/admin/status"
)

func serve(t *testing.T, password string, cluster status.Cluster) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go admin.Serve(t.Context(), listener, admin.Config{
		Password: password, Metrics: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
		Ready:  func() error { return errors.New("draining") },
		Status: func(context.Context) status.Cluster { return cluster },
	})
	return "http://" + listener.Addr().String()
}

func TestWhoMaySeeWhat(t *testing.T) {
	open, locked := serve(t, "", status.Cluster{}), serve(t, "sesame", status.Cluster{})
	anyone := func(*http.Request) {}
	login := func(password string) func(*http.Request) {
		return func(r *http.Request) { r.SetBasicAuth("admin", password) }
	}
	with := func(name, value string) func(*http.Request) {
		return func(r *http.Request) { r.Header.Set(name, value) }
	}
	for name, c := range map[string]struct {
		method, url string
		prepare     func(*http.Request)
		want        int
	}{
		"health is open":          {"GET", locked + "/healthz", anyone, 200},
		"readiness is open":       {"GET", locked + "/readyz", anyone, 503},
		"metrics are open":        {"GET", locked + "/metrics", anyone, 200},
		"dashboard needs a login": {"GET", locked + "/", anyone, 401},
		"profiles need a login":   {"GET", locked + "/debug/pprof/heap", anyone, 401},
		"evict needs a login":     {"POST", locked + "/api/v1/residency", anyone, 401},
		"wrong password":          {"GET", locked + "/api/v1/status", login("sesamE"), 401},
		"right password":          {"GET", locked + "/api/v1/status", login("sesame"), 200},
		"loopback needs none":     {"GET", open + "/", anyone, 200},
		"no lab, no faults":       {"POST", open + "/lab/faults", anyone, 404},
		"no command line":         {"GET", open + "/debug/pprof/cmdline", anyone, 404},
		"empty request":           {"POST", open + "/api/v1/residency", anyone, 400},
		"rebound DNS name":        {"GET", open + "/api/v1/status", func(r *http.Request) { r.Host = "evil.example" }, 403},
		"another site's page":     {"POST", open + "/api/v1/residency", func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "cross-site") }, 403},
		"its profile":             {"GET", open + "/debug/pprof/profile?seconds=1", with("Sec-Fetch-Site", "cross-site"), 403},
		"another port's trace":    {"GET", open + "/debug/pprof/trace", with("Sec-Fetch-Site", "same-site"), 403},
		"an old browser's":        {"GET", open + "/debug/pprof/heap", with("Referer", "http://evil.example/"), 403},
		"a sandboxed page's":      {"POST", open + "/api/v1/residency", with("Origin", "null"), 403},
		"a link to the dashboard": {"GET", open + "/", with("Sec-Fetch-Site", "cross-site"), 200},
		"the dashboard's own":     {"GET", open + "/api/v1/status", with("Sec-Fetch-Site", "same-origin"), 200},
	} {
		request, _ := http.NewRequestWithContext(t.Context(), c.method, c.url, nil)
		c.prepare(request)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != c.want {
			t.Errorf("%s: %s; want %d", name, response.Status, c.want)
		}
	}
}

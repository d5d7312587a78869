// Package admin is a gateway's port for operators, and the client for it.
//
// Health, readiness and metrics are open: they name no bucket, key or user.
// Everything else needs the password, or, when there is none, a port that is on
// loopback. A web page from elsewhere cannot use a browser to reach any of it.
package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"embed"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/http/pprof"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"mayfly/internal/admin/health"
	"mayfly/internal/admin/residency"
	"mayfly/internal/admin/status"
	"mayfly/internal/admin/worth"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/connlimit"
)

const (
	user             = "admin"
	maxRequest       = 16 << 10
	progressInterval = 250 * time.Millisecond
)

//go:embed dashboard
var embedded embed.FS

// Config is what the port serves.
type Config struct {
	Password string      // needed off loopback
	TLS      *tls.Config // nil serves plain HTTP
	Lab      *url.URL    // if set, the dashboard has buttons for the lab's faults

	Ready   func() error
	Metrics prometheus.Gatherer
	// UserMetrics name users, and so need the password.
	UserMetrics prometheus.Gatherer
	Status      func(context.Context) status.Cluster
	Past        func(context.Context) []status.Point
	Report      func(context.Context, worth.Question) (worth.Report, error)
	Examine     func(ctx context.Context, bucket, key string) (health.Platform, error)
	Residency   residency.Service
	Quotas      Quotas
	Lifecycle   Lifecycle
	HasUser     func(name string) bool
	Logger      *slog.Logger
}

// CheckExposure fails if address would offer the port to a network without a login.
func CheckExposure(address, password string) error {
	if password == "" && !network.IsLoopback(address) {
		return fmt.Errorf("--admin-listen %s is not loopback, so it needs a login: set MAYFLY_ADMIN_PASSWORD", address)
	}
	return nil
}

// Serve answers on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, c Config) error {
	address := listener.Addr().String()
	if err := CheckExposure(address, c.Password); err != nil {
		return err
	}
	if c.TLS != nil {
		listener = secureListener{listener, c.TLS}
	}
	open := http.NewServeMux()
	open.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "alive\n") })
	open.HandleFunc("GET /readyz", c.readiness)
	open.Handle("GET /metrics", inTurns(promhttp.HandlerFor(c.Metrics, promhttp.HandlerOpts{})))
	open.Handle("/", c.guard(limitLoggedIn(c.guarded(network.IsLoopback(address)))))
	server := &http.Server{Handler: asStranger(open), IdleTimeout: time.Minute}
	return network.ServeWith(ctx, server, c.Logger, func() error { return connlimit.Serve(server, listener, maxConnections) })
}

func (c Config) guarded(onLoopback bool) http.Handler {
	mux := http.NewServeMux()
	pages, _ := fs.Sub(embedded, "dashboard") // fails only on a malformed name
	mux.Handle("/", http.FileServerFS(pages))
	mux.HandleFunc("GET /api/v1/status", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(Status{c.Status(r.Context()), c.Lab != nil})
	})
	mux.Handle("GET /metrics/users", inTurns(promhttp.HandlerFor(c.UserMetrics, promhttp.HandlerOpts{})))
	mux.HandleFunc("GET /api/v1/past", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(c.Past(r.Context()))
	})
	mux.HandleFunc("GET "+reportPath, c.report)
	mux.HandleFunc("POST /api/v1/residency", c.residency)
	mux.HandleFunc("POST /api/v1/examine", c.examine)
	mux.HandleFunc("GET "+quotasPath, c.listQuotas)
	mux.HandleFunc("POST "+quotasPath, c.setQuota)
	mux.HandleFunc("GET "+lifecyclePath, c.showLifecycle)
	mux.HandleFunc("POST "+resumePath, c.resumeLifecycle)
	if c.Lab != nil {
		mux.Handle("/lab/", http.StripPrefix("/lab", &httputil.ReverseProxy{Rewrite: c.toLab}))
	}
	if onLoopback {
		// Not pprof.Cmdline: a secret may have been given as a flag.
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return mux
}

// toLab passes on a request that guard has admitted. The lab itself answers no browser.
func (c Config) toLab(r *httputil.ProxyRequest) {
	r.SetURL(c.Lab)
	r.Out.Header.Del("Origin")
	r.Out.Header.Del("Sec-Fetch-Site")
}

// fromAnotherSite reports whether a browser sent the request for a page that is not ours.
// The method does not matter, since a GET can start a profile.
func fromAnotherSite(r *http.Request) bool {
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" {
		return site != "same-origin" && site != "none" // the latter is an address that the user typed
	}
	// Old browsers, and all over plain HTTP off loopback, say only this.
	page := cmp.Or(r.Header.Get("Origin"), r.Referer())
	from, err := url.Parse(page)
	return page != "" && (err != nil || from.Host != r.Host)
}

// opensDashboard lets a link on another page lead here.
func opensDashboard(r *http.Request) bool { return r.Method == http.MethodGet && r.URL.Path == "/" }

func (c Config) guard(next http.Handler) http.Handler {
	want := sha256.Sum256([]byte(user + ":" + c.Password))
	logins := newLogins()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, password, isLogin := r.BasicAuth()
		got := sha256.Sum256([]byte(name + ":" + password))
		isRight := subtle.ConstantTimeCompare(got[:], want[:]) == 1
		switch {
		case fromAnotherSite(r) && !opensDashboard(r):
			http.Error(w, "this port does not answer other sites' pages", http.StatusForbidden)
		case c.Password != "" && isLogin && !logins.mayJudge(r.RemoteAddr, isRight):
			http.Error(w, "too many wrong passwords have come from your address: wait a few seconds", http.StatusTooManyRequests)
		case c.Password != "" && !isRight:
			w.Header().Set("WWW-Authenticate", `Basic realm="Mayfly"`)
			http.Error(w, "log in as admin, with the password in MAYFLY_ADMIN_PASSWORD", http.StatusUnauthorized)
		case c.Password == "" && !network.IsLoopback(r.Host):
			// Someone else's DNS name, pointed at 127.0.0.1.
			http.Error(w, "without a password this port answers only to a loopback address", http.StatusForbidden)
		default:
			w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'")
			next.ServeHTTP(w, r)
		}
	})
}

func (c Config) readiness(w http.ResponseWriter, _ *http.Request) {
	if err := c.Ready(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	io.WriteString(w, "ready\n")
}

// Status is the answer to GET /api/v1/status.
type Status struct {
	status.Cluster
	Lab bool `json:"lab"`
}

// examine measures the platform on the instances that hold one object.
func (c Config) examine(w http.ResponseWriter, r *http.Request) {
	bucket := r.URL.Query().Get("bucket")
	key := r.URL.Query().Get("key")
	c.Logger.Info("operator request", "action", "examine", "bucket", bucket, "key", key, "from", r.RemoteAddr)
	platform, err := c.Examine(r.Context(), bucket, key)
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(platform)
}

// update is one line of the answer to POST /api/v1/residency. The last has
// Result or Error.
type update struct {
	Bytes  int64             `json:"bytes_done,omitempty"`
	Result *residency.Result `json:"result,omitempty"`
	Error  string            `json:"error,omitempty"`
}

func (c Config) residency(w http.ResponseWriter, r *http.Request) {
	var request residency.Request
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequest)).Decode(&request); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	c.Logger.Info("operator request", "action", request.Action, "bucket", request.Bucket, "prefix", request.Prefix, "pin", request.Pin, "from", r.RemoteAddr)
	w.Header().Set("Content-Type", "application/x-ndjson")
	lines := json.NewEncoder(w)
	var done atomic.Int64
	working, finish := context.WithCancel(r.Context())
	var reporting sync.WaitGroup
	reporting.Go(func() { // also without progress, since the client takes silence for a failure
		for sleep.For(working, progressInterval) {
			lines.Encode(update{Bytes: done.Load()})
			http.NewResponseController(w).Flush()
		}
	})
	result, err := c.Residency.Do(r.Context(), request, done.Store)
	finish()
	reporting.Wait()
	if err != nil {
		lines.Encode(update{Error: err.Error()})
	} else {
		lines.Encode(update{Result: &result})
	}
}

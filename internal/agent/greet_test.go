package agent_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"mayfly/internal/protocol"
)

// The stranger takes the address at once, so the agent still believes that a ready gateway is there.
func TestAStrangerAtAGatewaysAddressGetsNoRequest(t *testing.T) {
	for name, greeter := range map[string]func(dead, live *gateway) http.Handler{
		"that knows nothing": func(_, _ *gateway) http.Handler { return http.NotFoundHandler() },
		"that imitates the status": func(dead, _ *gateway) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				fmt.Fprintf(w, `{"cluster": "ours", "address": %q, "in_touch": true}`, dead.address)
			})
		},
		"that lets a live gateway answer the greeting": func(_, live *gateway) http.Handler {
			return httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: live.address})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, options{gateways: 2})
			dead, live := s.gateways[0], s.gateways[1]
			if s.homeOf("/bkt/k") == live {
				dead, live = live, dead
			}
			var received atomic.Int64
			stranger := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == protocol.StatusPath {
					greeter(dead, live).ServeHTTP(w, r)
				} else {
					received.Add(1)
				}
			})}
			dead.kill()
			l, err := net.Listen("tcp", dead.address)
			must(t, err)
			go stranger.Serve(l)
			defer stranger.Close()

			s.do("PUT /bkt/k", []byte("genome")).is(200)
			s.do("GET /bkt/k", nil).is(200).holds([]byte("genome"))
			live.kill() // the stranger's address is now as good as any that the agent has
			s.do("PUT /bkt/k", []byte("genome")).is(503)
			if n := received.Load(); n > 0 {
				t.Errorf("the stranger was sent %d requests", n)
			}
		})
	}
}

// The other store has the same users, and its gateway is at the address that the operator gave.
func TestAnAgentNeverMovesToAnotherStore(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	s.gateways[0].cluster.Store("another")
	s.eventually("the agent has asked the operator's address again", func() bool {
		return strings.Contains(string(s.do("GET /_mayfly/ready", nil).body), "another store")
	})
	s.do("PUT /bkt/k", []byte("genome")).is(503)
}

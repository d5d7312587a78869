package test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"

	"mayfly/internal/stripe"
	"mayfly/lab/cluster/labtest"
)

// A proxy sends some of a gateway's requests to another server. Its proofs still pass, so only the
// confirmation of each write can notice. The tests in internal/metadata/identity cannot see that a gateway uses it.
func TestAGatewayThatIsLedAstrayAcknowledgesNoWrite(t *testing.T) {
	t.Parallel()
	for name, astray := range map[string]func(key string) bool{
		"its segments": func(key string) bool {
			_, isSegment := stripe.ParseSegmentKey(key)
			return isSegment
		},
		"its log": func(key string) bool { return strings.HasPrefix(key, "log") || strings.HasPrefix(key, "checkpoint") },
	} {
		t.Run(name, func(t *testing.T) {
			s, other := newSite(t), newSite(t)
			s.startBucket("mayfly")
			other.startBucket("mayfly")
			var switched atomic.Bool
			proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
				target := s
				if switched.Load() && astray(strings.TrimPrefix(r.In.URL.Path, "/mayfly/")) {
					target = other
				}
				r.Out.URL.Scheme = "http"
				r.Out.URL.Host = target.ip + ":9200"
			}})
			t.Cleanup(proxy.Close)

			s.startScheduler("")
			for i := range 3 {
				s.start(2380+i, "mayfly", memberArguments(i))
			}
			s.start(9090, "mayfly", strings.Replace(s.gatewayArguments(0), "http://IP:9200", proxy.URL, 1))
			s.awaitGateway(0)
			client := s.client(9000)
			client.makeBucket(t)
			put := func() error { return client.put(t.Context(), "key", randomBytes(mb)) }
			labtest.Eventually(t, patience, put)

			switched.Store(true)
			if err := put(); httpStatus(err) != http.StatusServiceUnavailable {
				t.Errorf("a write gives %v", err)
			}
		})
	}
}

package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"mayfly/internal/stripe"
	"mayfly/lab/cluster/labtest"
)

// detours picks the requests of each of a write's two looks.
func detours() map[string]func(key string) bool {
	return map[string]func(key string) bool{
		"its segments": func(key string) bool {
			_, isSegment := stripe.ParseSegmentKey(key)
			return isSegment
		},
		"its log": func(key string) bool { return strings.HasPrefix(key, "log") || strings.HasPrefix(key, "checkpoint") },
	}
}

// proxiedStore is three members and a gateway on versitygw, behind a proxy that knows them by their addresses.
type proxiedStore struct {
	astray [4]atomic.Bool // of the members, and then the gateway
	leader atomic.Int64   // the member that has last stored an entry
	client endpoint
}

const proxiedGateway = 3

// startProxiedStore has the proxy send an astray node's requests for some keys to another server.
func startProxiedStore(t *testing.T, detoured func(key string) bool) *proxiedStore {
	s, other := newSite(t), newSite(t)
	s.startBucket("mayfly")
	other.startBucket("mayfly")
	p := &proxiedStore{}
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		node := netip.MustParseAddrPort(r.In.RemoteAddr).Addr().As4()[3] - 1
		key, target := strings.TrimPrefix(r.In.URL.Path, "/mayfly/"), s
		if p.astray[node].Load() && detoured(key) {
			target = other
		}
		if r.In.Method == http.MethodPut && strings.HasPrefix(key, "log/0") {
			p.leader.Store(int64(node))
		}
		r.Out.URL.Scheme = "http"
		r.Out.URL.Host = target.ip + ":9200"
	}})
	t.Cleanup(proxy.Close)
	throughProxy := func(node int, arguments string) string {
		return strings.Replace(arguments, "http://IP:9200", proxy.URL, 1) + fmt.Sprint(" --source-address 127.0.0.", node+1)
	}
	s.startScheduler("")
	for i := range 3 {
		s.start(2380+i, "mayfly", throughProxy(i, memberArguments(i)))
	}
	s.start(9090, "mayfly", throughProxy(proxiedGateway, s.gatewayArguments(0)))
	s.awaitGateway(0)
	p.client = s.client(9000)
	p.client.makeBucket(t)
	labtest.Eventually(t, patience, func() error { return p.put(t) })
	return p
}

func (p *proxiedStore) put(t *testing.T) error {
	return p.client.put(t.Context(), "key", randomBytes(mb))
}

// A proxy sends some of a gateway's requests to another server. Its proofs still pass, so only the
// confirmation of each write can notice. The tests in internal/metadata/identity cannot see that a gateway uses it.
func TestAGatewayThatIsLedAstrayAcknowledgesNoWrite(t *testing.T) {
	t.Parallel()
	for name, detoured := range detours() {
		t.Run(name, func(t *testing.T) {
			p := startProxiedStore(t, detoured)
			p.astray[proxiedGateway].Store(true)
			if err := p.put(t); httpStatus(err) != http.StatusServiceUnavailable {
				t.Errorf("a write gives %v", err)
			}
		})
	}
}

// Once both followers see another server, it is the gateway and the leader who are astray.
func TestAWriteIsAcknowledgedOnlyInTheBucketThatAMajorityOfMembersSees(t *testing.T) {
	t.Parallel()
	for name, detoured := range detours() {
		t.Run(name, func(t *testing.T) {
			p := startProxiedStore(t, detoured)
			first, second := &p.astray[(p.leader.Load()+1)%3], &p.astray[(p.leader.Load()+2)%3]
			for _, follower := range []*atomic.Bool{first, second} {
				follower.Store(true)
				must(t, p.put(t))
				follower.Store(false)
			}
			first.Store(true)
			second.Store(true)
			if err := p.put(t); httpStatus(err) != http.StatusServiceUnavailable {
				t.Errorf("a write that only the leader sees gives %v", err)
			}
		})
	}
}

func TestNoUsersSettingTurnsTheWitnessesOff(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.startBucket("mayfly")
	const flag, refusal = " --backing-is-s3", "only for the object server of mayfly-lab"
	s.expectExit(memberArguments(0)+" --dir "+t.TempDir()+flag, refusal)
	s.startCluster()
	s.expectExit(s.gatewayArguments(1)+flag, refusal)
}

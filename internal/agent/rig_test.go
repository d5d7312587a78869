package agent_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"golang.org/x/sys/unix"

	"mayfly/internal/agent"
	"mayfly/internal/agent/diskcache"
	"mayfly/internal/base/bytesize"
	"mayfly/internal/cluster/network"
	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
	"mayfly/internal/s3api/kms"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/s3api/users"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
)

// site is one store in memory, real S3 servers on it, and an agent in front of them.
type site struct {
	t        *testing.T
	gateways []*gateway
	listed   atomic.Int64 // how many of them the gateways know of
	url      string       // of the agent
	config   agent.Config
	log      lockedBuffer
	tier     repeatingTier
	segments *segmentServer
	http     *http.Client
}

// gateway is an S3 server behind a relay, through which it can be killed or paused.
type gateway struct {
	address    string
	store      *store.Store
	users      *users.File
	outOfTouch atomic.Bool
	draining   atomic.Bool
	slow       atomic.Bool
	lostBucket atomic.Bool
	cluster    atomic.Value

	hidesHangUps atomic.Bool  // the relay keeps one end open when the other closes
	sentRest     atomic.Bool  // it has resumed a read, and sent several blocks in one answer
	relayed      atomic.Value // a func([]byte), which sees what the relay is about to pass on
	answersWrite atomic.Value // the same, but only for the answers to writes

	mu       sync.Mutex
	served   map[string]int // by operation and status
	spilled  int64          // bytes
	listener net.Listener
	conns    []net.Conn
	running  chan struct{} // closed unless it is paused
}

type options struct {
	underKMS   bool
	kms        func(gateway int) kms.Bucket // takes the place of underKMS
	gateways   int
	tls, trust bool
	stallLimit time.Duration // of the gateways
	memory     bytesize.Size // of the agent
	// atOnce has the gateways take all reads for a crowd, however slowly this machine sends them.
	atOnce bool
	// mayKeep lets the agent keep blocks after their last reader, as gateways with a cache do.
	mayKeep    bool
	earlyParts bool
	cache      bool // gives the agents one folder on disk
	cacheSize  bytesize.Size
	linked     bool   // see linkedKey
	spills     bool   // see segmentServer
	user       string // for whom the agent acts, if not ada
}

func newSite(t *testing.T, o options) *site {
	t.Parallel()
	return startSite(t, o)
}

func startSite(t *testing.T, o options) *site {
	s := startEmptySite(t, o)
	s.do("PUT /bkt", nil).is(200)
	return s
}

// startFrozenSite is for a synctest bubble, whose clock does not move while anything in it waits on a socket.
// So no timer fires, however slow the machine. A write through the agent would wait for one, so data is put
// into /bkt/k from inside.
func startFrozenSite(t *testing.T, o options, data *pattern) *site {
	s := startEmptySite(t, o)
	t.Cleanup(func() { // a server that stops needs the clock again
		s.http.CloseIdleConnections()
		for _, g := range s.gateways {
			g.kill()
		}
	})
	inside := storetest.GatewayOf(s.gateways[0].store)
	must(t, inside.CreateBucket(t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: "bkt"}, Owner: "ada"}))
	bucket, err := inside.Bucket(t.Context(), "bkt")
	must(t, err)
	body := storetest.Body(nil)
	body.Reader = data.cut(data.from, data.to)
	body.Size = data.to - data.from
	_, err = inside.Put(t.Context(), bucket.BucketRef, "k", object.Attributes{}, object.Condition{}, body)
	must(t, err)
	return s
}

func startEmptySite(t *testing.T, o options) *site {
	s := &site{t: t, http: &http.Client{Transport: &http.Transport{DisableCompression: true, ExpectContinueTimeout: time.Minute}}}
	config := agent.Config{AccessKey: "ada", SecretKey: "ada-secret", Region: "us-east-1", Listen: "127.0.0.1:0", MemoryLimit: cmp.Or(o.memory, 256e6), BlockMemory: cmp.Or(o.memory/3, 512<<20), TrustLocal: o.trust, EarlyParts: o.earlyParts}
	if o.cache {
		config.Cache = diskcache.Flags{CacheDir: cacheDir(t), CacheSize: cmp.Or(o.cacheSize, 1<<30)}
	}
	seed := &url.URL{Scheme: "http"}
	var serverTLS *tls.Config
	if o.tls {
		identity, err := network.New(network.Config{InternalTLS: true, ClusterSecret: strings.Repeat("s", 32)}, "127.0.0.1")
		must(t, err)
		files, err := identity.WriteFiles(t.TempDir())
		must(t, err)
		seed.Scheme, config.CA, serverTLS = "https", files.CA, &tls.Config{Certificates: identity.ClientTLS().Certificates}
	}
	rig := storetest.New(t)
	s.tier.Bucket = rig.Backing
	for range o.gateways {
		s.gateways = append(s.gateways, s.startGateway(rig, serverTLS, o))
	}
	s.listed.Store(int64(o.gateways))
	seed.Host = s.gateways[0].address
	config.Gateway = []*url.URL{seed}
	s.config = config
	s.url = s.startAgent(cmp.Or(o.user, "ada"))
	t.Cleanup(s.http.CloseIdleConnections)
	s.awaitReady(o.gateways)
	return s
}

// startAgent returns the URL of a further agent, which acts for a user.
func (s *site) startAgent(user string) string {
	config := s.config
	config.AccessKey, config.SecretKey = user, user+"-secret"
	a, err := agent.New(config, slog.New(slog.NewTextHandler(&s.log, nil)))
	must(s.t, err)
	return "http://" + s.serve(a.Serve)
}

func (s *site) serve(serve func(context.Context, net.Listener) error) (address string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(s.t, err)
	context.AfterFunc(s.t.Context(), func() { l.Close() }) // a stopping agent keeps it open, which keeps a frozen clock still
	var running sync.WaitGroup
	running.Go(func() { _ = serve(s.t.Context(), l) })
	s.t.Cleanup(running.Wait)
	return l.Addr().String()
}

func (s *site) startGateway(rig *storetest.Rig, secure *tls.Config, o options) *gateway {
	g := &gateway{served: map[string]int{}, running: make(chan struct{})}
	g.store = store.New(store.Config{Catalog: rig.Catalog, CommitLog: rig.CommitLog, Tier: &s.tier})
	g.cluster.Store("ours")
	close(g.running)
	agents := s3api.AgentConfig{Tickets: ticket.Sealer{Secret: "secret"}, Status: func() protocol.Status { return s.status(g) }, MayKeep: o.mayKeep}
	agents.ReachesBucket = func() bool { return !g.lostBucket.Load() }
	agents.Evictions = func(int64) protocol.Evictions { return protocol.Evictions{} }
	if o.spills {
		agents.Spiller = s.spillBucket()
	}
	if o.atOnce {
		agents.DemandClock = sync.OnceValue(time.Now)
	}
	var links *linked.Set
	if o.linked {
		links = s.link(g.store)
	}
	var keys kms.Bucket = defaultKey{inUse: o.underKMS}
	if o.kms != nil {
		keys = o.kms(len(s.gateways))
	}
	server, err := s3api.New(s3api.Config{
		Store: g.store, Logger: slog.New(slog.DiscardHandler), TLS: secure, Observe: g.observe, StallLimit: o.stallLimit,
		Users:  []users.User{{Name: "ada", AccessKey: "ada", SecretKey: "ada-secret"}, {Name: "bob", AccessKey: "bob", SecretKey: "bob-secret"}},
		Agents: agents, Linked: links, KMS: keys, AllowWrite: func() error { return nil },
		DefaultEncryption: func(context.Context) (object.Encryption, error) { return object.Encryption{Algorithm: "aws:kms"}, nil },
	})
	must(s.t, err)
	g.users = server.Users()
	inner := s.serve(server.Serve)
	g.listener, err = net.Listen("tcp", "127.0.0.1:0")
	must(s.t, err)
	g.address = g.listener.Addr().String()
	go g.relay(inner)
	s.t.Cleanup(g.kill)
	return g
}

func (s *site) status(g *gateway) protocol.Status {
	status := protocol.Status{Cluster: g.cluster.Load().(string), Address: g.address, InTouch: !g.outOfTouch.Load(), Draining: g.draining.Load(), Slow: g.slow.Load()}
	for i := range s.listed.Load() {
		status.Gateways = append(status.Gateways, s.gateways[i].address)
	}
	return status
}

func (g *gateway) observe(served s3api.Served) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.served[served.Operation+" "+http.StatusText(served.Status)]++
	if served.AnsweredAs != "" {
		g.served[served.AnsweredAs+" "+http.StatusText(served.Status)]++
	}
	g.spilled += served.BytesSpilled
	if served.Operation == "ResumeRead" && served.BytesOut > long/4 {
		g.sentRest.Store(true)
	}
}

func (g *gateway) count(what string) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.served[what]
}

func (g *gateway) connections() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.conns) / 2
}

func (g *gateway) relay(inner string) {
	for {
		outer, err := g.listener.Accept()
		if err != nil {
			return
		}
		server, err := net.Dial("tcp", inner)
		if err != nil {
			outer.Close()
			continue
		}
		// Small buffers keep a whole body from slipping through before a fault strikes.
		_ = outer.(*net.TCPConn).SetWriteBuffer(64 << 10)
		g.mu.Lock()
		g.conns = append(g.conns, outer, server)
		g.mu.Unlock()
		var isWrite atomic.Bool
		go g.pump(outer, server, func(data []byte) {
			if bytes.Contains(data, []byte(" HTTP/1.1\r\nHost: ")) {
				isWrite.Store(bytes.Contains(data, []byte(protocol.AskHeader)))
			}
		})
		go g.pump(server, outer, func(data []byte) {
			if see, ok := g.answersWrite.Load().(func([]byte)); ok && isWrite.Load() {
				see(data)
			}
		})
	}
}

func (g *gateway) pump(from, to net.Conn, note func([]byte)) {
	defer func() {
		if !g.hidesHangUps.Load() {
			to.Close()
		}
	}()
	buffer := make([]byte, 64<<10)
	for {
		n, err := from.Read(buffer)
		note(buffer[:n])
		if see, ok := g.relayed.Load().(func([]byte)); ok {
			see(buffer[:n])
		}
		g.mu.Lock()
		running := g.running
		g.mu.Unlock()
		<-running
		if _, writeErr := to.Write(buffer[:n]); err != nil || writeErr != nil {
			return
		}
	}
}

func (g *gateway) kill() {
	g.listener.Close()
	g.hangUp()
	g.resume()
}

func (g *gateway) hangUp() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, c := range g.conns {
		c.Close()
	}
}

func (g *gateway) pause() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.running = make(chan struct{})
}

func (g *gateway) resume() {
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-g.running:
	default:
		close(g.running)
	}
}

// homeOf returns the gateway to which the agent sends an object's requests.
func (s *site) homeOf(path string) *gateway {
	s.t.Helper()
	total := func(g *gateway) int { return g.count("HeadObject OK") + g.count("HeadObject Not Found") }
	before := map[*gateway]int{}
	for _, g := range s.gateways {
		before[g] = total(g)
	}
	s.do("HEAD "+path, nil)
	var home *gateway
	s.eventually("a gateway reports the HEAD", func() bool {
		for _, g := range s.gateways {
			if total(g) > before[g] {
				home = g
			}
		}
		return home != nil
	})
	return home
}

func (s *site) count(what string) (n int) {
	for _, g := range s.gateways {
		n += g.count(what)
	}
	return n
}

func (s *site) awaitReady(gateways int) {
	s.t.Helper()
	s.eventually("the agent finds the right number of gateways ready", func() bool {
		return bytes.Count(s.do("GET "+agent.ReadyPath, nil).body, []byte(": ready\n")) == gateways
	})
}

func (s *site) eventually(what string, holds func() bool) {
	s.t.Helper()
	for deadline := realTime() + 20*time.Second; !holds(); sleepInRealTime(10 * time.Millisecond) {
		if realTime() > deadline {
			s.t.Fatalf("still waiting until %s\n%s", what, s.log.String())
		}
	}
}

// realTime and sleepInRealTime ask the kernel, so that they also work where a test has stopped the clock.
func realTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // that clock always exists
	return time.Duration(now.Nano())
}

func sleepInRealTime(length time.Duration) {
	_, _ = unix.Poll(nil, int(length.Milliseconds())) // a signal only makes it shorter
}

// request builds "METHOD /target" for the agent, with headers as "Name: value". It is
// signed by ada, or by the user in a header "As", who may be nobody.
func (s *site) request(line string, body []byte, headers ...string) *http.Request {
	s.t.Helper()
	method, target, _ := strings.Cut(line, " ")
	if strings.HasPrefix(target, "/") {
		target = s.url + target
	}
	r, err := http.NewRequestWithContext(s.t.Context(), method, target, bytes.NewReader(body))
	must(s.t, err)
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	user := "ada"
	for _, header := range headers {
		switch name, value, _ := strings.Cut(header, ": "); name {
		case "As":
			user = value
		case "Host":
			r.Host = value
		default:
			r.Header.Set(name, value)
		}
	}
	if user != "nobody" {
		must(s.t, newSigner().SignHTTP(s.t.Context(), keyOf(user), r, r.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", time.Now()))
	}
	return r
}

func newSigner() *v4.Signer {
	return v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
}

func keyOf(user string) aws.Credentials {
	return aws.Credentials{AccessKeyID: user, SecretAccessKey: user + "-secret"}
}

// open returns an answer whose body has not been read.
func (s *site) open(line string, headers ...string) *http.Response {
	s.t.Helper()
	response, err := s.http.Do(s.request(line, nil, headers...))
	must(s.t, err)
	s.t.Cleanup(func() { response.Body.Close() })
	return response
}

func (s *site) do(line string, body []byte, headers ...string) answer {
	s.t.Helper()
	return s.send(s.request(line, body, headers...))
}

func (s *site) send(r *http.Request) answer {
	s.t.Helper()
	response, err := s.http.Do(r)
	must(s.t, err)
	return s.finish(response)
}

func (s *site) finish(response *http.Response) answer {
	s.t.Helper()
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(s.t, err)
	return answer{s.t, response, body}
}

type answer struct {
	t *testing.T
	*http.Response
	body []byte
}

func (a answer) is(status int) answer {
	a.t.Helper()
	if a.StatusCode != status {
		a.t.Fatalf("%s %s: got %d, want %d\n%.400s", a.Request.Method, a.Request.URL.Path, a.StatusCode, status, a.body)
	}
	return a
}

func (a answer) holds(want []byte) {
	a.t.Helper()
	if !bytes.Equal(a.body, want) {
		a.t.Errorf("%s: got %d bytes, which are not the %d expected", a.Request.URL.Path, len(a.body), len(want))
	}
}

type lockedBuffer struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.String()
}

func random(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Package agent is `mayfly agent`: an S3 endpoint on a pipeline's own machine, which
// forwards to the gateways in place of a load balancer.
//
// It guarantees that:
//   - a request reaches a gateway with its client's own signature, so the agent lends
//     no rights, unless it was told to sign for local callers (sign.go);
//   - nothing of a client's request is sent, and no answer is passed on, but on a
//     connection whose other end has proved to be a gateway of this store (greet.go);
//   - every request is judged by a gateway, also one whose bytes the agent has. It keeps
//     those in memory for under 2 s (package blocks), and on disk only if it has a cache there (cached.go);
//   - a read goes on at another gateway if its own fails, also in mid-stream, and
//     every byte of it is of the version that the first gateway found (block.go);
//   - a download is spread over its zone's gateways (download.go), and a crowd's over its own agents (relayed.go);
//   - a read that finds its gateway full takes its bytes from the bucket, if the agent can reach that (spilled.go);
//   - a request that may change something takes effect once, even if it is sent again (repeat.go), and
//     once it has been answered with an error, it cannot undo a later write (waiting.go);
//   - it acknowledges nothing before a gateway has, apart from parts with --early-parts (early.go);
//   - on full cores, a crowd's short downloads take turns, so that other requests pass them (crowd.go);
//   - its memory is bounded, and no client ever waits for memory that another holds.
//
// Package route makes the decisions, package protocol is what it says to gateways,
// and docs/guide/agent.md is the user's guide.
package agent

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"mayfly/internal/agent/blocks"
	"mayfly/internal/agent/crowdline"
	"mayfly/internal/agent/diskcache"
	"mayfly/internal/agent/spill"
	"mayfly/internal/agent/uploader"
	"mayfly/internal/base/stagger"
	"mayfly/internal/base/turns"
	"mayfly/internal/base/version"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/connlimit"
	"mayfly/internal/protocol"
	"mayfly/internal/relay"
)

// ReadyPath answers 200 to anyone while some gateway is ready, and otherwise 503.
const ReadyPath = "/_mayfly/ready"

// See journal/strangers.md for maxHeaderBytes.
const (
	headerLimit = 30 * time.Second
	idleLimit   = 2 * time.Minute // longer than SDKs keep an idle connection, so that they close first
	drainLimit  = 30 * time.Second

	// maxHeaderBytes allows a head of 16 KiB, since net/http adds 4. That is S3's 8 KiB of
	// headers and a long target. Every connection may hold a few copies of it.
	maxHeaderBytes = 12 << 10
)

// Agent serves local clients.
type Agent struct {
	config        Config
	logger        *slog.Logger
	signer        *signer
	pool          *pool
	monitor       *monitor
	buffers       *buffers
	inlet         *inlet
	series        *allSeries
	serving       context.Context // ends when the agent is told to stop
	table         *blocks.Table
	cache         *diskcache.Cache // nil unless the operator has named a folder
	lastFound     lastFound
	crowd         crowd
	relays        *relay.Server // nil if the operator has turned them off
	relayBackoff  backoff
	bucket        *spill.Bucket
	bucketBackoff backoff
	buckets       bucketKinds
	parts         partsUnderWay
	arrivals      stagger.Lines
	uploader      *uploader.Uploader
	timings       timings
	held          sync.Map            // of *download, by id. See hold.go.
	holds         *semaphore.Weighted // open files must leave connections for their own reads, and for other tasks
	cores         turns.Line          // in which large writes to clients take turns
	renewals      renewals
	connections   int // the most that clients may have
	// trustedUsers are the Unix users whose programs may be sent a web identity's token over plain loopback. They could
	// read its file anyway.
	trustedUsers []int

	// A stopping agent keeps its port until its early parts have ended, or until a successor asks, who then waits for them.
	earlyPartsEnded chan struct{}
	beginDrain      context.CancelFunc

	complaints rate.Sometimes
}

// Run serves until ctx ends, then lets running requests finish.
func Run(ctx context.Context, c Config, logger *slog.Logger) error {
	a, err := New(c, logger)
	if err != nil {
		return err
	}
	debug.SetMemoryLimit(int64(c.MemoryLimit) + c.Cache.Memory() - programSize)
	go a.cores.FollowCores(ctx)
	l, err := Listen(ctx, c.Listen, successionLimit)
	if err != nil {
		return err
	}
	logger.Info("starting", "version", version.String(), "s3", l.Addr().String(), "trust_local", c.TrustLocal)
	if !network.IsLoopback(c.Listen) {
		logger.Warn("serving plain HTTP off loopback")
	}
	return a.Serve(ctx, l)
}

// New checks the configuration and returns an agent that is not yet serving.
func New(c Config, logger *slog.Logger) (*Agent, error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	secure, err := c.clientTLS()
	if err != nil {
		return nil, err
	}
	memory := divideMemory(int64(c.MemoryLimit), secure != nil)
	table, err := blocks.New(int64(c.BlockMemory))
	if err != nil {
		return nil, fmt.Errorf("--block-memory: %w", err)
	}
	cache, err := diskcache.Open(c.Cache, logger)
	if err != nil {
		return nil, err
	}
	signer := newSigner(c)
	a := &Agent{
		config: c, logger: logger, signer: signer, pool: newPool(signer, secure),
		buffers: newBuffers(memory.buffers), table: table, bucket: spill.New(table), cache: cache, lastFound: newLastFound(),
		crowd: crowd{memory: memory, line: crowdline.New(int64(c.BlockMemory)/2, crowdline.WatchCores)},
		inlet: newInlet(c.NetworkGbit), series: newAllSeries(), buckets: newBucketKinds(), uploader: uploader.New(earlyMemory(c)),
		connections: int(memory.connections), renewals: newRenewals(), holds: semaphore.NewWeighted(int64(memory.connections) / 2),
		earlyPartsEnded: make(chan struct{}),
		trustedUsers:    []int{os.Geteuid(), 0},
		complaints:      rate.Sometimes{Interval: time.Second},
	}
	a.monitor = &monitor{seeds: c.seeds(), pool: a.pool, logger: logger, awaited: make(chan struct{}, 1)}
	if c.Zone != "" {
		a.monitor.setZone(c.Zone)
	}
	return a, nil
}

// Serve answers requests on l, which must be a TCP listener, until ctx ends.
func (a *Agent) Serve(ctx context.Context, l net.Listener) error {
	a.serving = ctx
	var monitoring sync.WaitGroup
	defer a.pool.close()
	defer a.bucket.Close()
	defer monitoring.Wait()
	background, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	if a.config.AccessKey == "" {
		if _, err := a.findKeySource(ctx); err != nil {
			return err
		}
		monitoring.Go(func() { a.keepKey(background) })
	}
	if address := a.config.relayAddress(); address != "" {
		relays, err := relay.Listen(address, &a.cores)
		if err != nil {
			return fmt.Errorf("--relay-listen: %w", err)
		}
		a.relays = relays
		monitoring.Go(func() { relays.Serve(ctx) })
	}
	monitoring.Go(func() { a.monitor.run(background) })
	monitoring.Go(func() { a.postTimings(background) })
	if a.cache != nil {
		go a.cache.Run(background) // a hung disk could keep it from returning
		monitoring.Go(func() { a.followEvictions(background) })
	}

	server := &http.Server{
		Handler: http.HandlerFunc(a.handle), ReadHeaderTimeout: headerLimit, IdleTimeout: idleLimit,
		ConnContext: withConn, MaxHeaderBytes: maxHeaderBytes, ErrorLog: slog.NewLogLogger(a.logger.Handler(), slog.LevelWarn),
	}
	if l, ok := l.(inheritedPort); ok {
		a.uploader.Succeed(l.predecessor)
	}
	open, shut := context.WithCancel(context.WithoutCancel(ctx))
	a.beginDrain = shut
	finish := sync.OnceFunc(func() {
		a.finishEarlyParts()
		shut()
	})
	defer finish()
	defer context.AfterFunc(ctx, finish)()
	cutOff, err := connlimit.RunAlone(open, server, clientListener{l, &a.cores}, a.connections, drainLimit)
	if cutOff {
		a.logger.Warn("requests were still running at shutdown, and were cut off")
	}
	return err
}

func (a *Agent) handle(w http.ResponseWriter, r *http.Request) {
	if asksReadiness(r) {
		if !a.yieldToSuccessor(w, r) {
			ignoreBody(w, r, func() { a.tellReadiness(w, r) })
		}
		return
	}
	if tooLateFor(r, r.ContentLength) || connlimit.Ending(r) {
		ignoreBody(w, r, func() { refuseAsTooLate(w, r) })
		return
	}
	a.crowd.requests.Add(1)
	defer a.crowd.requests.Add(-1)
	if id := r.Header.Get(protocol.HeldHeader); id != "" {
		ignoreBody(w, r, func() { a.serveHeld(w, r, id) })
		return
	}
	w, r, answered := a.timeRequest(w, r)
	defer answered()
	request := forwarded(r)
	if a.config.TrustLocal {
		if err := vouch(r, &request); err != nil {
			ignoreBody(w, r, func() { refuse(w, r, http.StatusForbidden, "AccessDenied", err.Error()) })
			return
		}
	}
	if request.part.Upload != "" {
		a.serveUpload(w, r, request)
		return
	}
	if beginsUpload(r) && a.answersEarly(r) {
		request = request.with(protocol.EarlyHeader, "1")
	}
	a.forward(w, r, request)
}

func (a *Agent) forward(w http.ResponseWriter, r *http.Request, request request) {
	if (r.Method == http.MethodGet || r.Method == http.MethodHead) && r.ContentLength == 0 {
		a.read(w, r, request)
	} else {
		a.write(w, r, request)
	}
}

// asksReadiness tells a readiness probe from a request for a key. No bucket can be named "_mayfly", so the path is
// enough in path style. But a host name with a dot may name the bucket, and the whole path is then a key.
func asksReadiness(r *http.Request) bool {
	host := (&url.URL{Host: r.Host}).Hostname()
	mayNameBucket := strings.Contains(host, ".") && net.ParseIP(host) == nil
	return r.URL.Path == ReadyPath && !mayNameBucket && (r.Method == http.MethodGet || r.Method == http.MethodHead)
}

func (a *Agent) tellReadiness(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(protocol.HoldHeader, r.RemoteAddr)
	view := a.monitor.view()
	if !view.AnyReady() {
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprintln(w, "no gateway is ready:", a.monitor.lastProblem())
	}
	for _, g := range view {
		if g.Foreign {
			fmt.Fprintf(w, "%s: in another zone\n", g.Address)
		} else {
			fmt.Fprintf(w, "%s: %v\n", g.Address, g.Health)
		}
	}
}

// unavailable answers 503, and says why in the log.
func (a *Agent) unavailable(w http.ResponseWriter, r *http.Request, why error) {
	if r.Context().Err() == nil {
		a.complaints.Do(func() { a.logger.Warn("answering 503", "method", r.Method, "error", why) })
	}
	refuse(w, r, http.StatusServiceUnavailable, "ServiceUnavailable", "The Mayfly agent got no answer from a gateway. Please try again.")
}

// Package s3api serves the S3 API on top of a store.
//
// It guarantees that:
//   - a request reaches the store only if its signer may do it, judged on a
//     bucket record that is still the current one (own.go), and within the
//     policies of an expiring key (package access), which package sts issues;
//   - nothing is committed from a body that differs from what was promised;
//   - a write is committed only just after its client was seen to be waiting (waiting.go);
//   - a GET by a bucket's owner costs one catalog read, and its bytes go from
//     the store's stream to the socket; a body that fails half way breaks the
//     connection, so that it never looks whole;
//   - a slow client holds no memory that others wait for; one that stalls is dropped
//     in the end, and one that is refused gets to read why;
//   - what is not supported, or not understood, answers NotImplemented (understood.go).
//
// A request passes through three layers, and each knows only those before it:
//   - an exchange is the request and its answer on the connection (exchange.go);
//   - a call adds who signed it and what it names, and call.run is the outline (call.go);
//   - a handler, which the bucket's kind chooses once, runs the operation (handler.go). ownHandler calls the
//     store, and linkedHandler passes the request on. routes.go names the method of each for every operation.
//
// The calls that only agents make go to agentCall instead of a handler (agents.go).
//
// docs/guide/s3-compatibility.md lists the operations.
package s3api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"mayfly/internal/base/clock"
	"mayfly/internal/base/stagger"
	"mayfly/internal/base/turns"
	"mayfly/internal/cluster/network/connlimit"
	"mayfly/internal/datapath/ledger"
	"mayfly/internal/datapath/overload"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/relay"
	"mayfly/internal/s3api/access"
	"mayfly/internal/s3api/clientconn"
	"mayfly/internal/s3api/kms"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/s3api/session"
	"mayfly/internal/s3api/sts"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/s3api/users"
	"mayfly/internal/store"
	"mayfly/internal/timing"
)

// See journal/what-a-write-waits-for.md for hashingBudget.
const (
	defaultStallLimit = 30 * time.Second
	idleLimit         = 2 * time.Minute // longer than SDKs keep an idle connection, so that they close first
	drainLimit        = 30 * time.Second
	// maxHeaderBytes is what net/http will buffer. S3's own, lower limit is
	// checked later, where it can get S3's answer.
	maxHeaderBytes = 32 << 10
	maxConnections = 16 << 10
	// hashingBudget bounds the bytes that all uploads together may have received ahead of their hashes.
	hashingBudget = 64 << 20
	// placesBudget bounds the blocks that uploads have of their own. Those that find none left are hashed in line.
	placesBudget = 128 << 20
	// defaultMemory is the limit for which the budgets are given.
	defaultMemory    = 2e9
	maxCachedBuckets = 10_000
	maxCachedRules   = 20 // of one bucket
)

// Config says what to serve, and to whom.
type Config struct {
	Store  *store.Store
	Linked *linked.Set  // nil for none
	Clock  *clock.Clock // nil for this machine's alone
	// MemoryLimit is that of the whole process, and 2 GB if zero. It bounds hashing, documents, and the requests that are passed on to linked buckets.
	MemoryLimit int64
	// Memory, if set, counts connections and requests, and bounds them.
	Memory *ledger.Ledger
	// AllowWrite is asked before each change to one of the store's own buckets. Its error is shown to the client. It is required.
	AllowWrite func() error
	// Enter, if set, is asked before each request of a client, and may wait. See entrance.Entrance.Enter.
	Enter func(ctx context.Context, write, begun bool) (leave func())
	// Sheds, if set, is asked before each large transfer, and may wait. See limits.Shedder.Sheds.
	Sheds  func(ctx context.Context, t overload.Transfer) bool
	Users  []users.User // until Server.Users is given a newer version of their file
	Region string
	// Domains are the names under which BUCKET.DOMAIN addresses a bucket.
	// "localhost" always is one.
	Domains []string
	// AllowPublicACLs lets an owner open a bucket or an object to everyone.
	// Without it such ACLs are refused, and those already stored are ignored.
	AllowPublicACLs bool
	TLS             *tls.Config // nil serves plain HTTP
	KMS             kms.Bucket  // required
	// DefaultEncryption asks the backing bucket what it applies. If it is nil, no encryption is on offer.
	DefaultEncryption func(context.Context) (object.Encryption, error)
	// StallLimit is how long a sender may make no progress; 30 s if zero. A reader may
	// take ten times as long.
	StallLimit time.Duration
	// Spool takes large XML bodies while they arrive, and large answers if memory is short.
	// If it is nil, a little room in the system's directory for temporary files is used.
	Spool *spool.Disk
	// Cores, if set, is the line in which hashing takes turns.
	Cores  *turns.Line
	Logger *slog.Logger
	// Observe, if set, is told of every request once it has ended.
	Observe func(Served)
	// Audit is told of those too, and of the steps of an agent's read that Observe is spared.
	// It hears of every request but an agent's successful poll of the gateway's status.
	Audit  func(Served)
	Agents AgentConfig
	// Sessions has the same secret on every gateway. Without one, no expiring keys are issued.
	Sessions session.Sealer
}

// Served describes a request that has ended. It holds no secret.
type Served struct {
	RequestID string
	Start     time.Time
	Remote    string
	Zone      string // the agent's, if one sent the request and knows its zone
	// Origin says who asked, and for what. An agent's call with a ticket has that of the ticket's GET,
	// and AgentKey is then the agent's own. After a wrong signature, there is an AccessKey but no User.
	ticket.Origin
	AgentKey     string
	AnsweredAs   string   // the RequestID under which an agent says that it has answered this part early
	CopySource   string   // as bucket/key
	Deleted      []string // by DeleteObjects
	Attempted    []string // its other keys, which were refused or whose fate is unknown
	IssuedKey    string   // the access key that a call to STS was given
	Operation    string   // S3's name for it, or "Unknown"
	Status       int
	Code         string // S3's error code, if any
	BytesIn      int64
	BytesOut     int64
	BytesStored  int64 // the size of the object or part, if the request brought or rewrote one
	BytesSpilled int64 // of an object, for which an agent was sent to the bucket
	// BytesPassed are those of BytesOut that came straight from a linked bucket.
	BytesPassed int64
	FirstByte   time.Duration // until the answer began
	Duration    time.Duration
	trace.Read                 // what a read spent its time on, and where its bytes came from
	Timing      timing.Request // of the kind None unless this gateway faces the client
	// Broken means that the answer's body failed half way through our fault,
	// not because the client left.
	Broken bool
	// Abandoned means that its client had left before it failed, as an agent does once another gateway has answered.
	Abandoned bool
}

// IsRead reports whether the request was for an object's bytes. Through an agent, each block
// of a download is a request of its own.
func (s Served) IsRead() bool { return s.Operation == "GetObject" || s.Operation == resumeOperation }

// Server is an S3 endpoint.
type Server struct {
	config     Config
	store      *store.Store
	users      *users.File
	access     *access.Rules
	sts        *sts.Service
	kms        *kms.Guard
	encryption kms.Offer
	routes     []route
	vocabulary vocabulary
	exchanges  commons

	hashing        payload.Headroom
	hashPlaces     payload.Headroom
	arrivals       stagger.Lines
	hashLanes      *payload.Lanes
	downloads      atomic.Int64 // GETs under way
	expensiveBatch sync.Mutex   // only one at a time is served

	strangersLookups chan struct{} // of CORS rules

	// For the store's own buckets.
	buckets   *lru.Cache[string, object.Bucket] // each as it was last seen
	batchKeys *semaphore.Weighted               // keys of the batches being deleted
	listings  *listingTurns
	scans     sharedScans

	// For linked buckets.
	linkedHeaders  linkedHeaders
	passing        *semaphore.Weighted // requests being passed on
	optionalPasses *semaphore.Weighted // those of them that the data path could serve instead

	// For agents.
	demand demand
	relays *relay.Home
}

// New checks the configuration and returns a server that is not yet serving.
func New(config Config) (*Server, error) {
	if config.AllowWrite == nil || config.KMS == nil {
		return nil, errors.New("s3api: Config.AllowWrite and Config.KMS are required")
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	usersFile, err := users.NewFile(config.Users, config.Sessions.Secret, config.Logger)
	if err != nil {
		return nil, err
	}
	config.Region = cmp.Or(config.Region, defaultRegion)
	config.StallLimit = cmp.Or(config.StallLimit, defaultStallLimit)
	config.Spool = cmp.Or(config.Spool, &spool.Disk{Limit: documentBudget})
	if config.Domains, err = parseDomains(config.Domains); err != nil {
		return nil, err
	}
	buckets, _ := lru.New[string, object.Bucket](maxCachedBuckets) // fails only for a size of 0
	config.MemoryLimit = cmp.Or(config.MemoryLimit, defaultMemory)
	scale := float64(config.MemoryLimit) / defaultMemory
	shrunk := func(budget float64) int64 { return int64(budget * min(1, scale)) }
	s := &Server{
		buckets:    buckets,
		access:     access.NewRules(usersFile, config.Sessions, config.AllowPublicACLs),
		sts:        sts.New(config.Sessions, usersFile.Revocations, config.Logger),
		kms:        kms.NewGuard(config.KMS, config.Clock),
		encryption: kms.Offer{Default: config.DefaultEncryption},
		config:     config,
		store:      config.Store,
		users:      usersFile,
		routes:     routes(),
		vocabulary: newVocabulary(),
		batchKeys:  semaphore.NewWeighted(max(batchKeysBudget/4, shrunk(batchKeysBudget))),
		listings:   newListingTurns(),
		relays:     relay.NewHome(config.Agents.MayKeep, config.Cores),
		hashing:    payload.NewHeadroom(int(shrunk(hashingBudget))),
		hashPlaces: payload.NewPlaces(int64(placesBudget * scale)),
		hashLanes:  payload.NewLanes(config.Cores),

		strangersLookups: make(chan struct{}, strangersLookups),

		linkedHeaders:  newLinkedHeaders(),
		passing:        semaphore.NewWeighted(config.MemoryLimit / memoryPerPlace),
		optionalPasses: semaphore.NewWeighted(config.MemoryLimit / memoryPerPlace / 2),
	}
	s.exchanges = commons{
		stallLimit: config.StallLimit,
		clock:      config.Clock,
		memory:     config.Memory,
		spool:      config.Spool,
		documents:  semaphore.NewWeighted(max(documentBudget/4, shrunk(documentBudget))),
		replies:    semaphore.NewWeighted(max(replyBudget/4, shrunk(replyBudget))),
		drafts:     &drafts{audit: config.Audit},
	}
	return s, nil
}

// Users returns the keys that the server accepts.
func (s *Server) Users() *users.File { return s.users }

// Serve answers requests on l until ctx ends. It then closes l, lets running
// requests finish for up to 30 s, and returns nil.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	connections := clientconn.Config{StallLimit: s.config.StallLimit, Downloads: &s.downloads, TLS: s.config.TLS, Logger: s.config.Logger}
	var memory connlimit.Memory
	if ledger := s.config.Memory; ledger != nil {
		memory = connlimit.Memory{Room: ledger.RoomForConnections(), Count: ledger.CountConnections, Spare: ledger.Spare}
	}
	l = clientconn.Listen(l, connections)
	server := &http.Server{
		Handler:           http.HandlerFunc(s.handle),
		ReadHeaderTimeout: s.config.StallLimit,
		ConnContext:       clientconn.WithConn,
		IdleTimeout:       idleLimit,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelWarn),
	}
	cutOff, err := connlimit.Run(ctx, server, l, maxConnections, memory, drainLimit)
	s.exchanges.drafts.logAll()
	if cutOff {
		s.config.Logger.Warn("S3 requests were still running at shutdown, and were cut off")
	}
	return err
}

func (s *Server) handle(w http.ResponseWriter, r *http.Request) {
	c := s.newCall(s.exchanges.newExchange(w, r))
	c.draftLine()
	defer c.leave()
	defer c.report()
	if err := c.run(); err != nil {
		c.markStranger()
		c.fail(err)
	}
}

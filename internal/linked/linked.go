// Package linked makes existing buckets appear at Mayfly's endpoint. Such a bucket stays
// the truth: Mayfly keeps no record of what it holds.
//
// It guarantees that:
//   - only S3 itself is written to, or read where objects may change (server.go);
//   - a read is never stale. Each one asks the bucket what its key holds now, and fails if the
//     bucket does not answer. Only a key under an immutable prefix is spared that (object.go);
//   - a read never mixes versions. Memory holds an object under an id that is derived from all
//     that tells it from other versions, and bytes from the bucket count only if they come
//     with the same marks (origin.go), once no other version can get those (young.go, rivals.go);
//   - a download that has begun outlasts an overwrite (outlast.go);
//   - a change takes effect once at most, and the bucket gets its last byte only when the caller has vouched
//     for all of it, so a wrong body never becomes an object (upload.go);
//   - a change that failed undoes no later one (order.go), and nothing more of it is sent once it has been given up (conn.go);
//   - no key or parameter reaches outside its bucket, or changes an immutable object, however it is spelt (paths.go);
//   - no object is changed unless a client asked for it. The collector has no way into this package;
//   - a bucket is used only once it is known not to be Mayfly's own (vet.go), and not changed if it is another store's (stores.go);
//   - no answer that is passed on tells a client of the link's credentials (send.go).
//
// Who may use a link is decided by the caller, with Admits.
// See docs/guide/linked-buckets.md and journal/linked-buckets.md.
package linked

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"mayfly/internal/base/awsconfig"
	"mayfly/internal/base/rightsfile"
	"mayfly/internal/base/twin"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/stripe"
)

// Config is what a Set needs from its gateway.
type Config struct {
	Links []Link // those that it starts with
	// OwnBucket is the name of the store's own.
	OwnBucket string
	Region    string
	// Dial must return TCP connections that have a SetLinger method.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Shape chooses the layout in memory of an object of that size.
	Shape func(size int64) stripe.Shape
	// Pace waits until so many bytes may pass through the gateway.
	Pace func(ctx context.Context, bytes int64)
	// AskOthers returns what Set.Origin returns on any other gateway.
	AskOthers func(ctx context.Context, content stripe.ContentID) string
	// Recall returns what Set.Recall returns on any other gateway. Without it, there is taken to be none.
	Recall func(context.Context, Recollection) Recalled
	// Join is keylock.Join.
	Join func(ctx context.Context, names []string, effect string, canGetOn func() bool) (Hold, error)
	// Note and SetNote keep a text under a name in the catalog. No other text replaces it.
	Note    func(ctx context.Context, name string) (string, error)
	SetNote func(ctx context.Context, name, text string) error
	// ReplaceNote is catalog.ReplaceNote.
	ReplaceNote func(ctx context.Context, name, old, text string) error
	Spool       *spool.Disk
	// Twins is twin.Budget.Pairs for each bucket.
	Twins int64
	// MaxKept, unless it is 0, replaces the most bytes of a body that are kept there. It is for tests.
	MaxKept int64
	Logger  *slog.Logger
}

// Set is a gateway's linked buckets. It is safe for concurrent use. A nil Set has none.
type Set struct {
	config       Config
	listed       atomic.Pointer[Buckets] // see set.go
	file         *rightsfile.Follower[Link]
	profileReads rightsfile.Reads
	origins      origins
	sightings    sightings
	keptLarge    atomic.Int64 // bytes; see kept.go
	// See outlast.go.
	taken, spares *semaphore.Weighted
}

// Bucket is one linked bucket.
type Bucket struct {
	Link // without its users and readers
	// See set.go.
	admitted atomic.Pointer[Link]
	hidden   atomic.Bool

	set         *Set
	onS3        bool    // see server.go
	root        url.URL // of the bucket itself
	credentials aws.CredentialsProvider
	signer      awsconfig.Signer
	transport   *http.Transport
	// spareTransport has no idle connections. A spare would use one up, and fill the buffer that it has grown.
	spareTransport *http.Transport
	clock          clock
	complaints     rate.Sometimes
	batches        *semaphore.Weighted // of keys. See batch.go

	// See remembered.go and renew.go.
	remembered *lru.Cache[string, *Object] // by key, and only under immutable prefixes
	lastRead   *lru.Cache[string, time.Time]
	refreshes  singleflight.Group

	// See prefixes.go.
	declaration atomic.Pointer[declaration]
	datings     singleflight.Group

	// See young.go.
	knownSince *lru.Cache[string, time.Time] // by date and key
	rivals     rivals

	algorithms *lru.Cache[[sha256.Size]byte, string] // see keystate.go

	// namesAbsence means that the server says NoSuchKey, so a 404 without a code is somebody else's.
	namesAbsence atomic.Bool

	rules corsRules // see cors.go
	heads heads     // see heads.go
	twins twin.Budget

	// See turn.go.
	heard  atomic.Pointer[time.Time]
	probes rate.Sometimes

	// See stores.go.
	holdsStore    atomic.Bool
	storeLooks    singleflight.Group
	storeLookedAt atomic.Pointer[time.Time]

	// See vet.go.
	vetted, vouched chan struct{}
	vouching        sync.Once
	seemsOwn        atomic.Bool // as of the last check
	requesterPays   atomic.Bool
	othersPay       bool // set before vouched is closed
	shutOutAt       atomic.Pointer[time.Time]
	vettedBy        atomic.Pointer[string] // the key that was read
	failed          chan struct{}
	trouble         atomic.Pointer[error]
}

func (s *Set) newBucket(ctx context.Context, l Link, onS3 bool) (*Bucket, error) {
	place := s3.EndpointParameters{Bucket: &l.Bucket, Region: &l.Region}
	if l.Endpoint != "" {
		place.Endpoint = &l.Endpoint
		place.ForcePathStyle = aws.Bool(true)
	}
	endpoint, err := s3.NewDefaultEndpointResolverV2().ResolveEndpoint(ctx, place)
	if err != nil {
		return nil, err
	}
	b := s.bucketAt(l, endpoint.URI, onS3)
	if l.AccessKey != "" || l.Anonymous {
		return b, nil
	}
	found, err := rightsfile.InTime(&s.profileReads, func() (aws.Config, error) {
		return awsconfig.Load(ctx, config.WithRegion(l.Region), config.WithSharedConfigProfile(l.Profile))
	})
	if err != nil {
		return nil, fmt.Errorf("AWS's configuration: %w", err)
	}
	b.credentials = found.Credentials
	return b, nil
}

func (s *Set) bucketAt(l Link, root url.URL, onS3 bool) *Bucket {
	remembered, _ := lru.New[string, *Object](immutableObjects) // fails only for a size of 0
	b := &Bucket{
		Link: l.withoutNames(), set: s, root: root, transport: newTransport(s.config.Dial), remembered: remembered, onS3: onS3,
		vetted: make(chan struct{}), vouched: make(chan struct{}), failed: make(chan struct{}, 1),
		credentials: credentials.NewStaticCredentialsProvider(l.AccessKey, l.SecretKey, ""),
		complaints:  rate.Sometimes{Interval: complaintGap}, probes: rate.Sometimes{Interval: probeGap},
		batches: semaphore.NewWeighted(lockedAtOnce),
	}
	b.admitted.Store(&l)
	b.rules.wanted = make(chan struct{}, 1)
	b.twins.Pairs = s.config.Twins
	b.spareTransport = newTransport(s.config.Dial)
	b.spareTransport.DisableKeepAlives = true
	b.declaration.Store(new(declaration))
	b.heard.Store(new(time.Time))
	b.lastRead, _ = lru.New[string, time.Time](immutableObjects)
	b.algorithms, _ = lru.New[[sha256.Size]byte, string](recentUploads)
	b.knownSince, _ = lru.New[string, time.Time](recentFiles)
	b.rivals.byKey, _ = lru.New[string, *openUploads](recentRivals)
	b.rivals.contestedAt, _ = lru.New[string, time.Time](recentRivals)
	return b
}

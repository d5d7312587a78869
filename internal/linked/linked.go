// Package linked makes existing buckets appear at Mayfly's endpoint. Such a bucket stays
// the truth: Mayfly keeps no record of what it holds.
//
// It guarantees that:
//   - only S3 itself is written to, or read where objects may change (server.go);
//   - a read is never stale. Each one asks the bucket what its key holds now, and fails if the
//     bucket does not answer. Only a key under an immutable prefix is spared that (object.go);
//   - a read never mixes versions. Memory holds an object under an id that is derived from all
//     that tells it from other versions, and bytes from the bucket count only if they come
//     with the same marks (origin.go), once no other version can get those (young.go);
//   - a change takes effect once at most, and the bucket gets its last byte only when the caller has vouched
//     for all of it, so a wrong body never becomes an object (upload.go);
//   - a change that failed undoes no later one (order.go), and nothing more of it is sent once it has been given up (conn.go);
//   - no key or parameter reaches outside its bucket, or changes an immutable object, however it is spelt (paths.go);
//   - no object is changed unless a client asked for it. The collector has no way into this package;
//   - a bucket is used only once it is known not to be Mayfly's own (vet.go);
//   - no answer that is passed on tells a client of the link's credentials (send.go).
//
// Who may use a link is decided by the caller, from its Users and Readers.
// See docs/guide/linked-buckets.md and journal/linked-buckets.md.
package linked

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"mayfly/internal/base/awsconfig"
	"mayfly/internal/base/strictjson"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/stripe"
)

// Link is one entry of the operator's file.
type Link struct {
	// Bucket is its name, both where it is and at Mayfly's endpoint.
	Bucket   string `json:"bucket"`
	Endpoint string `json:"endpoint,omitempty"` // empty means AWS itself
	Region   string `json:"region,omitempty"`   // empty means the gateway's
	// IsS3 is the operator's word that the endpoint leads to Amazon S3, where the gateway cannot verify that. It allows
	// users, and objects that change. It is off by default because on any other server those can lose data. See server.go.
	IsS3 bool `json:"is_s3,omitempty"`

	// Without a key, credentials are found as every AWS program finds them, in Profile if it is given.
	AccessKey string `json:"access_key,omitempty"`
	SecretKey string `json:"secret_key,omitempty"`
	Profile   string `json:"profile,omitempty"`

	// Users may read and write, and Readers may only read. Both are names from the users file.
	Users   []string `json:"users,omitempty"`
	Readers []string `json:"readers,omitempty"`
	// ImmutablePrefixes are where the operator promises that no object is replaced or deleted.
	// They spare a read its HEAD: a warm one of 10 MB took 31 ms, against 85, on a busy machine. There are none by default,
	// because a broken promise gives stale reads. Name those of references that never change. See journal/linked-buckets.md.
	ImmutablePrefixes []string `json:"immutable_prefixes,omitempty"`
}

// Load reads a JSON list of links. A field that it does not know is an error, since a
// misspelt endpoint would otherwise mean AWS.
func Load(file string) (links []Link, err error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	err = strictjson.Unmarshal(text, &links)
	return links, err
}

func (l Link) check() error {
	switch {
	case l.Bucket == "":
		return errors.New("it names no bucket")
	case (l.AccessKey == "") != (l.SecretKey == ""), l.AccessKey != "" && l.Profile != "":
		return errors.New("give an access_key and a secret_key, or a profile, or none of them")
	case len(l.Users)+len(l.Readers) == 0:
		return errors.New("it has no users and no readers")
	}
	return nil
}

// Admits reports whether a user may read, or with write, also change objects.
func (l Link) Admits(user string, write bool) bool {
	return user != "" && (slices.Contains(l.Users, user) || !write && slices.Contains(l.Readers, user))
}

// immutable reports whether a key is spelt with an immutable prefix.
func (l Link) immutable(key string) bool {
	return slices.ContainsFunc(l.ImmutablePrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// Config is what a Set needs from its gateway.
type Config struct {
	Links  []Link
	Region string
	// Dial must return TCP connections that have a SetLinger method.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Shape chooses the layout in memory of an object of that size.
	Shape func(size int64) stripe.Shape
	// Pace waits until so many bytes may pass through the gateway.
	Pace func(ctx context.Context, bytes int64)
	// AskOthers returns what Set.Origin returns on any other gateway.
	AskOthers func(ctx context.Context, content stripe.ContentID) string
	// InMemory reports whether a stripe can be read without the bucket.
	InMemory func(ctx context.Context, s stripe.Stripe) bool
	// Join is keylock.Join.
	Join func(ctx context.Context, names []string, effect string, canGetOn func() bool) (Hold, error)
	// Note and SetNote keep a text under a name in the catalog. No other text replaces it.
	Note    func(ctx context.Context, name string) (string, error)
	SetNote func(ctx context.Context, name, text string) error
	// ReplaceNote is catalog.ReplaceNote.
	ReplaceNote func(ctx context.Context, name, old, text string) error
	Spool       *spool.Disk
	// MaxKept, unless it is 0, replaces the most bytes of a body that are kept there. It is for tests.
	MaxKept int64
	Logger  *slog.Logger
}

// Set is a gateway's linked buckets. It is safe for concurrent use. A nil Set has none.
type Set struct {
	config  Config
	buckets []*Bucket
	origins origins
}

// Bucket is one linked bucket.
type Bucket struct {
	Link
	set         *Set
	onS3        bool    // see server.go
	root        url.URL // of the bucket itself
	credentials aws.CredentialsProvider
	signer      *v4.Signer
	transport   *http.Transport
	clock       clock
	complaints  rate.Sometimes
	spares      chan struct{}               // has a value for each spare GET
	batches     *semaphore.Weighted         // of keys. See batch.go
	remembered  *lru.Cache[string, *Object] // by key, and only under immutable prefixes

	declaration atomic.Pointer[declaration] // see prefixes.go

	// See young.go.
	knownSince *lru.Cache[string, time.Time] // by date and key

	// See turn.go.
	heard  atomic.Pointer[time.Time]
	probes rate.Sometimes

	// See vet.go.
	vetted    chan struct{}
	shutOutAt atomic.Pointer[time.Time]
	vettedBy  atomic.Pointer[string] // the key that was read
	failed    chan struct{}
	trouble   atomic.Pointer[error]
}

// New checks the links, without contacting any bucket.
func New(ctx context.Context, c Config) (*Set, error) {
	s := &Set{config: c, origins: origins{held: map[stripe.ContentID]*heldOrigin{}}}
	s.origins.recent, _ = simplelru.NewLRU[stripe.ContentID, string](recentOrigins, nil) // fails only for a size of 0
	for _, l := range c.Links {
		b, err := s.newBucket(ctx, l)
		if err != nil {
			return nil, fmt.Errorf("linked bucket %q: %w", l.Bucket, err)
		}
		s.buckets = append(s.buckets, b)
	}
	return s, nil
}

func (s *Set) newBucket(ctx context.Context, l Link) (*Bucket, error) {
	if err := l.check(); err != nil {
		return nil, err
	}
	if s.Find(l.Bucket) != nil {
		return nil, errors.New("it is listed twice")
	}
	onS3, err := l.checkServer()
	if err != nil {
		return nil, err
	}
	l.Region = cmp.Or(l.Region, s.config.Region)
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
	if l.AccessKey != "" {
		return b, nil
	}
	found, err := awsconfig.Load(ctx, config.WithRegion(l.Region), config.WithSharedConfigProfile(l.Profile))
	b.credentials = found.Credentials
	return b, err
}

func (s *Set) bucketAt(l Link, root url.URL, onS3 bool) *Bucket {
	remembered, _ := lru.New[string, *Object](immutableObjects) // fails only for a size of 0
	b := &Bucket{
		Link: l, set: s, root: root, transport: newTransport(s.config.Dial), remembered: remembered, onS3: onS3,
		vetted: make(chan struct{}), failed: make(chan struct{}, 1), spares: make(chan struct{}, maxSpares),
		credentials: credentials.NewStaticCredentialsProvider(l.AccessKey, l.SecretKey, ""),
		signer:      v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }),
		complaints:  rate.Sometimes{Interval: complaintGap}, probes: rate.Sometimes{Interval: probeGap},
		batches: semaphore.NewWeighted(lockedAtOnce),
	}
	b.declaration.Store(new(declaration))
	b.heard.Store(new(time.Time))
	b.knownSince, _ = lru.New[string, time.Time](recentFiles)
	return b
}

// All returns the buckets in the operator's order.
func (s *Set) All() []*Bucket {
	if s == nil {
		return nil
	}
	return s.buckets
}

// Find returns nil if no linked bucket has that name.
func (s *Set) Find(name string) *Bucket {
	for _, b := range s.All() {
		if b.Bucket == name {
			return b
		}
	}
	return nil
}

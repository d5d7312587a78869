// Package linked makes existing buckets appear at Mayfly's endpoint. Such a bucket stays
// the truth: Mayfly keeps nothing about it in its own bucket or in its catalog.
//
// It guarantees that:
//   - a read is never stale. Each one asks the bucket what its key holds now, and fails if the
//     bucket does not answer. Only a key under an immutable prefix is spared that (object.go);
//   - a read never mixes versions. Memory holds an object under an id that is derived from all
//     that tells it from other versions, and bytes from the bucket count only if they come
//     with the same marks (origin.go);
//   - a change is sent once, and the bucket gets its last byte only when the caller has vouched
//     for all of it, so a wrong body never becomes an object (upload.go);
//   - nothing is changed unless a client asked for it. The collector has no way into this package;
//   - a bucket is used only once it is known not to be Mayfly's own (Bucket.Vet);
//   - no answer that is passed on tells a client of the link's credentials (send.go).
//
// Who may use a link is decided by the caller, from its Users and Readers.
// See docs/guide/linked-buckets.md and journal/linked-buckets.md.
package linked

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// vetWait is how long a request waits for Vet, which a gateway that has just started is still running.
const vetWait = 5 * time.Second

// ErrOwnBucket means that a link leads to the bucket in which Mayfly keeps its own data.
var ErrOwnBucket = errors.New("the store's own bucket cannot be linked")

// Link is one entry of the operator's file.
type Link struct {
	// Bucket is its name, both where it is and at Mayfly's endpoint.
	Bucket   string `json:"bucket"`
	Endpoint string `json:"endpoint,omitempty"` // empty means AWS itself
	Region   string `json:"region,omitempty"`   // empty means the gateway's

	// Without a key, credentials are found as every AWS program finds them, in Profile if it is given.
	AccessKey string `json:"access_key,omitempty"`
	SecretKey string `json:"secret_key,omitempty"`
	Profile   string `json:"profile,omitempty"`

	// Users may read and write, and Readers may only read. Both are names from the users file.
	Users   []string `json:"users,omitempty"`
	Readers []string `json:"readers,omitempty"`
	// ImmutablePrefixes are where the operator promises that no object is replaced or deleted.
	ImmutablePrefixes []string `json:"immutable_prefixes,omitempty"`
}

// Load reads a JSON list of links. A field that it does not know is an error, since a
// misspelt endpoint would otherwise mean AWS.
func Load(path string) (links []Link, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return links, decoder.Decode(&links)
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

// Immutable reports whether a key is under an immutable prefix.
func (l Link) Immutable(key string) bool {
	return slices.ContainsFunc(l.ImmutablePrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// Config is what a Set needs from its gateway.
type Config struct {
	Links  []Link
	Region string
	Dial   func(ctx context.Context, network, address string) (net.Conn, error)
	// Shape chooses the layout in memory of an object of that size.
	Shape func(size int64) stripe.Shape
	// Pace waits until so many bytes may pass through the gateway.
	Pace func(ctx context.Context, bytes int64)
	// AskOthers returns what Set.Origin returns on any other gateway.
	AskOthers func(ctx context.Context, content stripe.ContentID) string
	Logger    *slog.Logger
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
	root        url.URL // of the bucket itself
	credentials aws.CredentialsProvider
	signer      *v4.Signer
	transport   *http.Transport
	vetted      chan struct{}
	complaints  rate.Sometimes
	immutable   *lru.Cache[string, *Object] // by key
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
	immutable, _ := lru.New[string, *Object](immutableObjects) // fails only for a size of 0
	b := &Bucket{
		immutable: immutable,
		Link:      l, set: s, root: endpoint.URI, transport: newTransport(s.config.Dial), vetted: make(chan struct{}),
		credentials: credentials.NewStaticCredentialsProvider(l.AccessKey, l.SecretKey, ""),
		signer:      v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }),
		complaints:  rate.Sometimes{Interval: complaintGap},
	}
	if l.AccessKey != "" {
		return b, nil
	}
	found, err := config.LoadDefaultConfig(ctx, config.WithRegion(l.Region), config.WithSharedConfigProfile(l.Profile))
	b.credentials = found.Credentials
	return b, err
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

// Vet opens the bucket for use, unless it holds the store's id under the key where the store's own
// bucket does. That finds the store's bucket under any name and at any endpoint. After an error
// other than ErrOwnBucket it should be called again, but never after it has succeeded.
func (b *Bucket) Vet(ctx context.Context, key, storeID string) error {
	const mostRead = 1 << 20 // the record is far smaller
	answer, err := b.ask(ctx, Request{Method: http.MethodGet, Key: key})
	if err == nil {
		defer answer.Body.Close()
		record, err := io.ReadAll(io.LimitReader(answer.Body, mostRead))
		if err != nil {
			return err
		}
		if bytes.Contains(record, []byte(storeID)) {
			return ErrOwnBucket
		}
	}
	// S3 answers 403 for an absent key if the credentials may not list the whole bucket.
	if status := statusOf(err); err != nil && status != http.StatusNotFound && status != http.StatusForbidden {
		return err
	}
	close(b.vetted)
	return nil
}

func (b *Bucket) awaitVetted(ctx context.Context) error {
	select {
	case <-b.vetted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(vetWait):
		return fmt.Errorf("%w: linked bucket %s has not been checked yet", object.ErrUnavailable, b.Bucket)
	}
}

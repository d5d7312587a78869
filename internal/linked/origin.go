package linked

// This file lets the data path serve a linked object as it serves any other.
//
// The data path relies on ids whose bytes never change, but anybody may replace a linked object at
// any time. So an object's id is a hash of its origin: where it is, and the marks that tell it from
// every other version of its key. A new version has a new id, and the old one ages out of memory.
//
// An id does not say where its bytes are, so each gateway remembers origins. It learns one by looking
// the key up, from an agent's ticket, or, when it has to rebuild a stripe, from another gateway.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// recentOrigins is how many origins a gateway remembers, beyond those being read.
// An origin is about 300 bytes, and 1.3 kB with the longest key.
const recentOrigins = 20_000

var errUnknownOrigin = errors.New("no gateway remembers where this linked object is")

// origin is one version of one key.
type origin struct {
	Bucket, Place, Key string
	marks
	// Checksum tells apart even two bodies with one MD5, but S3 does not send it with a range.
	Checksum string
	Shape    stripe.Shape
	Doubt    string `json:",omitempty"` // see doubtHeader
}

// marks are what the bucket says of a version in every answer, whether to a HEAD or for a range.
type marks struct {
	ETag, Modified, VersionID string
	Size                      int64
}

func marksOf(h http.Header, size int64) marks {
	return marks{ETag: h.Get("ETag"), Modified: h.Get("Last-Modified"), VersionID: h.Get("X-Amz-Version-Id"), Size: size}
}

// isLike reports whether the bucket has said the same of two origins.
func (o origin) isLike(other origin) bool {
	o.Doubt = other.Doubt
	return o == other
}

func (o origin) encode() string {
	text, _ := json.Marshal(o) // strings and numbers always encode
	return string(text)
}

func contentOf(encodedOrigin string) stripe.ContentID {
	sum := sha256.Sum256([]byte(encodedOrigin))
	return stripe.ContentID(sum[:])
}

// origins has the encoded origins that are being read, and the latest others.
type origins struct {
	mu     sync.Mutex
	held   map[stripe.ContentID]*heldOrigin
	recent *simplelru.LRU[stripe.ContentID, string]
}

type heldOrigin struct {
	encoded string
	readers int
}

// Hold makes an origin's bytes readable until release, and probably for a while after.
// release may be called more than once.
func (s *Set) Hold(encodedOrigin string) (release func()) {
	o := &s.origins
	content := contentOf(encodedOrigin)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.held[content] == nil {
		o.held[content] = &heldOrigin{encoded: encodedOrigin}
	}
	held := o.held[content]
	held.readers++
	return sync.OnceFunc(func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		held.readers--
		if held.readers == 0 {
			delete(o.held, content)
			o.recent.Add(content, encodedOrigin)
		}
	})
}

// learn makes an origin's bytes readable, probably for a while.
func (s *Set) learn(encodedOrigin string) {
	release := s.Hold(encodedOrigin)
	release()
}

// Origin returns the encoded origin of a content, or the latest of a key (sightings.go), or "" if this gateway does not know it.
func (s *Set) Origin(content stripe.ContentID) string {
	o := &s.origins
	o.mu.Lock()
	defer o.mu.Unlock()
	if held := o.held[content]; held != nil {
		return held.encoded
	}
	encoded, _ := o.recent.Peek(content)
	return cmp.Or(encoded, s.sightings.originOf(content))
}

// BucketOf returns the name of the bucket that has a content, or "" if this gateway does not know it.
func (s *Set) BucketOf(content stripe.ContentID) string {
	var o origin
	_ = json.Unmarshal([]byte(s.Origin(content)), &o) // it leaves the name empty
	return o.Bucket
}

// LeadsTo reports whether an origin is at this link's endpoint, and not at another that had its name.
func (b *Bucket) LeadsTo(encodedOrigin string) bool {
	var o origin
	_ = json.Unmarshal([]byte(encodedOrigin), &o) // it leaves the place empty
	return o.Place == b.root.String()
}

func (s *Set) findOrigin(ctx context.Context, content stripe.ContentID) (o origin, err error) {
	encoded := s.Origin(content)
	if encoded == "" {
		encoded = s.config.AskOthers(ctx, content)
		if contentOf(encoded) != content {
			return o, errUnknownOrigin
		}
		s.learn(encoded)
	}
	err = json.Unmarshal([]byte(encoded), &o)
	return o, err
}

// ReadStripe streams the object bytes [from, to) of a stripe from the bucket. It fails with object.ErrChanged
// if the bucket no longer gives out the version that the stripe belongs to.
func (s *Set) ReadStripe(ctx context.Context, st stripe.Stripe, from, to int) (io.ReadCloser, error) {
	id := st.ID
	o, err := s.findOrigin(ctx, id.Content)
	if err != nil {
		return nil, err
	}
	b := s.Find(o.Bucket)
	if b == nil || b.root.String() != o.Place {
		return nil, fmt.Errorf("%s is not linked on this gateway", o.Place)
	}
	first := int64(id.Index)*stripe.LinkedBlob(id.Content, o.Size, o.Shape).Stride() + int64(from)
	return b.readVersion(ctx, o, first, int64(to-from))
}

// readVersion streams a range of one version, for as long as the bucket has that.
func (b *Bucket) readVersion(ctx context.Context, o origin, first, length int64) (io.ReadCloser, error) {
	body, err := b.readSettled(ctx, o, nil, first, length)
	if !errors.Is(err, object.ErrChanged) {
		return body, err
	}
	b.remembered.Remove(o.Key) // in case the promise of an immutable prefix was broken
	if !o.versioned() {
		return nil, err
	}
	now, why := b.Lookup(ctx, o.Key)
	if why == nil && now.origin.VersionID == o.VersionID { // its file was rewritten in place
		return nil, err
	}
	if why != nil && !errors.Is(why, object.ErrNoSuchKey) {
		return nil, why
	}
	// A versioned bucket still has the bytes. Naming the version needs a right that the link may lack, so it comes second.
	return b.readSettled(ctx, o, url.Values{"versionId": {o.VersionID}}, first, length)
}

func (m marks) versioned() bool { return m.VersionID != "" && m.VersionID != "null" }

// readRange does not rely on the bucket to honour If-Match or Range, but checks what it says that it sends.
// A refusal that is not about the version, as for an archived object, is both object.ErrChanged and the bucket's Refusal.
func (b *Bucket) readRange(ctx context.Context, o origin, r Request, first, length int64) (*http.Response, error) {
	bytes := fmt.Sprintf("%d-%d", first, first+length-1)
	r.Method = http.MethodGet
	r.Key = o.Key
	r.ofVersion = true
	r.Header = http.Header{"Range": {"bytes=" + bytes}}
	if o.ETag != "" {
		r.Header.Set("If-Match", o.ETag)
	}
	answer, err := b.Ask(ctx, r)
	switch status := statusOf(err); {
	case r.Query == nil && (status == http.StatusForbidden || status == http.StatusBadRequest):
		return nil, fmt.Errorf("%w: %w", object.ErrChanged, err)
	case status != 0:
		return nil, fmt.Errorf("%w: %v", object.ErrChanged, err)
	}
	if err != nil {
		return nil, err
	}
	whole := answer.StatusCode == http.StatusOK && length == o.Size
	sameRange := whole || answer.Header.Get("Content-Range") == fmt.Sprintf("bytes %s/%d", bytes, o.Size)
	got := marksOf(answer.Header, o.Size)
	if r.Query != nil { // versitygw dates a version anew when it is replaced
		got.Modified = o.Modified
	}
	if !got.versioned() && !o.versioned() { // it is called "null" once the bucket has versions
		got.VersionID = o.VersionID
	}
	if !sameRange || answer.ContentLength != length || got != o.marks {
		answer.Body.Close()
		return nil, object.ErrChanged
	}
	return answer, nil
}

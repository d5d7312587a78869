// Package kms holds writers to the encryption that the bucket applies (Offer), and stops memory
// from serving bytes whose KMS key has been disabled (Guard).
//
// Memory holds plain bytes, and only the bucket can tell whether their key still works. So a read goes ahead
// only if, within the last Bound, the bucket has stored those bytes or has let this gateway read one of them.
// Otherwise it asks first. Bytes that are read often are asked about early, in the background.
//
// Only the bucket's refusal of the key refuses a read. If the bucket fails or is silent, its last
// answer stands, since reads from memory must outlast an outage. A write has no such excuse (require.go).
//
// See journal/bugs/memory-outlasts-a-disabled-key.md.
package kms

import (
	"context"
	"errors"
	"math/big"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	// Bound is for how long the bucket's consent lasts.
	Bound = 2 * time.Minute
	// A read waits until its question is patience old. If no answer has come, then for outageTime that is briefPatience,
	// which is enough if only one object or server is silent. Meanwhile at most maxUnanswered questions are under way.
	patience      = 2 * time.Second
	briefPatience = 250 * time.Millisecond
	outageTime    = 10 * time.Second
	maxUnanswered = 256
	// askEvery limits the questions about one content, while the bucket refuses or fails.
	askEvery = 2 * time.Second
	// maxContents take 15 MB, or 40 if all have been surveyed, by calculation. One that is forgotten is asked about again.
	maxContents = 50_000
)

// Checker remembers the answers of one bucket.
type Checker struct {
	mu          sync.Mutex
	contents    *simplelru.LRU[stripe.ContentID, *answers]
	silentUntil time.Time
	unanswered  int
	surveys     singleflight.Group // by segment
}

// answers is what the bucket has said of one content.
type answers struct {
	allowed time.Time     // when the last question that succeeded was sent
	refused bool          // since then
	ended   time.Time     // the last question, whatever its outcome
	pending chan struct{} // nil unless a question is under way, and closed when it ends
	asked   time.Time     // when that was sent

	// See survey.go.
	surveyed     big.Int // a bit for each stripe
	surveyFailed time.Time
	samples      map[string]string // a segment for each key
	sampled      time.Time         // when a refused one was last added. An earlier question has left that out
}

// New returns a Checker that has heard nothing yet.
func New() *Checker {
	contents, _ := simplelru.NewLRU[stripe.ContentID, *answers](maxContents, nil) // fails only for a size of 0
	return &Checker{contents: contents}
}

// Check fails with object.ErrKeyRefused if content may not be served. age is how long ago the bucket
// stored it, or Bound if that is unknown. ask reads some of it from the bucket, and may outlast the call.
func (c *Checker) Check(ctx context.Context, content stripe.ContentID, age time.Duration, ask func(context.Context) error) error {
	known, awaited, wait := c.begin(content, age, ask)
	silent := false
	if awaited != nil && wait > 0 {
		select {
		case <-awaited:
		case <-time.After(wait):
			silent = true
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if silent {
		c.silentUntil = time.Now().Add(outageTime)
	}
	if known.refused {
		return object.ErrKeyRefused
	}
	return nil
}

// begin sends a question if one is due. awaited is nil unless the read must wait for it.
func (c *Checker) begin(content stripe.ContentID, age time.Duration, ask func(context.Context) error) (known *answers, awaited <-chan struct{}, wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	known, found := c.contents.Get(content)
	if !found { // a content is remembered only once it is asked about
		known = &answers{}
	}
	age = min(age, time.Since(known.allowed))
	if known.refused {
		age = Bound
	}
	if age < Bound/2 || c.hasAskedEnough() {
		return known, nil, 0
	}
	if known.pending == nil && time.Since(known.ended) >= askEvery {
		known.pending = make(chan struct{})
		known.asked = time.Now()
		c.unanswered++
		c.contents.Add(content, known)
		go c.hear(known, ask)
	}
	if age < Bound {
		return known, nil, 0
	}
	return known, known.pending, c.patience() - time.Since(known.asked)
}

// The caller of these two holds c.mu.

func (c *Checker) patience() time.Duration {
	if time.Now().Before(c.silentUntil) {
		return briefPatience
	}
	return patience
}

func (c *Checker) hasAskedEnough() bool {
	return c.unanswered >= maxUnanswered && time.Now().Before(c.silentUntil)
}

func (c *Checker) hear(known *answers, ask func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), outageTime)
	defer cancel()
	sent := time.Now()
	err := ask(ctx)

	c.mu.Lock()
	defer c.mu.Unlock()
	c.record(known, sent, err)
	c.unanswered--
	known.ended = time.Now()
	close(known.pending)
	known.pending = nil
}

// record notes the outcome of a question. The caller holds c.mu.
func (c *Checker) record(known *answers, sent time.Time, err error) {
	refused := errors.Is(err, object.ErrKeyRefused)
	allowed := err == nil && !sent.Before(known.sampled)
	if allowed {
		known.allowed = sent
	}
	if allowed || refused {
		known.refused = refused
		c.silentUntil = time.Time{}
	}
}

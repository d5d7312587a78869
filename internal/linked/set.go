package linked

// This file keeps a gateway's links in step with its file.
//
// A link that has changed in any way becomes a new Bucket, which is checked anew. Requests that have begun go on with the
// old one. A link that is added is hidden until the gateway has reserved its name, since it would otherwise hide a bucket.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"mayfly/internal/base/strictjson"
	"mayfly/internal/stripe"
)

// Buckets are a gateway's links at one moment, in the operator's order.
type Buckets []*Bucket

// Find returns nil if none has that name.
func (buckets Buckets) Find(name string) *Bucket {
	for _, b := range buckets {
		if b.Bucket == name {
			return b
		}
	}
	return nil
}

// New checks the links, without contacting any bucket.
func New(ctx context.Context, c Config) (*Set, error) {
	s := &Set{
		config: c, origins: origins{held: map[stripe.ContentID]*heldOrigin{}},
		taken: semaphore.NewWeighted(takenAtOnce), spares: semaphore.NewWeighted(maxSpares),
	}
	s.origins.recent, _ = simplelru.NewLRU[stripe.ContentID, string](recentOrigins, nil) // fails only for a size of 0
	s.sealed, _ = lru.New[string, struct{}](recentFiles)
	s.listed.Store(new(Buckets))
	if err := s.replace(ctx, c.Links); err != nil {
		return nil, err
	}
	for _, b := range s.Listed() { // a gateway that starts exits if a name is taken
		b.Show()
	}
	return s, nil
}

// Listed returns the links of the file, hidden or not.
func (s *Set) Listed() Buckets {
	if s == nil {
		return nil
	}
	return *s.listed.Load()
}

// All returns the links that clients can use.
func (s *Set) All() Buckets {
	listed := s.Listed()
	isHidden := func(b *Bucket) bool { return b.hidden.Load() }
	if slices.ContainsFunc(listed, isHidden) {
		return slices.DeleteFunc(slices.Clone(listed), isHidden)
	}
	return listed
}

// Find is All().Find.
func (s *Set) Find(name string) *Bucket { return s.All().Find(name) }

// Show lets clients find a link, once its name is reserved.
func (b *Bucket) Show() { b.hidden.Store(false) }

// Close has a link that cannot be served hidden, and reported as trouble.
func (b *Bucket) Close(why error) {
	b.hidden.Store(true)
	b.trouble.Store(&why)
}

// Follow takes in one reading of the file, and reports whether that is sound. A file that could not be read changes
// nothing. Neither does a broken one, unless it is settled, and so is not being written. Follow must not be called concurrently.
func (s *Set) Follow(ctx context.Context, text []byte, readErr error, settled bool) (sound bool) {
	var links []Link
	err := readErr
	if err == nil {
		err = strictjson.Unmarshal(text, &links)
	}
	if err == nil {
		err = s.replace(ctx, links)
	}
	if err != nil && readErr == nil && settled {
		var inForce []Link
		for _, b := range s.Listed() {
			inForce = append(inForce, b.Link)
		}
		err = errors.Join(err, s.replace(ctx, stillListed(inForce, text)))
	}
	s.fileFault.Store(&err)
	return err == nil
}

// replace changes nothing if it fails.
func (s *Set) replace(ctx context.Context, links []Link) error {
	var buckets Buckets
	for _, l := range links {
		if buckets.Find(l.Bucket) != nil {
			return fmt.Errorf("linked bucket %q: it is listed twice", l.Bucket)
		}
		l.Region = cmp.Or(l.Region, s.config.Region)
		b := s.Listed().Find(l.Bucket)
		if b == nil || !reflect.DeepEqual(b.Link, l) {
			hidden := b == nil || b.hidden.Load()
			var err error
			if b, err = s.newBucket(ctx, l); err != nil {
				return fmt.Errorf("linked bucket %q: %w", l.Bucket, err)
			}
			b.hidden.Store(hidden)
		}
		buckets = append(buckets, b)
	}
	s.listed.Store(&buckets)
	return nil
}

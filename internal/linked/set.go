package linked

// This file keeps a gateway's links in step with its file.
//
// A link whose users or readers change stays the Bucket that it was, so that needs neither its bucket nor its credentials.
// One that changes in any other way becomes a new Bucket, which is checked anew. Requests that have begun go on with the
// old one. A link that is added is hidden until the gateway has reserved its name, since it would otherwise hide a bucket.
//
// Only a sound file removes a link. One that a broken or missing file does not vouch for is hidden, and
// keeps its name, since its objects would otherwise seem not to exist.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"mayfly/internal/base/rightsfile"
	"mayfly/internal/object"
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
	if c.Recall == nil {
		c.Recall = func(context.Context, Recollection) Recalled { return Recalled{} }
	}
	s := &Set{
		config: c, origins: origins{held: map[stripe.ContentID]*heldOrigin{}},
		taken: semaphore.NewWeighted(takenAtOnce), spares: semaphore.NewWeighted(maxSpares),
	}
	s.origins.recent, _ = simplelru.NewLRU[stripe.ContentID, string](recentOrigins, nil) // fails only for a size of 0
	s.sightings.recent, _ = simplelru.NewLRU[stripe.ContentID, sighting](recentOrigins, nil)
	s.listed.Store(new(Buckets))
	if err := s.replace(ctx, c.Links); err != nil {
		return nil, err
	}
	for _, b := range s.Listed() { // a gateway that starts exits if a name is taken
		b.Show()
	}
	s.file = rightsfile.NewFollower(c.Links, rightsfile.Rights[Link]{Replace: s.replace, Restrict: s.admitOnly, Suspend: func() { s.admitOnly(nil) }})
	return s, nil
}

// File returns what keeps the set in step with the operator's file.
func (s *Set) File() *rightsfile.Follower[Link] { return s.file }

// Listed returns the links of the last sound file, hidden or not.
func (s *Set) Listed() Buckets {
	if s == nil {
		return nil
	}
	return *s.listed.Load()
}

// All returns the links that clients can use.
func (s *Set) All() Buckets {
	listed := s.Listed()
	if slices.ContainsFunc(listed, (*Bucket).isHidden) {
		return slices.DeleteFunc(slices.Clone(listed), (*Bucket).isHidden)
	}
	return listed
}

func (b *Bucket) isHidden() bool { return b.hidden.Load() || b.admitted.Load() == nil }

// Failing returns the links that this gateway lists, but cannot serve.
func (s *Set) Failing() Buckets {
	return slices.DeleteFunc(slices.Clone(s.Listed()), func(b *Bucket) bool { return !b.isHidden() && !b.Troubled() })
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

// Admits reports whether a user may now read, or with write, also change objects.
func (b *Bucket) Admits(user string, write bool) bool {
	l := b.admitted.Load()
	return l != nil && l.Admits(user, write)
}

// Admitted returns the names of its users and readers, in a new slice.
func (b *Bucket) Admitted() []string {
	if l := b.admitted.Load(); l != nil {
		return slices.Concat(l.Users, l.Readers)
	}
	return nil
}

// CheckPlace fails if the link's name now leads to another endpoint, where a change of this bucket would not be seen.
func (b *Bucket) CheckPlace() error {
	if now := b.set.Listed().Find(b.Bucket); now != nil && now.root.String() != b.root.String() {
		return fmt.Errorf("%w: linked bucket %s has been pointed elsewhere", object.ErrUnavailable, b.Bucket)
	}
	return nil
}

// replace changes nothing if it fails.
func (s *Set) replace(ctx context.Context, links []Link) error {
	var buckets Buckets
	for i, l := range links {
		if buckets.Find(l.Bucket) != nil {
			return l.fault(i, errListedTwice)
		}
		b, err := s.bucketFor(ctx, l)
		if err != nil {
			return l.fault(i, err)
		}
		buckets = append(buckets, b)
	}
	s.listed.Store(&buckets)
	s.admitOnly(links)
	return nil
}

// bucketFor checks a link, and returns the Bucket that it has already, or else a new one.
func (s *Set) bucketFor(ctx context.Context, l Link) (*Bucket, error) {
	l.Region = cmp.Or(l.Region, s.config.Region)
	if err := l.check(); err != nil {
		return nil, err
	}
	if l.Bucket == s.config.OwnBucket {
		return nil, ErrOwnBucket
	}
	onS3, err := l.checkServer()
	if err != nil {
		return nil, err
	}
	old := s.Listed().Find(l.Bucket)
	if old != nil && old.sameButForNames(l) {
		return old, nil
	}
	b, err := s.newBucket(ctx, l, onS3)
	if err != nil {
		return nil, err
	}
	b.hidden.Store(old == nil || old.hidden.Load())
	return b, nil
}

// admitOnly gives each bucket the users and readers that it has in links, and hides those that are not among them.
func (s *Set) admitOnly(links []Link) {
	byName := map[string]*Link{}
	for _, l := range links {
		byName[l.Bucket] = &l
	}
	for _, b := range s.Listed() {
		b.admitted.Store(byName[b.Bucket])
	}
}

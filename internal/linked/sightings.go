package linked

// This file remembers what each key held when it was last looked up, so that a read need not make two trips to the
// bucket in a row. A sighting is only a guess at which bytes are worth fetching. No client is given anything on its word.

import (
	"cmp"
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"mayfly/internal/base/owntime"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// guessTime is how long a read waits to hear whether another gateway has seen its key. That takes about a millisecond on idle cores.
const guessTime = 15 * time.Millisecond

type sightings struct {
	mu     sync.Mutex
	recent *simplelru.LRU[stripe.ContentID, sighting] // by idOfKey
}

type sighting struct {
	origin string // encoded, or empty
	reads  int    // that have found none here
}

// idOfKey is no content's id, so Set.Origin can take either.
func (b *Bucket) idOfKey(key string) stripe.ContentID {
	return contentOf(b.root.String() + " " + b.Bucket + " " + key)
}

func (s *sightings) change(id stripe.ContentID, change func(*sighting)) sighting {
	s.mu.Lock()
	defer s.mu.Unlock()
	seen, _ := s.recent.Get(id)
	change(&seen)
	s.recent.Add(id, seen)
	return seen
}

func (s *sightings) originOf(id stripe.ContentID) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	seen, _ := s.recent.Peek(id)
	return seen.origin
}

// noteSighting takes what a key was found to hold, with its checksum.
func (b *Bucket) noteSighting(key string, found *Object) {
	origin := ""
	if !found.Young && !found.Archived() {
		origin = found.Origin
	}
	b.set.sightings.change(b.idOfKey(key), func(s *sighting) { s.origin = origin })
}

// NoteAbsent makes the next read of a key count as its first. htslib asks for two absent indexes in every query.
func (b *Bucket) NoteAbsent(key string) {
	b.set.sightings.change(b.idOfKey(key), func(s *sighting) { *s = sighting{} })
}

// Guess returns what a key probably holds, with only its blob and its Origin, or nil.
//
// For so many first reads of the key here, it also asks the other gateways. If none has seen the key, it is unseen, and
// memory is unlikely to have its bytes.
func (b *Bucket) Guess(ctx context.Context, key string, firstReads int) (guess *Object, unseen bool) {
	id := b.idOfKey(key)
	seen := b.set.sightings.change(id, func(s *sighting) { s.reads++ })
	if seen.origin == "" && seen.reads <= firstReads {
		asking, cancel := owntime.WithTimeout(ctx, guessTime)
		defer cancel()
		heard := b.set.config.AskOthers(asking, id)
		seen = b.set.sightings.change(id, func(s *sighting) { s.origin = cmp.Or(s.origin, heard) })
		unseen = seen.origin == "" && asking.Err() == nil
	}
	if unseen && b.covers(key) {
		_, err := b.declared(ctx) // what the answer's date means depends on it
		unseen = err == nil && !b.Troubled()
	}
	return b.objectAt(key, seen.origin), unseen
}

// Sighted returns the version that an answer for a range was of, as a lookup has named it, or nil if none has of late.
// It has only its blob and its Origin.
func (b *Bucket) Sighted(passed *Object) *Object {
	key := passed.Version.Key
	if found := b.objectAt(key, b.set.sightings.originOf(b.idOfKey(key))); found != nil && found.origin.marks == passed.origin.marks {
		return found
	}
	return nil
}

// Remembers reports whether a lookup of a key may need no request.
func (b *Bucket) Remembers(key string) bool { return b.covers(key) && b.remembered.Contains(key) }

func (b *Bucket) objectAt(key, encoded string) *Object {
	var o origin
	if json.Unmarshal([]byte(encoded), &o) != nil || o.Size <= 0 || o.Key != key || o.Bucket != b.Bucket {
		return nil
	}
	blob := stripe.LinkedBlob(contentOf(encoded), o.Size, o.Shape)
	return &Object{Version: object.Version{Key: key, Size: o.Size, Content: blob.Content, Blobs: []stripe.Blob{blob}}, Origin: encoded, origin: o}
}

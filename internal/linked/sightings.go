package linked

// This file remembers what each key held when it was last looked up, so that a read need not make two trips to the
// bucket in a row. A sighting is only a guess at which bytes are worth fetching. No client is given anything on its word.

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// guessTime is how long a read waits to hear whether another gateway has seen its key. That takes about a millisecond.
const guessTime = 5 * time.Millisecond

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

// noteSighting takes what a key was found to hold, with its checksum, or nil.
func (b *Bucket) noteSighting(key string, found *Object) {
	origin := ""
	if found != nil && !found.Young && !found.Archived() {
		origin = found.Origin
	}
	b.set.sightings.change(b.idOfKey(key), func(s *sighting) { s.origin = origin })
}

// Guess returns what a key probably holds, with only its blob and its Origin, or nil.
//
// For so many first reads of the key here, it also asks the other gateways. If none has seen the key, it is unseen, and
// memory is unlikely to have its bytes.
func (b *Bucket) Guess(ctx context.Context, key string, firstReads int) (guess *Object, unseen bool) {
	id := b.idOfKey(key)
	seen := b.set.sightings.change(id, func(s *sighting) { s.reads++ })
	if seen.origin == "" && seen.reads <= firstReads {
		ctx, cancel := context.WithTimeout(ctx, guessTime)
		defer cancel()
		seen.origin = b.set.config.AskOthers(ctx, id)
		unseen = seen.origin == "" && ctx.Err() == nil
	}
	var o origin
	if json.Unmarshal([]byte(seen.origin), &o) != nil || o.Size <= 0 || o.Key != key || o.Bucket != b.Bucket {
		return nil, unseen
	}
	blob := stripe.LinkedBlob(contentOf(seen.origin), o.Size, o.Shape)
	return &Object{Version: object.Version{Key: key, Size: o.Size, Content: blob.Content, Blobs: []stripe.Blob{blob}}, Origin: seen.origin}, false
}

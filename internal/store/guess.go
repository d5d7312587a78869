package store

import (
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"mayfly/internal/base/fair"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// guessMemory is roughly the bytes that guesses take: enough for 20,000 objects of
// 24 parts at the least. It is a round number that was not measured.
const guessMemory = 48 << 20

// Guess is what a key held when this gateway last looked it up, as for a HEAD.
// It cannot be read from:
// it only starts fetches, which a Reading shares if it wants the same blobs.
type Guess struct {
	Size  int64
	blobs []stripe.Blob
	tier  Tier
}

// Guess returns at once what a Get of the key will probably find, if that has
// bytes to fetch.
func (s *Store) Guess(bucket, key string) (g Guess, ok bool) {
	g, ok = s.guesses.get(name{bucket, key})
	g.tier = s.tier
	return g, ok
}

// Prefetch starts on the first bytes of a range. Call stop once the real read has
// begun, or will not.
func (g Guess) Prefetch(user fair.User, offset, length int64, intent Intent) (stop func()) {
	return g.tier.Prefetch(user, g.blobs, offset, length, intent)
}

type name struct{ bucket, key string }

// guesses holds the most recently used, up to guessMemory.
type guesses struct {
	mu     sync.Mutex
	byName *simplelru.LRU[name, Guess]
	bytes  int
}

func newGuesses() *guesses {
	gs := &guesses{}
	forget := func(n name, g Guess) { gs.bytes -= weigh(n, g.blobs) }
	gs.byName, _ = simplelru.NewLRU(math.MaxInt, forget) // fails only for a size of 0
	return gs
}

func (gs *guesses) get(n name) (Guess, bool) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	return gs.byName.Peek(n)
}

// learn takes nil for a key that is absent.
func (gs *guesses) learn(n name, v *object.Version) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	old, found := gs.byName.Get(n)
	if found && v != nil && slices.Equal(old.blobs, v.Blobs) { // as after most reads
		return
	}
	gs.byName.Remove(n)
	if v == nil || len(v.Blobs) == 0 {
		return
	}
	// The name may be part of a much longer string, such as a whole request line.
	gs.byName.Add(name{strings.Clone(n.bucket), strings.Clone(n.key)}, Guess{Size: v.Size, blobs: v.Blobs})
	gs.bytes += weigh(n, v.Blobs)
	for gs.bytes > guessMemory {
		gs.byName.RemoveOldest()
	}
}

func weigh(n name, blobs []stripe.Blob) int {
	const perKey, perBlob = 240, 40
	return perKey + len(n.bucket) + len(n.key) + perBlob*len(blobs)
}

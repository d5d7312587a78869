package route

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Health is how fit a gateway is for new work. Lower is better.
type Health int

const (
	// Ready means that it answers promptly and can serve.
	Ready Health = iota
	// Unready means that it answers, but is starting, draining, slow or out of touch with the catalog.
	Unready
	// Silent means that its last probe failed, or that a probe is overdue.
	Silent
)

func (h Health) String() string { return [...]string{"ready", "not ready", "silent"}[h] }

// Gateway is one gateway, as it stood at one moment.
type Gateway struct {
	Address string
	Health  Health

	failing bool // it has been silent or out of touch for longer than an election takes
	lost    bool // it has been silent for so long that waiting is pointless
}

// unfitness puts a gateway that has been failing for seconds behind one that is merely
// busy, and so was late with a probe.
func (g Gateway) unfitness() Health {
	if g.failing {
		return g.Health + Silent
	}
	return g.Health
}

// View is all gateways at one moment. It is never changed.
type View []Gateway

// Key names work that should meet on one gateway.
type Key struct{ object, block uint64 }

// KeyOf returns the key of one numbered block of the object at a path.
func KeyOf(path string, block uint64) Key { return Key{xxhash.Sum64String(path), block} }

// AnyKey returns a key for work that need not meet any other.
func AnyKey() Key { return Key{object: rand.Uint64()} }

// Rank orders the gateways for a key, the fittest first.
//
// Each object puts the gateways in a ring of its own by rendezvous hashing, so all agents
// agree without talking. Block n starts n places round that ring, so consecutive blocks never
// share a gateway until all have one. For example, if an object's ring is C, A, B, then its
// block 4 ranks them A, B, C. If A is unfit, only the blocks that A would have had move.
func (v View) Rank(key Key) View {
	if len(v) == 0 {
		return nil
	}
	score := func(g Gateway) uint64 {
		var pair [16]byte
		binary.BigEndian.PutUint64(pair[:], xxhash.Sum64String(g.Address))
		binary.BigEndian.PutUint64(pair[8:], key.object)
		return xxhash.Sum64(pair[:])
	}
	ring := slices.SortedFunc(slices.Values(v), func(a, b Gateway) int { return cmp.Compare(score(a), score(b)) })
	start := key.block % uint64(len(ring))
	ranked := slices.Concat(ring[start:], ring[:start])
	slices.SortStableFunc(ranked, func(a, b Gateway) int { return cmp.Compare(a.unfitness(), b.unfitness()) })
	return ranked
}

// AnyReady reports whether some gateway is ready.
func (v View) AnyReady() bool {
	return slices.ContainsFunc(v, func(g Gateway) bool { return g.Health == Ready })
}

// Find returns the gateway at an address. One that is not in the view counts as silent.
func (v View) Find(address string) Gateway {
	for _, g := range v {
		if g.Address == address {
			return g
		}
	}
	return Gateway{Address: address, Health: Silent}
}

// Abandons reports whether to stop waiting for a write that a gateway has, and to
// answer 503. That is so if the client's next try would fare better elsewhere, or if
// the gateway is lost or forgotten. One that merely drains is left to finish.
func (v View) Abandons(address string) bool {
	g := v.Find(address)
	return !slices.Contains(v, g) || g.lost || g.failing && v.AnyReady()
}

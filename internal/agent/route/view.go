package route

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Health is how fit a gateway is for new work. Lower is better.
type Health int

const (
	// Ready means that it answers promptly and can serve.
	Ready Health = iota
	// Unready means that it answers, but is starting, draining or out of touch with the catalog.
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
type Key uint64

// KeyOf returns the key of one numbered share of a path, such as a block of an object.
func KeyOf(path string, share uint64) Key {
	return Key(xxhash.Sum64(binary.BigEndian.AppendUint64([]byte(path), share)))
}

// Rank orders the gateways for a key, the fittest first. Equals are ordered by
// rendezvous hashing, so all agents agree without talking, and when a gateway comes
// or goes, only its own share of the keys moves.
func (v View) Rank(key Key) View {
	ranked := slices.Clone(v)
	slices.SortFunc(ranked, func(a, b Gateway) int {
		return cmp.Or(cmp.Compare(a.unfitness(), b.unfitness()), cmp.Compare(KeyOf(a.Address, uint64(key)), KeyOf(b.Address, uint64(key))))
	})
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
// the gateway is lost. One that merely drains is left to finish.
func (v View) Abandons(address string) bool {
	g := v.Find(address)
	return g.lost || g.failing && v.AnyReady()
}

package route

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"mayfly/internal/protocol"
	"mayfly/internal/stripe"
)

// Health is how fit a gateway is for new work. Lower is better.
type Health int

const (
	// Ready means that it answers promptly and can serve.
	Ready Health = iota
	// Unready means that it answers, but is starting, draining, slow or out of touch with the catalog. So is one
	// that has only just become overdue.
	Unready
	// Silent means that its last probe failed, or that a probe is overdue.
	Silent
)

func (h Health) String() string { return [...]string{"ready", "not ready", "silent"}[h] }

// Gateway is one gateway, as it stood at one moment.
type Gateway struct {
	Address string
	Health  Health
	Foreign bool // it is in another zone than the agent

	role      *protocol.Role
	slow      bool // it has found itself far slower than its peers, or they have overtaken it mostOvertaken times
	faltering bool // it has been silent or out of touch for about a second
	failing   bool // it has been silent or out of touch for longer than an election takes
	lost      bool // it has been silent for so long that waiting is pointless
}

// effectiveHealth puts a gateway that has been failing for seconds behind one that is merely
// busy, and so was late with a probe. So it does one in another zone that is not known to be ready.
func (g Gateway) effectiveHealth() Health {
	if g.failing || g.Foreign && g.Health != Ready {
		return g.Health + Silent
	}
	return g.Health
}

// View is all gateways at one moment. It is never changed.
type View []Gateway

// Key names work that should meet on one gateway.
type Key struct {
	object, block uint64
	position      stripe.Position
	positioned    bool
	parts         map[string]int // see Beside
}

// KeyOf returns the key of one numbered block of the object at a path.
func KeyOf(path string, block uint64) Key { return Key{object: xxhash.Sum64String(path), block: block} }

// KeyOfFirst returns the key of a plan's first block.
func KeyOfFirst(path string, plan protocol.Plan) Key {
	key := KeyOf(path, uint64(plan.First))
	if len(plan.Positions) > 0 {
		key.position = plan.Positions[0]
		key.positioned = true
	}
	return key
}

// Beside returns the key of a part that is sent while gateways have so many others from this agent, by address. In each
// zone those that have the fewest rank first. A client sends only a few parts at a time, so if they went
// round blindly, all of them would soon be waiting at the slowest gateway. See journal/slow-nodes.md.
func (k Key) Beside(parts map[string]int) Key {
	k.parts = parts
	return k
}

// AnyKey returns a key for work that need not meet any other.
func AnyKey() Key { return Key{object: rand.Uint64()} }

// Rank orders the gateways for a key: the fittest first, among those the ones in the agent's
// zone, and among those the home of the key's position. All agents of a zone agree without talking.
//
// For the rest, each object puts each zone's gateways in a ring of its own by rendezvous hashing.
// Block n starts n places round that ring, so consecutive parts of an upload never share a gateway
// until all have one. For example, if an object's ring is C, A, B, then its block 4 ranks them A, B, C.
// If A is unfit, only the blocks that A would have had move.
//
// Each object orders the other zones too. So a zone without gateways loads the others evenly,
// and reads an object in the zone in which it wrote it.
func (v View) Rank(key Key) View {
	score := func(name string) uint64 {
		var pair [16]byte
		binary.BigEndian.PutUint64(pair[:], xxhash.Sum64String(name))
		binary.BigEndian.PutUint64(pair[8:], key.object)
		return xxhash.Sum64(pair[:])
	}
	rings := map[string]View{}
	for _, g := range v {
		rings[g.zone()] = append(rings[g.zone()], g)
	}
	ranked := make(View, 0, len(v))
	for _, ring := range slices.SortedFunc(maps.Values(rings), func(a, b View) int {
		return cmp.Or(compareBools(a[0].Foreign, b[0].Foreign), cmp.Compare(score(a[0].zone()), score(b[0].zone())))
	}) {
		slices.SortFunc(ring, func(a, b Gateway) int { return cmp.Compare(score(a.Address), score(b.Address)) })
		start := key.block % uint64(len(ring))
		ring = slices.Concat(ring[start:], ring[:start])
		slices.SortStableFunc(ring, func(a, b Gateway) int {
			return cmp.Or(compareBools(b.isHome(key), a.isHome(key)), cmp.Compare(key.parts[a.Address], key.parts[b.Address]))
		})
		ranked = append(ranked, ring...)
	}
	slices.SortStableFunc(ranked, func(a, b Gateway) int { return cmp.Compare(a.effectiveHealth(), b.effectiveHealth()) })
	return ranked
}

func (g Gateway) zone() string {
	if g.role == nil {
		return ""
	}
	return g.role.Zone
}

func (g Gateway) isHome(key Key) bool {
	return key.positioned && g.role != nil && g.role.IsHome(key.position)
}

// compareBools puts false first.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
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

// Leaves reports whether a write that can be repeated should go to another gateway, before Abandons says so.
func (v View) Leaves(address string) bool { return v.Find(address).faltering && v.AnyReady() }

// Outpaces reports whether a gateway is slow while another is ready. It may finish its writes, but only after seconds.
func (v View) Outpaces(address string) bool { return v.Find(address).slow && v.AnyReady() }

// Abandons reports whether to stop waiting for a write that a gateway has, and to
// answer 503. That is so if the client's next try would fare better elsewhere, or if
// the gateway is lost or forgotten. One that merely drains is left to finish.
func (v View) Abandons(address string) bool {
	g := v.Find(address)
	return !slices.Contains(v, g) || g.lost || g.failing && v.AnyReady()
}

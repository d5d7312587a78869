// Package partition cuts nodes of a cluster on one machine off from all others, or
// from their peers: silently, on existing connections and on new ones.
//
// A node is known by its own loopback IP, on which it listens and from which it
// dials. Traffic that involves no such IP, like that of a gateway's clients on
// 127.0.0.1, is touched only if a cut names its endpoint. Filters drop packets in the kernel and cost
// nothing until a cut; Relays need no privilege but carry every byte.
package partition

import (
	"net/netip"
	"slices"
)

// Network carries the traffic between nodes.
type Network interface {
	// Expose returns the address under which other nodes must dial a listener.
	Expose(listener netip.AddrPort) (netip.AddrPort, error)
	// Isolate replaces the cut, and is in effect when it returns. The caller must leave its lists as they are.
	Isolate(Cut) error
	Close()
}

// Cut says who cannot reach whom. A node always reaches itself.
type Cut struct {
	// Isolated nodes reach no other.
	Isolated []netip.Addr
	// Groups cut nodes from some others only.
	Groups []Group

	// Only Filters can do the rest, which goes one way.

	// Deaf nodes get nothing from any other, and nothing from Mute ones arrives.
	Deaf, Mute []netip.Addr
	// Unreachable endpoints get nothing. NoHangUps get all but FINs and resets.
	Unreachable, NoHangUps []netip.AddrPort
}

// Group is a set of Peers. Those of them that are Estranged reach none of the rest.
type Group struct{ Estranged, Peers []netip.Addr }

func (c Cut) empty() bool {
	return len(c.Isolated)+len(c.Groups)+len(c.Deaf)+len(c.Mute)+len(c.Unreachable)+len(c.NoHangUps) == 0
}

// severs reports whether the cut stops traffic between a and b.
func (c Cut) severs(a, b netip.Addr) bool {
	either := func(nodes []netip.Addr) bool { return slices.Contains(nodes, a) || slices.Contains(nodes, b) }
	estranged := slices.ContainsFunc(c.Groups, func(g Group) bool {
		return slices.Contains(g.Peers, a) && slices.Contains(g.Peers, b) && either(g.Estranged)
	})
	return a != b && (either(c.Isolated) || estranged)
}

// Package zones says which zone a node, a function or an address of the lab is in, which zones are
// dead or cut off, and how many bytes have crossed between them. `mayfly up`, the scheduler and every
// instance share one Map.
package zones

import (
	"encoding/binary"
	"net/netip"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// Most is the largest number of zones.
	Most = 64
	// RoundTrip is what a border adds to an exchange.
	RoundTrip = time.Millisecond
	// mostPlaces allows for three addresses of each gateway, and two of each agent.
	mostPlaces = 2048
)

// Zone is a zone's number.
type Zone int

// None is the zone of the bucket, the scheduler and clients. No border lies between it and any other.
const None Zone = -1

// String is the zone's name, and empty for None.
func (z Zone) String() string {
	if z == None {
		return ""
	}
	return "zone-" + strconv.Itoa(int(z))
}

// Differ reports whether a border lies between a and b.
func Differ(a, b Zone) bool { return a != b && a != None && b != None }

// Map fits in shared memory. Its zero value has one zone.
type Map struct {
	// Crossed is the payload of all TCP flows between two zones, both ways.
	Crossed atomic.Int64
	// Dead and Cut count, for each zone, the faults of that kind in force.
	Dead, Cut [Most]atomic.Int64

	further atomic.Int64 // zones beyond the first
	placed  atomic.Int64
	places  [mostPlaces]struct{ address, zone atomic.Int64 }
}

// SetCount must be called before any process shares the map.
func (m *Map) SetCount(zones int) { m.further.Store(int64(zones - 1)) }

// Count is the number of zones.
func (m *Map) Count() int { return int(m.further.Load()) + 1 }

// OfName returns the zone of a function or a node. A name with "zone-K" among its dashes is in zone K, and any other
// in the zone of the number after its last dash, both modulo the number of zones. Without either, it is in the first.
func (m *Map) OfName(name string) Zone {
	words := strings.Split(name, "-")
	number, _ := strconv.ParseUint(words[len(words)-1], 10, 64)
	for i := 1; i < len(words); i++ {
		if named, err := strconv.ParseUint(words[i], 10, 64); err == nil && words[i-1] == "zone" {
			number = named
			break
		}
	}
	return Zone(number % uint64(m.Count()))
}

// Place puts an IPv4 address in a zone. The port 0 stands for all ports. It takes one caller at a time.
func (m *Map) Place(address netip.AddrPort, zone Zone) {
	place := &m.places[m.placed.Load()]
	place.address.Store(pack(address))
	place.zone.Store(int64(zone))
	m.placed.Add(1)
}

// OfAddress returns the zone in which an address was placed, or None.
func (m *Map) OfAddress(address netip.AddrPort) Zone {
	if !address.Addr().Is4() {
		return None
	}
	exact, host := pack(address), pack(netip.AddrPortFrom(address.Addr(), 0))
	for i := range m.placed.Load() {
		if placed := m.places[i].address.Load(); placed == exact || placed == host {
			return Zone(m.places[i].zone.Load())
		}
	}
	return None
}

func pack(address netip.AddrPort) int64 {
	ip := address.Addr().As4()
	return int64(binary.BigEndian.Uint32(ip[:]))<<16 | int64(address.Port())
}

// IsDead reports whether a zone has been killed.
func (m *Map) IsDead(zone Zone) bool { return zone != None && m.Dead[zone].Load() > 0 }

// IsCut reports whether a zone is cut off.
func (m *Map) IsCut(zone Zone) bool { return zone != None && m.Cut[zone].Load() > 0 }

// Severs reports whether a cut stops traffic between a and b.
func (m *Map) Severs(a, b Zone) bool { return Differ(a, b) && (m.IsCut(a) || m.IsCut(b)) }

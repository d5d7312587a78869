package fakes3

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"sync/atomic"

	"mayfly/lab/cluster/counters"
	"mayfly/lab/cluster/labapi"
)

// Faults is all that is wrong with the server at one moment. The zero value is health.
type Faults struct {
	// Cut stops every connection, silently, until it is lifted.
	Cut bool
	// CutSources does the same to the connections from these IPv4 addresses only.
	CutSources []netip.Addr
	// RefusedSources get 403 for every request.
	RefusedSources []netip.Addr
	// LinkedOnly spares the store's own bucket Cut, and the accidents.
	LinkedOnly bool
	// Factor multiplies the rate limits and a connection's bandwidth; 0 leaves them alone.
	Factor float64
	// TotalMBps caps the bytes of all bodies, in and out together; 0 is no cap.
	TotalMBps float64
	// OwnOnly keeps that cap to the store's own bucket.
	OwnOnly bool

	// The share of requests, from 0 to 1, that meet each accident.
	Errors      float64 // a 500, with no effect
	Resets      float64 // the connection is reset halfway through a body
	Hangs       float64 // no answer until the client gives up
	LostReplies float64 // a write takes effect, then its connection is reset
	Conflicts   float64 // a conditional write gets 409, with no effect, as on S3 beside another write of its key

	// The share of PUTs to the store's own bucket that meet each of these.
	Garbles        float64 // the body has a bit flipped, or ends halfway, and only a checksum can tell
	DeniedSegments float64 // a segment gets a 403, with no effect
}

const maxSources = 64

// Panel reads a server's counters and sets its faults, from any process on its machine. It is
// a shared file, so it works while the server is paused or dead, and both outlive a restart.
type Panel struct{ shared *panelFile }

type panelFile struct {
	gets, puts, deletes, lists                 atomic.Int64
	getBytes, putBytes, throttled, storedBytes atomic.Int64

	cut                                atomic.Bool
	cutSources                         sources
	factor, totalMBps                  atomicFloat
	errors, resets, hangs, lostReplies atomicFloat

	overruns atomic.Int64

	garbles, deniedSegments atomicFloat
	ownOnly                 atomic.Bool

	linkedOnly                    atomic.Bool
	refusedSources                sources
	conflicts                     atomicFloat
	refusals, conflicted, garbled atomic.Int64

	logPuts, logGets, heads atomic.Int64
}

// sources is a set of IPv4 addresses.
type sources struct {
	count   atomic.Int32
	numbers [maxSources]atomic.Uint32
}

func (s *sources) store(addresses []netip.Addr) {
	for i, address := range addresses {
		s.numbers[i].Store(sourceNumber(address))
	}
	s.count.Store(int32(len(addresses)))
}

func (s *sources) has(source uint32) bool {
	for i := range s.count.Load() {
		if s.numbers[i].Load() == source {
			return true
		}
	}
	return false
}

type atomicFloat struct{ bits atomic.Uint64 }

func (f *atomicFloat) load() float64   { return math.Float64frombits(f.bits.Load()) }
func (f *atomicFloat) store(v float64) { f.bits.Store(math.Float64bits(v)) }

// OpenPanel opens the file that a server is given as --panel, creating it if need be.
func OpenPanel(path string) (*Panel, error) {
	shared, err := counters.Open[panelFile](path)
	if err != nil {
		return nil, err
	}
	return &Panel{shared}, nil
}

// Stats returns the counters since the file was created.
func (p *Panel) Stats() labapi.BackingStats {
	s := p.shared
	return labapi.BackingStats{
		GetRequests: s.gets.Load(), PutRequests: s.puts.Load(),
		DeleteRequests: s.deletes.Load(), ListRequests: s.lists.Load(),
		GetBytes: s.getBytes.Load(), PutBytes: s.putBytes.Load(),
		Throttled: s.throttled.Load(), StoredBytes: s.storedBytes.Load(), Overruns: s.overruns.Load(),
		Refusals: s.refusals.Load(), Conflicts: s.conflicted.Load(), Garbled: s.garbled.Load(),
		LogPuts: s.logPuts.Load(), LogGets: s.logGets.Load(), Heads: s.heads.Load(),
	}
}

// SetFaults replaces the faults. They are in effect when it returns. Calls must not overlap.
func (p *Panel) SetFaults(f Faults) error {
	if max(len(f.CutSources), len(f.RefusedSources)) > maxSources {
		return fmt.Errorf("at most %d sources can be cut off or refused", maxSources)
	}
	s := p.shared
	// The store's own bucket must not meet, even for a moment, what was meant for a linked one.
	if f.LinkedOnly {
		s.linkedOnly.Store(true)
	}
	defer s.linkedOnly.Store(f.LinkedOnly)
	s.cutSources.store(f.CutSources)
	s.refusedSources.store(f.RefusedSources)
	s.cut.Store(f.Cut)
	s.factor.store(f.Factor)
	s.totalMBps.store(f.TotalMBps)
	s.ownOnly.Store(f.OwnOnly)
	s.errors.store(f.Errors)
	s.resets.store(f.Resets)
	s.hangs.store(f.Hangs)
	s.lostReplies.store(f.LostReplies)
	s.conflicts.store(f.Conflicts)
	s.garbles.store(f.Garbles)
	s.deniedSegments.store(f.DeniedSegments)
	return nil
}

func sourceNumber(source netip.Addr) uint32 {
	address := source.As16()
	return binary.BigEndian.Uint32(address[12:])
}

func (s *panelFile) throttleFactor() float64 {
	if factor := s.factor.load(); factor > 0 {
		return factor
	}
	return 1
}

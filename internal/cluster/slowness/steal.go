package slowness

// This file finds a machine whose hypervisor withholds most of its processor time. That comes in slices
// of milliseconds, so no ping is late, and yet all of its work takes several times as long as its peers'.

import (
	"slices"
	"sync"

	"github.com/prometheus/procfs"
)

const (
	// starvedFactor is how many times as long as its median peer's a node's work may take.
	starvedFactor = 2
	// leastWork is the share of its time for which every machine counts as working. A few withheld ticks of an idle one prove nothing.
	leastWork = 0.02
)

// Steal follows how much of the processor time that a machine wants is withheld. The zero value is ready.
type Steal struct {
	mu    sync.Mutex
	last  procfs.CPUStat
	share float64
}

// Note takes the machine's times since it started. Call it once in each round.
func (s *Steal) Note(now procfs.CPUStat) {
	s.mu.Lock()
	defer s.mu.Unlock()
	working := func(t procfs.CPUStat) float64 { return t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ }
	worked := working(now) - working(s.last)
	idle := now.Idle + now.Iowait - s.last.Idle - s.last.Iowait
	s.share = 0
	if withheld := now.Steal - s.last.Steal; withheld > 0 {
		s.share = withheld / (withheld + worked + leastWork*(withheld+worked+idle))
	}
	s.last = now
}

// Share is the share that was withheld in the last round.
func (s *Steal) Share() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.share
}

// StandsOut compares the machine's Share with its peers'. It asks for theirs only if its own is high.
func (s *Steal) StandsOut(peers func() []float64) bool {
	needed := starvedFactor * (1 - s.Share()) // the share that the median peer must get
	if needed >= 1 {
		return false
	}
	shares := slices.Sorted(slices.Values(peers()))
	return len(shares) > 0 && 1-shares[len(shares)/2] > needed
}

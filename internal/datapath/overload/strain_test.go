package overload

import (
	"testing"
	"time"
)

func (s *Strain) noteFor(length, wait time.Duration) {
	for range length / Period {
		s.Note(wait)
	}
}

// spilledOf returns how many of so many blocks are spilled.
func (s *Strain) spilledOf(blocks int) (spilled int) {
	for range blocks {
		if s.DrawSpill() {
			spilled++
		}
	}
	return spilled
}

func TestBurstsAndShortWaitsAreNoStrain(t *testing.T) {
	var s Strain
	s.noteFor(time.Minute, 10*time.Millisecond)
	for range 100 {
		s.noteFor(500*time.Millisecond, time.Second)
		if s.IsLasting() || s.spilledOf(100) > 0 {
			t.Fatalf("a burst has left %+v", s)
		}
		s.noteFor(500*time.Millisecond, 0)
	}
}

func TestAStrainSpillsAboutWhatDoesNotFitAndEndsWithTheOverload(t *testing.T) {
	const offered, fit = 100, 40 // blocks in each period
	var s Strain
	var line, longest, sent int
	for look := range 1200 {
		kept := offered - s.spilledOf(offered)
		line = max(0, line+kept-fit)
		s.Note(time.Duration(line) * Period / fit)
		if look >= 600 {
			longest = max(longest, line)
			sent += kept
		}
	}
	if longest > 4*fit || sent < 600*fit/2 {
		t.Errorf("the line reached %d blocks, and the gateway sent %d of the %d that it could", longest, sent, 600*fit)
	}
	s.noteFor(5*time.Second, 0)
	if !s.IsCalm() || s.spilledOf(100) > 0 {
		t.Errorf("five seconds after the overload, there is %+v", s)
	}
}

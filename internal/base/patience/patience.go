// Package patience says how long a peer may be silent before a node asks a second party about it.
//
// No fixed limit suits both a calm machine, on which a peer answers in a millisecond, and a starved one, on which it
// takes half a second with nothing wrong. So the limit is a multiple of the longest delay that answers have lately had.
//
// Passing the limit proves nothing. A node acts on it only if somebody else sees the same, or answers in the peer's
// place, and then only in ways that are safe at any time. The package does no I/O and reads no clock.
// See journal/silent-machines.md.
package patience

import (
	"sync"
	"time"
)

const (
	// Least is the limit on a calm machine.
	Least = 120 * time.Millisecond
	// A delay beyond fault was a pause or a cut, and says nothing of how late a working peer can be.
	fault = time.Second

	// The limit is recentFactor times any delay of the last recentSeconds, and olderFactor times any that is remembered.
	recentSeconds, recentFactor    = 5, 4
	rememberedSeconds, olderFactor = 30, 2
)

// Patience learns from the delays of a peer's answers. The zero value is ready, and is as patient as can be until it has
// listened for some seconds. It is safe for concurrent use.
type Patience struct {
	mu      sync.Mutex
	began   time.Time
	longest [rememberedSeconds]struct {
		second int
		delay  time.Duration
	}
}

// Note takes the delay of an answer that has just come.
func (p *Patience) Note(now time.Time, delay time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.began.IsZero() {
		p.began = now
	}
	if delay > fault {
		return
	}
	second := p.secondOf(now)
	slot := &p.longest[second%rememberedSeconds]
	if slot.second != second || delay > slot.delay {
		slot.second, slot.delay = second, delay
	}
}

// Limit returns how long an answer may take now.
func (p *Patience) Limit(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.began.IsZero() || p.secondOf(now) < recentSeconds {
		return recentFactor * fault
	}
	limit := Least
	for _, slot := range p.longest {
		switch age := p.secondOf(now) - slot.second; {
		case age < recentSeconds:
			limit = max(limit, recentFactor*slot.delay)
		case age < rememberedSeconds:
			limit = max(limit, olderFactor*slot.delay)
		}
	}
	return limit
}

func (p *Patience) secondOf(now time.Time) int { return max(0, int(now.Sub(p.began)/time.Second)) }

// Silence follows a peer to which questions may overlap, fail and be repeated. It lasts from the first question
// that has had no answer until any is answered. The zero value is ready, and it is safe for concurrent use.
type Silence struct {
	Patience

	mu    sync.Mutex
	since time.Time // zero while no answer is owed
}

// Asked notes a question.
func (s *Silence) Asked(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since.IsZero() {
		s.since = now
	}
}

// Answered notes an answer.
func (s *Silence) Answered(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.since.IsZero() {
		s.Note(now, now.Sub(s.since))
	}
	s.since = time.Time{}
}

// IsOverdue reports whether the silence has passed the limit.
func (s *Silence) IsOverdue(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.since.IsZero() && now.Sub(s.since) > s.Limit(now)
}

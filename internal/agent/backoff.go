package agent

import (
	"sync"
	"time"
)

// If mostUnreachable tries in a row fail to reach other agents, or the bucket, a firewall is probably in the way. This agent
// then does without them for a while, which doubles each time. So a fleet behind firewalls pays next to nothing.
// See journal/relays.md.
const (
	mostUnreachable = 3
	firstBackoff    = 10 * time.Second
	longestBackoff  = time.Hour
)

// backoff is a period in which an agent does not ask to be sent somewhere, because it could not get there.
type backoff struct {
	mu          sync.Mutex
	unreachable int
	length      time.Duration
	until       time.Time
	reached     time.Time // when it last reached a source
}

func (s *backoff) lasts() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().Before(s.until)
}

// note takes the outcome of one dial.
func (s *backoff) note(unreachable bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !unreachable {
		s.unreachable, s.length, s.until = 0, 0, time.Time{}
		s.reached = time.Now()
		return
	}
	if time.Since(s.reached) < firstBackoff { // no firewall, then: this machine was too busy for a moment
		return
	}
	s.unreachable++
	if now := time.Now(); s.unreachable >= mostUnreachable && !now.Before(s.until) {
		s.length = min(max(2*s.length, firstBackoff), longestBackoff)
		s.until = now.Add(s.length)
	}
}

package commitlog

import (
	"sync"
	"time"
)

const (
	// An appender that has kept a commit for pingAfter is pinged, and passed over if
	// it is silent. One that is alive gets patience, which outlasts an election in
	// the catalog: that stalls every appender alike.
	pingAfter = 500 * time.Millisecond
	pingLimit = 400 * time.Millisecond
	patience  = 2 * time.Second
	// suspicion outlasts the roster's lease, so a dead appender is waited for only once.
	suspicion = 3 * time.Second
	// Commits sent further apart than reordering are appended in order, unless one is lost.
	reordering = 100 * time.Millisecond

	// maxLull bounds how far slow commits stretch those limits, and maxSilence how far
	// for one that answers no ping either: its commits must still be made again.
	maxLull    = 3 * time.Second
	maxSilence = 1200 * time.Millisecond
	// A ping that takes slowPing shows a machine short of CPU. Until commitLimit has
	// passed, the peer is then given maxSilence if silent, and starvedPatience if not.
	slowPing        = 100 * time.Millisecond
	starvedPatience = 5 * time.Second
)

// standings tells an appender that is at fault from one that is only slow. A rival
// would be no faster than a slow one, and each would undo the other's work.
type standings struct {
	mu    sync.Mutex
	peers map[string]standing
	pace  time.Duration // of the last commit, whoever appended it
	paced time.Time
}

// standing is when a peer last did each thing.
type standing struct {
	answered time.Time // a commit
	heard    time.Time // that, or a ping
	asked    time.Time // the newest commit that it has appended
	lagged   time.Time // in answering a ping
	failed   time.Time
}

func (s *standings) update(peer string, change func(*standing)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.peers[peer]
	change(&p)
	s.peers[peer] = p
}

func (s *standings) answered(peer string, asked time.Time, committed bool) {
	s.update(peer, func(p *standing) {
		now := time.Now()
		p.answered, p.heard, p.failed = now, now, time.Time{}
		if committed {
			s.pace, s.paced = now.Sub(asked), now
		}
		if committed && asked.After(p.asked) {
			p.asked = asked
		}
	})
}

// replied notes the reply to a ping.
func (s *standings) replied(peer string, took time.Duration) {
	s.update(peer, func(p *standing) {
		if p.heard = time.Now(); took >= slowPing {
			p.lagged = p.heard
		}
		if took >= pingLimit { // it was taken for silent, and was not
			p.failed = time.Time{}
		}
	})
}

func (s *standings) suspect(peer string) {
	s.update(peer, func(p *standing) { p.failed = time.Now() })
}

func (s *standings) suspected(peer string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.peers[peer].failed) < suspicion
}

// overtaken reports whether a peer has appended a commit much newer than one sent at asked.
func (s *standings) overtaken(peer string, asked time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.peers[peer].asked.Sub(asked) > reordering
}

// judge suspects a peer that has kept a commit so long, if slowness does not explain it.
func (s *standings) judge(peer string, waited time.Duration, missedPing bool) (atFault bool) {
	s.update(peer, func(p *standing) {
		forSign, forAnswer := min(s.lull(), maxSilence), s.lull()
		if time.Since(p.lagged) < commitLimit {
			forSign, forAnswer = maxSilence, starvedPatience
		}
		if p.failed.After(p.heard) { // it was silent last time too
			forSign = 0
		}
		late := waited >= patience
		silent := (missedPing || late) && min(waited, time.Since(p.heard)) >= forSign
		stuck := late && min(waited, time.Since(p.answered)) >= forAnswer
		if atFault = silent || stuck; atFault {
			p.failed = time.Now()
		}
	})
	return atFault
}

// lull is how long an appender may answer nothing. When commits are slow, answers
// come in bursts, seconds apart.
func (s *standings) lull() time.Duration {
	if time.Since(s.paced) > commitLimit {
		return pingAfter
	}
	return min(max(pingAfter, 2*s.pace), maxLull)
}

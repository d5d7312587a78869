package route

import "time"

// These are set by the promises: a stall of 3 s at most, 503 within 10 s when no
// gateway can be reached, and no hang of 30 s. See journal/agent.md.
const (
	// HedgeReadyAfter is when a second gateway is asked although the first seems fit. It leaves that one half
	// of a stall. Any sooner, and a cluster that is merely busy would be given twice the work.
	HedgeReadyAfter = 1500 * time.Millisecond
	// hedgeAfter takes its place if no other gateway is ready, as in an election.
	hedgeAfter = 2 * time.Second
	// retryAfter is how long a gateway that failed is left alone.
	retryAfter = 250 * time.Millisecond
	// unreachableLimit is how long to look for a gateway when none is ready.
	unreachableLimit = 5 * time.Second
	// refusedLimit is how long to wait for a further gateway once mostRefusals have refused.
	// See journal/runs/fifth-review.md.
	refusedLimit = 9500 * time.Millisecond
	searchLimit  = 25 * time.Second

	mostRunning  = 3
	mostRefusals = 2
)

// MostHedged is how many of an agent's searches may wait for more than one gateway. If one gateway is at fault, the
// second answers at once, so hundreds pass in a second. If all are late, hardly any work is done twice. See journal/places.md.
const MostHedged = 32

// Search finds a gateway that answers one request which is safe to repeat.
//
// Each gateway is untried, running, failed or refused. The search starts with the
// first in rank. It moves on at once if that fails. If instead the gateway stops
// being ready while it runs, the search asks a ready one as well, and whichever
// answers first wins. For example, with a gateway that is paused:
//
//	0.0 s  ask A, which is ready
//	0.2 s  A's probe is overdue, and B has answered one, so A is not ready: ask B too
//	0.3 s  B answers, and the caller cancels A
//
// Times are measured from the start of the search, and leave out any pause of the agent.
type Search struct {
	Key Key
	// Begun says that the client has been promised a body, so that it is too late for a 503. To give
	// up would break the download, and so gateways that refuse are asked again and again.
	Begun bool
	// Sparing says that MostHedged searches wait for a second gateway already. This one then asks a second only once its
	// first has faltered for a second.
	Sparing bool

	tries    map[string]try
	refusals int
	heard    time.Duration // when a gateway last refused, if Begun
}

type try struct {
	state tryState
	at    time.Duration
}

type tryState int

const (
	untried tryState = iota
	running
	failed
	refused
)

// Started notes that a gateway has been asked.
func (s *Search) Started(address string, now time.Duration) { s.note(address, running, now) }

// Failed notes that a gateway gave no answer. It may be asked again.
func (s *Search) Failed(address string, now time.Duration) { s.note(address, failed, now) }

// Refused notes that a gateway answered 500 or 503.
func (s *Search) Refused(address string, now time.Duration) {
	if s.Begun {
		s.heard = now
		s.Failed(address, now)
		return
	}
	s.refusals++
	s.note(address, refused, now)
}

func (s *Search) note(address string, state tryState, now time.Duration) {
	if s.tries == nil {
		s.tries = map[string]try{}
	}
	s.tries[address] = try{state, now}
}

// Running lists the gateways that have been asked, and have not answered yet.
func (s *Search) Running() (addresses []string) {
	for address, t := range s.tries {
		if t.state == running {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// Next returns a gateway to ask now, if any, or says to give up.
func (s *Search) Next(view View, now time.Duration) (ask string, giveUp bool) {
	triedEnough := s.refusals >= mostRefusals || s.refusals > 0 && len(s.tries) > mostRefusals // one may have died before it could refuse
	if now >= searchLimit || now >= refusedLimit && triedEnough {
		return "", true
	}
	under := s.underWay(view, now)
	next, found := s.candidate(view, now)
	ready := found && next.Health == Ready
	switch {
	case s.Sparing && under.anySteady:
		return "", false
	case ready && !under.anyReady && under.count < mostRunning, ready && under.count == 1 && under.age >= HedgeReadyAfter:
		return next.Address, false
	case !under.anyHope && (s.refusals > 0 && !found || now-s.heard >= unreachableLimit):
		return "", true
	case found && (under.count == 0 || under.count == 1 && under.age >= hedgeAfter):
		return next.Address, false
	}
	return "", false
}

// underWay sums up the tries that are running.
type underWay struct {
	count     int
	age       time.Duration // of the oldest
	anyReady  bool
	anySteady bool // not all their gateways are faltering
	anyHope   bool // not all their gateways are lost
}

func (s *Search) underWay(view View, now time.Duration) (u underWay) {
	for address, t := range s.tries {
		if t.state != running {
			continue
		}
		g := view.Find(address)
		u.count++
		u.age = max(u.age, now-t.at)
		u.anyReady = u.anyReady || g.Health == Ready
		u.anySteady = u.anySteady || !g.faltering
		u.anyHope = u.anyHope || !g.lost
	}
	return u
}

// candidate returns the best gateway that may be asked now. After a refusal, one that
// is not ready is worth asking only while there is plenty of time.
func (s *Search) candidate(view View, now time.Duration) (Gateway, bool) {
	if s.refusals >= mostRefusals {
		return Gateway{}, false
	}
	for _, g := range view.Rank(s.Key) {
		t := s.tries[g.Address]
		available := t.state == untried || t.state == failed && now-t.at >= retryAfter
		if available && (s.refusals == 0 || g.Health == Ready || t.state == untried && now < hedgeAfter) {
			return g, true
		}
	}
	return Gateway{}, false
}

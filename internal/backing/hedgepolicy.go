package backing

import (
	"errors"
	"math"
	"math/bits"
	"sync"
	"time"
)

// journal/bucket-hedging.md gives the reasons for these numbers.
const (
	// A request is hedged once it has taken a fifth longer than is usual for its size. Until
	// that is known, the delay is firstHedgeDelay.
	firstHedgeDelay = 500 * time.Millisecond
	// leastHedgeDelay keeps a hiccup of our own process from passing for a slow request.
	leastHedgeDelay = 50 * time.Millisecond
	// If requests usually take longer than overloaded, the bucket is short of bandwidth. Hedges would only take more of
	// it, so none are sent.
	overloaded = 750 * time.Millisecond
	// When many requests are overdue together, that is not chance either: the bucket has just
	// turned slow, or all of them hang. One hedge in every probeGap is enough to tell which.
	probeGap = 4 * time.Second
	// A large upload that fails after swampedAfter shows that the bucket has fallen behind. Failures are not counted in
	// the usual time, so the rule for overloaded misses this, and hedges would keep the bucket from catching up. So the
	// budget is set to a debt of swampedDebt hedges. See journal/bugs/swamped-bucket-never-catches-up.md.
	swampedAfter = 13500 * time.Millisecond
	swampedDebt  = 5
	// A small segment hangs if it fails after smallHangsAfter, and is quick if it is stored within smallIsQuick.
	smallHangsAfter = time.Second
	smallIsQuick    = 500 * time.Millisecond
)

// allowance bounds the hedges of one kind of request.
type allowance struct {
	perRequest float64 // hedges earned by each request
	perSecond  float64 // hedges earned by time, in case every request hangs and so no new one begins
	saved      float64 // the most that can be saved up
	byChance   int     // the most requests that can be overdue together by chance
}

func readAllowance() allowance {
	return allowance{perRequest: 1.0 / 8, perSecond: 1, saved: 20, byChance: math.MaxInt}
}

// writeAllowance is smaller, because a PUT costs twelve times as much as a GET, and its body
// takes bandwidth from the others. When the bucket slows down suddenly, all that is saved is wasted.
func writeAllowance() allowance {
	return allowance{perRequest: 1.0 / 20, perSecond: 0.2, saved: 2, byChance: 3}
}

// hedgePolicy decides when a request is overdue, and whether a hedge can be afforded.
// When the whole bucket is slow, the budget bounds the harm until the delay has caught
// up. It does no I/O and reads no clock.
type hedgePolicy struct {
	allowance

	mu       sync.Mutex
	budget   float64
	earnedAt time.Time
	spentAt  time.Time
	overdue  int // requests that have passed their delay, and are still undecided
	// smallHung means that a small segment has hung, and none has been quick since. backAt is when that last ended.
	smallHung bool
	backAt    time.Time
	// bySize has one history for each power of two of a body's size.
	bySize map[int]*Latencies
}

func newHedgePolicy(a allowance) *hedgePolicy {
	return &hedgePolicy{allowance: a, bySize: map[int]*Latencies{}}
}

// historyOf puts all bodies under 1 MiB together: their time is the bucket's latency.
func (p *hedgePolicy) historyOf(size int64) *Latencies {
	class := bits.Len64(uint64(size >> 20))
	if p.bySize[class] == nil {
		p.bySize[class] = &Latencies{}
	}
	return p.bySize[class]
}

// begin notes a request, and returns how long to wait before hedging it.
func (p *hedgePolicy) begin(size int64) time.Duration {
	p.mu.Lock()
	p.budget = min(p.budget+p.perRequest, p.saved)
	history := p.historyOf(size)
	p.mu.Unlock()

	return history.HedgeDelay(HedgeTiming{Factor: 1.2, Least: leastHedgeDelay, Most: math.MaxInt64, Unknown: firstHedgeDelay})
}

// end notes how one copy of a request ended. A bucket that asks us to slow down gets no hedges.
func (p *hedgePolicy) end(now time.Time, size int64, took time.Duration, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case err == nil:
		p.historyOf(size).Note(took)
	case errors.Is(err, ErrThrottled):
		p.budget = 0
		p.earnedAt = now
	case size >= largeUpload && took > swampedAfter && now.Sub(p.backAt) > took:
		p.budget = -swampedDebt
		p.earnedAt = now
	}
}

// endSmallSegment notes how a small segment's upload ended, to tell an outage that is over from a swamped bucket.
//
// Large uploads are silent in both cases. But if small ones hung and are quick again, it was an outage. The large
// uploads from before will then hang for good, so the budget is given a hedge for them.
func (p *hedgePolicy) endSmallSegment(now time.Time, took time.Duration, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case err != nil && took > smallHangsAfter:
		p.smallHung = true
	case err == nil && took < smallIsQuick && p.smallHung:
		p.smallHung = false
		p.backAt = now
		p.budget = max(p.budget, 1)
	}
}

// countOverdue changes the number of requests that are overdue.
func (p *hedgePolicy) countOverdue(change int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.overdue += change
}

// spend takes one hedge from the budget, if it has one and the bucket is not overloaded.
func (p *hedgePolicy) spend(now time.Time, size int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.budget = min(p.budget+now.Sub(p.earnedAt).Seconds()*p.perSecond, p.saved)
	p.earnedAt = now
	usual, _ := p.historyOf(size).Usual()
	if usual >= overloaded {
		return false
	}
	probesOnly := p.overdue > p.byChance
	if p.budget < 1 || probesOnly && now.Sub(p.spentAt) < probeGap {
		return false
	}
	p.spentAt = now
	p.budget--
	return true
}

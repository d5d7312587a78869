// Package entrance lets requests into a gateway no faster than its cores can serve them.
//
// The problem: bulk work waits for the cores in fair queues, but a small request is dozens of steps that
// are each too short for that. A flood of such requests queues in Go's scheduler instead, which knows
// nothing of users. Every step of everybody's request then waits for the whole flood.
//
// So each user has an allowance, which is more than usual traffic needs, and requests beyond it pass one
// fair queue. The rate of that queue follows the number of goroutines that are ready to run:
//
//  1. While few are, it rises if requests wait, and otherwise returns to a resting rate.
//  2. While many are, it falls.
//
// The line then forms here, where it holds only those who flood, and where a full gateway can see whom
// to refuse. A user who is alone may keep far more goroutines ready, since full cores get the most done.
// See journal/fair-shares.md.
package entrance

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/pace"
)

// Rates are requests a second. They and the counts are for each core.
const (
	// allowance is about twice what the peak needs. Among more than two users, two allowances are shared out.
	allowance, allowanceBurst = 150, 24
	// The rate changes by one of these factors in each period. So it settles where one look in eight finds a crowd.
	period     = 10 * time.Millisecond
	fall, rise = 0.8, 1.03
	// While requests are being refused, and for floodMemory after, it rises only by floodRise. A write's work comes
	// well after its entry, so a quick rise lets in seconds of work before the first crowd shows.
	floodRise   = 1.01
	floodMemory = 2 * time.Second
	// burst is how far ahead of the rate requests may enter.
	burst = 10 * time.Millisecond
	// writeCost is for how many reads a write counts in the line. At the least rate, writes would otherwise enter faster
	// than a core can commit them, and queue inside, where nobody is refused.
	writeCost = 4
	// userMemory is how long a user who has stopped still counts.
	userMemory = 10 * time.Second
)

type regime struct {
	restingRate float64
	// leastRate keeps requests moving if something else fills the cores, such as their own refusals.
	leastRate float64
	mostReady int
	rise      float64
}

func regimeFor(users int) regime {
	if users > 1 {
		return regime{restingRate: 500, leastRate: 50, mostReady: 12, rise: rise}
	}
	return regime{restingRate: 50_000, leastRate: 400, mostReady: 256, rise: rise}
}

func (r regime) inFlood() regime {
	return regime{restingRate: r.leastRate, leastRate: r.leastRate, mostReady: r.mostReady, rise: floodRise}
}

// next returns the rate after a look that found so many goroutines ready, so many periods after the last look.
func (r regime) next(rate float64, ready int, line bool, periods float64) float64 {
	switch drift := math.Pow(r.rise, periods); {
	case ready > r.mostReady:
		return max(r.leastRate, rate*fall)
	case line:
		return rate * r.rise
	case rate < r.restingRate:
		return min(r.restingRate, rate*drift)
	default:
		return max(r.restingRate, rate/drift)
	}
}

// Entrance decides when each of a gateway's requests may start. It is safe for concurrent use.
type Entrance struct {
	line         *pace.Link // each read counts as one byte
	cores, ready func() int

	mu        sync.Mutex
	users     map[string]*user
	inLine    map[string]int // requests, by user
	rate      float64
	looked    time.Time
	refused   time.Time
	lastReady int
}

type user struct {
	allowance *rate.Limiter
	seen      time.Time
}

// New returns an entrance. The functions say how many cores the process has, and how many of its goroutines are ready to run.
func New(cores, ready func() int) *Entrance {
	rate := regimeFor(1).restingRate
	return &Entrance{line: pace.New(rate, burst), cores: cores, ready: ready, users: map[string]*user{}, inLine: map[string]int{}, rate: rate}
}

// Allows reports whether a request is within its user's allowance, and if so counts it. Any other must Wait.
// While a user has requests in line, its allowance speeds up that line instead, or newcomers would pass them for ever.
func (e *Entrance) Allows(name string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.adjust()
	u := e.users[name]
	if u == nil {
		u = &user{allowance: rate.NewLimiter(e.allowanceOfEach(), allowanceBurst*e.cores())}
		e.users[name] = u
		if len(e.users) == 2 { // or a flood's first thousand requests would all be inside before the rate fell
			e.setRate(min(e.rate, regimeFor(2).restingRate))
		}
	}
	u.seen = time.Now()
	return e.inLine[name] == 0 && u.allowance.Allow()
}

// Wait returns when it is the turn of a request of the context's user, or when ctx ends.
func (e *Entrance) Wait(ctx context.Context, write bool) {
	name := fair.UserOf(ctx).Name
	e.countInLine(name, 1)
	defer e.countInLine(name, -1)
	cost := int64(1)
	if write {
		cost = writeCost
	}
	e.line.Wait(ctx, time.Now(), cost)
}

func (e *Entrance) countInLine(name string, change int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.inLine[name] += change
	if e.inLine[name] == 0 {
		delete(e.inLine, name)
	}
	e.adjust()
}

// NoteRefusal says that a request was turned away because of the line.
func (e *Entrance) NoteRefusal() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.refused = time.Now()
}

// Backlog is how long the requests in line will take to enter, at the present rate.
func (e *Entrance) Backlog() time.Duration { return e.line.Backlog() }

// AddWaits adds the requests that are in line.
func (e *Entrance) AddWaits(to fair.Waits) { e.line.AddWaits(to) }

func (e *Entrance) allowanceOfEach() rate.Limit {
	return rate.Limit(2*allowance*e.cores()) / rate.Limit(max(2, len(e.users)))
}

// adjust takes a look if one is due. Goroutines become ready in batches, so a crowd counts only if two looks in a row find it.
func (e *Entrance) adjust() {
	now := time.Now()
	periods := float64(now.Sub(e.looked)) / float64(period)
	if periods < 1 {
		return
	}
	e.looked = now
	maps.DeleteFunc(e.users, func(_ string, u *user) bool { return now.Sub(u.seen) > userMemory })
	each := e.allowanceOfEach()
	for _, u := range e.users {
		u.allowance.SetLimit(each)
	}
	ready := e.ready() / e.cores()
	r := regimeFor(len(e.users))
	if now.Sub(e.refused) < floodMemory {
		r = r.inFlood()
	}
	e.setRate(r.next(e.rate, min(ready, e.lastReady), e.line.Backlog() > 0, periods))
	e.lastReady = ready
}

func (e *Entrance) setRate(rate float64) {
	e.rate = rate
	e.line.SetRate(rate*float64(e.cores()) + float64(len(e.inLine))*float64(e.allowanceOfEach()))
}

// Package entrance keeps the requests that a gateway works on at once few enough for its cores.
//
// The problem: bulk work waits for the cores in fair queues, but a small request is dozens of steps that
// are each too short for that. A flood of such requests queues in Go's scheduler instead, which knows
// nothing of users or of age. Every step of every request then waits for the whole flood, so a write, which has
// the most steps, takes several times the mean.
//
// So each request needs a place, and those that find none wait in one fair queue. The number of places follows the
// number of goroutines that are ready to run:
//
//  1. While few are, it grows, until no request waits. Requests that wait for a slow client or a slow bucket
//     make no goroutine ready, so they only widen the entrance.
//  2. While many are, it shrinks.
//
// A request then waits once, in order of arrival, and a full gateway can see whom to refuse. See journal/places.md.
package entrance

import (
	"context"
	"math"
	"sync"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/datapath/overload"
)

const (
	// These two are for each core's worth of time that the process gets.
	mostReady, leastPlaces = 12, 24
	// A user who has the gateway and its cores alone gets so many times those, since full cores get the most done. Others
	// count for userMemory after their last request.
	aloneFactor = 8
	userMemory  = 10 * time.Second
	// The places change by one of these factors in each period. So they settle where one look in five finds a crowd.
	period     = 10 * time.Millisecond
	fall, rise = 0.9, 1.03
	// longestStay is how long a request keeps its place. One that takes longer waits for something other than the cores.
	longestStay = time.Second
	// headStart is about how much longer than a read a write takes on full cores. With it, both end equally late.
	headStart = 800 * time.Millisecond
	// A process that gets under half of its cores is short because of other processes, and none of its users is to blame.
	// A request then enters after patience at the latest, and none is refused, until mostInside for each core have entered.
	patience   = 1700 * time.Millisecond
	mostInside = 256
	// smoothing is the weight of one Look in the means.
	smoothing = 0.1
)

// Entrance decides when each of a gateway's requests may start. It is safe for concurrent use.
type Entrance struct {
	cores, ready func() int

	mu        sync.Mutex
	users     map[string]*user
	line      fair.Queue[*waiter]
	inside    int // requests that have a place
	begun     int // those, and the ones that have outstayed theirs
	places    float64
	used      float64 // cores that the process has lately had
	adjusted  time.Time
	lastReady int
}

type user struct {
	judge   overload.Judge
	inside  int
	seen    time.Time
	entered int     // since the last Look
	rate    float64 // at which its requests have lately entered, in a second
}

type waiter struct {
	user       *user
	continues  bool
	since, due time.Time
	enters     chan bool
}

// New returns an entrance. The functions say how many cores the process has, and how many of its goroutines are ready to run.
func New(cores, ready func() int) *Entrance {
	return &Entrance{cores: cores, ready: ready, users: map[string]*user{}, places: math.Inf(1)}
}

// Enter waits for a place for a request of the context's user. It returns nil, mostly at once, if that user has for some
// time sent more requests than the cores can serve, or if ctx ends in line. With continues, the request is a later part of
// an upload. Call leave, any number of times, once the request has its answer or begins a large transfer.
func (e *Entrance) Enter(ctx context.Context, write, continues bool) (leave func()) {
	w := &waiter{continues: continues, since: time.Now(), enters: make(chan bool, 1)}
	if w.due = w.since; write {
		w.due = w.due.Add(-headStart)
	}
	e.update(func() { e.knock(fair.UserOf(ctx), w) })
	if len(w.enters) == 0 {
		defer context.AfterFunc(ctx, func() { e.update(func() { e.refuse(w) }) })()
	}
	if !<-w.enters {
		return nil
	}
	vacate := func() {
		e.inside--
		w.user.inside--
	}
	stay := time.AfterFunc(longestStay, func() { e.update(vacate) })
	return sync.OnceFunc(func() {
		e.update(func() {
			if e.begun--; stay.Stop() {
				vacate()
			}
		})
	})
}

// Look must be called once in each overload.Period, with the time since the last call, and the processor time in it.
func (e *Entrance) Look(elapsed, used time.Duration) {
	e.update(func() {
		e.used += smoothing * (min(used.Seconds()/elapsed.Seconds(), float64(e.cores())) - e.used)
		waits := fair.Waits{}
		e.line.AddWaits(waits)
		for name, u := range e.users {
			wait, inLine := waits[name]
			if e.isLenient() && !u.judge.IsShedding() {
				wait = 0
			}
			u.judge.Note(wait)
			u.rate += smoothing * (float64(u.entered)/elapsed.Seconds() - u.rate)
			u.entered = 0
			e.refuseFirstRush(fair.User{Name: name})
			if !inLine && time.Since(u.seen) > userMemory {
				delete(e.users, name)
			}
		}
	})
}

// Open lets in all who wait, and makes every user calm.
func (e *Entrance) Open() {
	e.update(func() {
		e.places, e.lastReady = math.Inf(1), 0
		for _, u := range e.users {
			u.judge = overload.Judge{}
		}
	})
}

// update makes a change, and hands out the places that are then free. All the methods below run within it.
func (e *Entrance) update(change func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	change()
	e.adjust()
	for e.line.Len() > 0 && (float64(e.inside) < e.places || e.isLenient() && e.hasOverdue()) {
		e.admit(e.line.Pop())
	}
}

func (e *Entrance) knock(who fair.User, w *waiter) {
	if e.users[who.Name] == nil {
		e.users[who.Name] = &user{}
	}
	w.user = e.users[who.Name]
	w.user.seen = w.since
	ahead := e.line.LenOf(who)
	switch {
	case ahead == 0 && w.user.inside == 0:
		e.admit(w)
	case w.user.judge.RefusesBehind(time.Duration(float64(ahead)/max(w.user.rate, 1)*float64(time.Second)), w.continues):
		w.enters <- false
	default:
		w.continues = w.continues || w.user.judge.IsShedding() // it has been accepted, and is refused only as a last resort
		e.line.Push(who, w, w.due, 1)
	}
}

func (e *Entrance) admit(w *waiter) {
	e.inside++
	e.begun++
	w.user.inside++
	w.user.entered++
	w.enters <- true
}

// refuse does nothing if the request has left the line.
func (e *Entrance) refuse(w *waiter) {
	if e.line.Remove(w) {
		w.enters <- false
	}
}

// refuseFirstRush is for those who came before any was refused, and may stand in a line of a minute.
func (e *Entrance) refuseFirstRush(who fair.User) {
	for {
		w, found := e.line.Head(who)
		if !found || !w.user.judge.RefusesAfter(time.Since(w.since), w.continues) {
			return
		}
		e.refuse(w)
	}
}

func (e *Entrance) hasItsCores() bool { return e.used >= float64(e.cores())/2 }

func (e *Entrance) isLenient() bool { return !e.hasItsCores() && e.begun < mostInside*e.cores() }

// isRoomy is false while requests are refused, because refusals take half of the cores, and those inside would be slow.
func (e *Entrance) isRoomy() bool {
	for _, u := range e.users {
		return len(e.users) == 1 && e.hasItsCores() && !u.judge.IsShedding()
	}
	return true
}

func (e *Entrance) hasOverdue() bool {
	for _, w := range e.line.Heads() {
		if time.Since(w.due) > patience {
			return true
		}
	}
	return false
}

// adjust changes the places if that is due. Goroutines become ready in batches, so a crowd counts only if two looks in a row find it.
func (e *Entrance) adjust() {
	periods := float64(time.Since(e.adjusted)) / float64(period)
	if periods < 1 {
		return
	}
	e.adjusted = time.Now()
	cores, ready := max(1, e.used), e.ready()
	if e.isRoomy() {
		cores *= aloneFactor
	}
	if float64(min(ready, e.lastReady)) > mostReady*cores {
		e.places = max(leastPlaces*cores, fall*min(e.places, float64(e.inside)))
	} else {
		e.places *= math.Pow(rise, periods)
	}
	e.lastReady = ready
}

// Package crowdline lets a crowd of downloads start a few at a time, on a machine whose cores are full.
//
// The problem: if a thousand downloads start at once, each of them waits for all the others at every step, and so does
// every other request that shares the cores or a gateway with them. They also overflow the agent's table, so that
// readers of the same bytes each fetch their own.
//
// A Line guarantees that:
//   - the downloads that have a turn together want about as many bytes as its room. That grows quickly while turns are
//     short, while the cores are idle, and while no download ends, since waiting then helps nobody;
//   - a crowd of like downloads does not keep an unlike one waiting. They are sorted into classes by length, and the
//     classes are served in rotation;
//   - those of a class that wait for the same object start together, so that they share their fetches;
//   - no turn lasts over longestTurn, and no wait over longestWait.
//
// See journal/a-crowd-takes-turns.md.
package crowdline

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// quickTurn is about twice what a download takes from the bucket.
	quickTurn = 400 * time.Millisecond
	// A download that takes over longestTurn waits for something that the others may not need.
	longestTurn = 2 * time.Second
	// longestWait leaves a download over half of the time in which it must have begun.
	longestWait = 12 * time.Second
	// lookEvery is ten of the steps in which the kernel counts the cores' time.
	lookEvery = 100 * time.Millisecond
	// classesPerDoubling says how alike two downloads' lengths must be for them to be in one class.
	classesPerDoubling = 8
	// sharingDivisor is about how much less it costs to copy bytes from the table than to fetch them.
	sharingDivisor = 8
)

// Download is the bytes [From, To) of an object.
type Download struct {
	Object   string
	From, To int64
}

// Line is safe for concurrent use.
type Line struct {
	leastRoom int64
	cores     func() (wereIdle func() bool)

	mu         sync.Mutex
	room, used int64     // in bytes. The last download to start may overdraw the room
	moved      time.Time // when a download last left before its turn was over, or else when the line formed
	watched    bool
	classes    map[int]*class
	rotation   []*class // those that have waiters, the next one first
}

type class struct {
	id     int
	groups [][]*waiter // in order of arrival
}

type waiter struct {
	Download
	cost   int64
	starts chan struct{} // closed when it has its turn
	gone   bool          // it has stopped waiting without one
	// closes says that no newcomer may join its group, which has begun to start. Otherwise the readers of one object could
	// keep all others waiting.
	closes bool
}

// New returns a line with room for so many bytes at least. cores is WatchCores, except in tests.
func New(room int64, cores func() (wereIdle func() bool)) *Line {
	return &Line{leastRoom: room, cores: cores, room: room, classes: map[int]*class{}}
}

// Enter returns when the download may start, or when ctx ends. Call leave, any number of times, once the download has
// ended or waits for its client.
func (l *Line) Enter(ctx context.Context, d Download) (leave func()) {
	w := &waiter{Download: d, cost: d.To - d.From, starts: make(chan struct{})}
	l.update(func() { l.join(w) })
	select {
	case <-w.starts:
	case <-ctx.Done():
	case <-time.After(longestWait):
	}
	if l.giveUp(w) {
		return func() {}
	}
	began := time.Now()
	vacate := func() { l.update(func() { l.endTurn(w.cost, time.Since(began)) }) }
	turn := time.AfterFunc(longestTurn, vacate)
	return func() {
		if turn.Stop() {
			vacate()
		}
	}
}

// giveUp takes a waiter out of the line, and reports false if its turn came first.
func (l *Line) giveUp(w *waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-w.starts:
	default:
		w.gone = true
	}
	return w.gone
}

// watch doubles the room whenever the line holds downloads back in vain. It returns once nobody waits.
func (l *Line) watch() {
	for watched := true; watched; {
		wereIdle := l.cores()
		time.Sleep(lookEvery)
		idle := wereIdle()
		l.update(func() {
			l.watched = len(l.rotation) > 0
			watched = l.watched
			if watched && (idle || time.Since(l.moved) >= longestTurn) {
				l.room *= 2
			}
		})
	}
}

// update makes a change, and starts the downloads for which there is then room. The methods below run within it.
func (l *Line) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	for l.used < l.room && len(l.rotation) > 0 {
		if w := l.pop(); !w.gone {
			l.used += w.cost
			close(w.starts)
		}
	}
	if len(l.rotation) > 0 && !l.watched {
		l.watched = true
		l.moved = time.Now()
		go l.watch()
	}
}

// endTurn doubles the room in each round of quick turns, if anybody waits for it. Any other round halves it.
func (l *Line) endTurn(cost int64, took time.Duration) {
	l.used -= cost
	if took < longestTurn {
		l.moved = time.Now()
	}
	switch {
	case l.used == 0 && len(l.rotation) == 0:
		l.room = l.leastRoom
	case took < quickTurn && len(l.rotation) > 0:
		l.room += cost
	default:
		l.room = max(l.leastRoom, l.room-cost/2)
	}
}

func (l *Line) join(w *waiter) {
	id := int(classesPerDoubling * math.Log2(float64(w.To-w.From)))
	c := l.classes[id]
	if c == nil {
		c = &class{id: id}
		l.classes[id] = c
		l.rotation = append(l.rotation, c)
	}
	i := slices.IndexFunc(c.groups, func(group []*waiter) bool { return !group[0].closes && group[0].Object == w.Object })
	if i < 0 {
		c.groups = append(c.groups, []*waiter{w})
		return
	}
	if slices.ContainsFunc(c.groups[i], func(other *waiter) bool { return other.From < w.To && w.From < other.To }) {
		w.cost /= sharingDivisor
	}
	c.groups[i] = append(c.groups[i], w)
}

func (l *Line) pop() *waiter {
	c := l.rotation[0]
	w, rest := c.groups[0][0], c.groups[0][1:]
	if len(rest) > 0 {
		rest[0].closes = true
		c.groups[0] = rest
	} else {
		c.groups = c.groups[1:]
	}
	l.rotation = l.rotation[1:]
	if len(c.groups) > 0 {
		l.rotation = append(l.rotation, c)
	} else {
		delete(l.classes, c.id)
	}
	return w
}

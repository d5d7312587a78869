// Package turns keeps bulk work out of the way of small calls.
//
// Go has no priorities: a goroutine that a socket wakes joins the back of the line of those
// that are ready to run. If a thousand uploads are in that line, every step of a small request
// waits for all of them. Uploads that wait in this package instead are not in that line.
//
// A [Line] bounds how many goroutines do one kind of work at once, and guarantees that a crowd
// of like jobs cannot keep an unlike one waiting. [Line.FollowCores] makes one the bound for most of
// the copying and hashing of a process.
package turns

import (
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"mayfly/internal/base/fair"
)

// classesPerDoubling says how alike two jobs' sizes must be for the jobs to share their turns.
const classesPerDoubling = 8

// Line hands out turns. It sorts jobs into classes by size, and serves the classes in rotation,
// each fairly between users. The members of a crowd tend to be alike, so somebody else waits for
// a few turns and not for a thousand, even under the same key. See journal/slow-clients.md.
//
// The zero value is ready, and it is safe for concurrent use.
type Line struct {
	// Width is how many turns may run at once, or zero for one to each core. Set it before the
	// first use.
	Width int

	mu       sync.Mutex
	running  int
	waiting  map[int]*fair.Queue[chan struct{}] // by class
	rotation []int                              // the classes that have waiters, the next one first
}

// Enter waits for a turn, for one step of a job of so many bytes. The step must not wait for
// a client. Call Leave after it.
func (l *Line) Enter(jobSize int64) { l.EnterUnless(nil, jobSize) }

// EnterUnless is Enter, but gives up when stop is closed. It reports whether it has a turn.
func (l *Line) EnterUnless(stop <-chan struct{}, jobSize int64) bool {
	return l.EnterAs(stop, int(classesPerDoubling*math.Log2(float64(1+jobSize))))
}

// EnterAs is EnterUnless for a caller that sorts its jobs into a few classes by itself.
func (l *Line) EnterAs(stop <-chan struct{}, class int) bool {
	return l.enter(stop, class, fair.User{}, time.Time{}, 1)
}

func (l *Line) enter(stop <-chan struct{}, class int, user fair.User, due time.Time, cost int64) bool {
	l.mu.Lock()
	if l.running < l.width() {
		l.running++
		l.mu.Unlock()
		return true
	}
	granted := make(chan struct{})
	if l.waiting == nil {
		l.waiting = map[int]*fair.Queue[chan struct{}]{}
	}
	if l.waiting[class] == nil {
		l.waiting[class] = &fair.Queue[chan struct{}]{}
	}
	if l.waiting[class].Len() == 0 {
		l.rotation = append(l.rotation, class)
	}
	l.waiting[class].Push(user, granted, due, cost)
	l.mu.Unlock()
	select {
	case <-granted:
		return true
	case <-stop:
		return !l.withdraw(class, granted)
	}
}

// withdraw takes a waiter out of the line, and reports false if its turn came first.
func (l *Line) withdraw(class int, granted chan struct{}) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.waiting[class].Remove(granted) {
		return false
	}
	if l.waiting[class].Len() == 0 {
		l.rotation = slices.DeleteFunc(l.rotation, func(other int) bool { return other == class })
	}
	return true
}

// Leave ends a turn.
func (l *Line) Leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.running--
	l.grant()
}

// Capacity is how many turns may run at once now.
func (l *Line) Capacity() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.width()
}

func (l *Line) width() int {
	if l.Width == 0 {
		l.Width = runtime.GOMAXPROCS(0)
	}
	return l.Width
}

func (l *Line) setWidth(width int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Width = width
	l.grant()
}

// grant gives as many turns as there is room for.
func (l *Line) grant() {
	for len(l.rotation) > 0 && l.running < l.Width {
		class := l.rotation[0]
		l.rotation = l.rotation[1:]
		l.running++
		close(l.waiting[class].Pop())
		if l.waiting[class].Len() > 0 {
			l.rotation = append(l.rotation, class)
		}
	}
}

// leastBulk is the fewest bytes whose handling counts as bulk work. It is what an agent copies at a time
// for each of a crowd. See journal/small-calls-first.md.
const leastBulk = 16 << 10

// Work is a kind of bulk work. The kinds take turns in rotation, so a crowd of readers does not hold up writes.
type Work int

// They are negative, and so apart from the classes of jobs' sizes.
const (
	// Serving is all other work. Most of it is for readers.
	Serving Work = -1 - iota
	// Coding prepares what is being written.
	Coding
	// Requesting sends the bodies of this process's own requests, such as segments.
	Requesting
)

// Shared stands for work that carries many users' bytes in a fixed order, as an instance's socket does. A quiet
// user's bytes cannot pass a flood's there, so no line may form, and such work has a large weight.
func Shared() fair.User { return fair.User{Weight: 3} }

// Do runs a step that handles so many bytes, and that waits for nothing. A small one takes no turn,
// and neither does any on a nil Line. It is for work that cannot be put down to one user.
func (l *Line) Do(kind Work, bytes int, step func()) { l.DoFor(Shared(), kind, bytes, step) }

// DoFor is Do for one user's work. Each user's steps of one kind run in order of arrival.
func (l *Line) DoFor(user fair.User, kind Work, bytes int, step func()) {
	l.do(user, kind, time.Time{}, bytes, step)
}

// GoOnFor is DoFor for a step that continues a turn which was cut short. It passes the user's steps that begin one.
func (l *Line) GoOnFor(user fair.User, kind Work, bytes int, step func()) {
	l.do(user, kind, time.Time{}.Add(-1), bytes, step)
}

func (l *Line) do(user fair.User, kind Work, due time.Time, bytes int, step func()) {
	if l != nil && bytes >= leastBulk {
		l.enter(nil, int(kind), user, due, int64(bytes))
		defer l.Leave()
	}
	step()
}

// Yield holds back serving work that is not due yet, for as long as steps of the same user wait for a turn.
// Without it, a small read's every step would wait behind one step of each large read. It returns
// at the due time at the latest, or when ctx ends. Those who yield go on in the order of their due times.
func (l *Line) Yield(ctx context.Context, due time.Time) {
	if !l.Full() || time.Until(due) <= 0 {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, due)
	defer cancel()
	if l.enter(ctx.Done(), int(Serving), fair.UserOf(ctx), due, 0) {
		l.Leave()
	}
}

// Full reports whether a step would have to wait for its turn.
func (l *Line) Full() bool {
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.running >= l.width()
}

// Waiting is how many steps of a kind wait for a turn.
func (l *Line) Waiting(kind Work) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if waiting := l.waiting[int(kind)]; waiting != nil {
		return waiting.Len()
	}
	return 0
}

// AddWaits adds the steps of those kinds that wait for a turn.
func (l *Line) AddWaits(to fair.Waits, kinds ...Work) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, kind := range kinds {
		if waiting := l.waiting[int(kind)]; waiting != nil {
			waiting.AddWaits(to)
		}
	}
}

// Package turns keeps bulk work out of the way of small calls.
//
// Go has no priorities: a goroutine that a socket wakes joins the back of the line of those
// that are ready to run. If a thousand uploads are in that line, every step of a small request
// waits for all of them. Uploads that wait in this package instead are not in that line.
//
// A [Line] bounds how many goroutines do one kind of work at once, and guarantees that a crowd
// of like jobs cannot keep an unlike one waiting. [Background] has work wait for an idle core,
// and guarantees that it still moves when none ever is.
package turns

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sync"
)

// classesPerDoubling says how alike two jobs' sizes must be for the jobs to share their turns.
// It is a round number that was not measured.
const classesPerDoubling = 8

// Line hands out turns. It sorts jobs into classes by size, and serves the classes in rotation,
// each in order of arrival. The members of a crowd tend to be alike, so somebody else waits for
// a few turns and not for a thousand. See journal/slow-clients.md.
//
// The zero value is ready, and it is safe for concurrent use.
type Line struct {
	// Width is how many turns may run at once, or zero for one to each core. Set it before the
	// first use.
	Width int

	mu       sync.Mutex
	running  int
	waiting  map[int][]chan struct{} // by class
	rotation []int                   // the classes that have waiters, the next one first
}

// Enter waits for a turn, for one step of a job of so many bytes. The step must not wait for
// a client. Call Leave after it.
func (l *Line) Enter(jobSize int64) { l.EnterUnless(nil, jobSize) }

// EnterUnless is Enter, but gives up when stop is closed. It reports whether it has a turn.
func (l *Line) EnterUnless(stop <-chan struct{}, jobSize int64) bool {
	l.mu.Lock()
	if l.waiting == nil {
		l.waiting = map[int][]chan struct{}{}
		l.Width = cmp.Or(l.Width, runtime.GOMAXPROCS(0))
	}
	if l.running < l.Width {
		l.running++
		l.mu.Unlock()
		return true
	}
	class := int(classesPerDoubling * math.Log2(float64(1+jobSize)))
	granted := make(chan struct{})
	if len(l.waiting[class]) == 0 {
		l.rotation = append(l.rotation, class)
	}
	l.waiting[class] = append(l.waiting[class], granted)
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
	i := slices.Index(l.waiting[class], granted)
	if i < 0 {
		return false
	}
	l.waiting[class] = slices.Delete(l.waiting[class], i, i+1)
	if len(l.waiting[class]) == 0 {
		l.rotation = slices.DeleteFunc(l.rotation, func(other int) bool { return other == class })
	}
	return true
}

// Leave ends a turn.
func (l *Line) Leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.rotation) == 0 {
		l.running--
		return
	}
	class := l.rotation[0]
	l.rotation = l.rotation[1:]
	close(l.waiting[class][0])
	l.waiting[class] = l.waiting[class][1:]
	if len(l.waiting[class]) > 0 {
		l.rotation = append(l.rotation, class)
	}
}

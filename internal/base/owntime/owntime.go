// Package owntime has timers that leave out the time in which their own process could not run.
//
// A node that is paused, or short of cores, sees every peer as late. If it gave a peer up for that, it would fail
// requests that nothing is wrong with, and its repeats would make it later still. So a limit on a peer's silence
// runs on these timers. A limit that safety rests on, such as a lease's, must not: the peer's clock goes on.
//
// A timer waits in short steps, and sees how late it wakes from each. It never fires early, and in a process that
// keeps up it fires when one of package time would. See journal/own-time.md.
package owntime

import (
	"context"
	"sync"
	"time"
)

const (
	// steps is how many a limit is cut into. A pause of any length counts for less than one.
	steps = 16
	// mostSteps bounds them, so that even a process that is always late gives up in the end.
	mostSteps = 4 * steps
)

// Timer calls a function once its limit has passed. Its methods are safe for concurrent use.
type Timer struct {
	fire func()

	mu          sync.Mutex
	timer       *time.Timer
	limit, left time.Duration // left is 0 unless it is running
	step        time.Duration
	stepEnds    time.Time
}

// AfterFunc calls fire in a goroutine of its own, once the process has been able to run for limit.
func AfterFunc(limit time.Duration, fire func()) *Timer {
	t := NewTimer(fire)
	t.Reset(limit)
	return t
}

// NewTimer returns a timer that is stopped.
func NewTimer(fire func()) *Timer { return &Timer{fire: fire} }

// Reset starts the timer again, with all of a new limit.
func (t *Timer) Reset(limit time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.limit = max(limit, mostSteps)
	t.left = t.limit
	t.beginStep()
}

// Stop reports whether it has kept the timer from firing.
func (t *Timer) Stop() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.left == 0 {
		return false
	}
	t.left = 0
	t.timer.Stop()
	return true
}

func (t *Timer) beginStep() {
	t.step = min(t.left, t.limit/steps)
	t.stepEnds = time.Now().Add(t.step)
	if t.timer == nil {
		t.timer = time.AfterFunc(t.step, t.wake)
	} else {
		t.timer.Reset(t.step)
	}
}

func (t *Timer) wake() {
	if over := t.endStep(); over {
		t.fire()
	}
}

// endStep reports whether the limit has passed.
func (t *Timer) endStep() (over bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	late := time.Since(t.stepEnds)
	if t.left == 0 || late < 0 { // Stop or Reset came first
		return false
	}
	t.left = max(0, t.left-counted(t.step, late, t.limit))
	if t.left > 0 {
		t.beginStep()
	}
	return t.left == 0
}

// counted is how much of a step the process could run for.
func counted(step, late, limit time.Duration) time.Duration {
	const usuallyLate = 2 * time.Millisecond
	switch {
	case late <= usuallyLate: // the kernel's timers always are, and that is time like any other
		return step + late
	case late <= limit/steps:
		return step
	}
	return limit / mostSteps // so long a delay has probably taken most of the step too
}

// WithTimeout is context.WithTimeout, for a limit of the time in which the process has been able to run.
// The context has no deadline of its own, since nobody knows when that will be.
func WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := AfterFunc(limit, func() { cancel(context.DeadlineExceeded) })
	return limited{ctx}, func() {
		timer.Stop()
		cancel(nil)
	}
}

// limited tells a limit that has passed from a caller that has left, as the contexts of package context do.
type limited struct{ context.Context }

func (c limited) Err() error {
	err := c.Context.Err()
	if err != nil && context.Cause(c.Context) == context.DeadlineExceeded {
		return context.DeadlineExceeded
	}
	return err
}

// Sleep returns once the process has been able to run for d, or ctx has ended. It reports whether ctx still lives.
func Sleep(ctx context.Context, d time.Duration) bool {
	slept, stop := WithTimeout(ctx, d)
	defer stop()
	<-slept.Done()
	return ctx.Err() == nil
}

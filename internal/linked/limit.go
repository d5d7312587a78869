package linked

// This file sees to it that a change is answered within 30 s, though each of its steps may take nearly as long.
//
// The time runs while the client has nothing to do: before its body is asked for, and once all of that has
// come. It stands still while the body is being sent again and gets on. A change that is given up in
// flight locks its key, so one with little time left is not sent.
// See journal/bugs/linked-change-hangs-in-sum.md.

import (
	"context"
	"io"
	"sync/atomic"
	"time"
)

const (
	// changeTime leaves room to release the lock, and to answer.
	changeTime = 27 * time.Second
	// leastTime lets a slow bucket pass changeStall.
	leastTime = 5 * time.Second
)

// limit is the deadline of a change or of a batch. There is none until start.
type limit struct {
	at    atomic.Pointer[time.Time]
	timer *time.Timer
}

// start has end called at the deadline, unless ctx ends first. spent is what earlier steps have used.
func (l *limit) start(ctx context.Context, spent time.Duration, end context.CancelCauseFunc) {
	left := changeTime - spent
	l.at.Store(new(time.Now().Add(left)))
	l.timer = time.AfterFunc(left, func() { end(errSlow) })
	context.AfterFunc(ctx, func() { l.timer.Stop() })
}

// limitExtender gives back the time between two reads of a body, in which the bucket has taken the first.
type limitExtender struct {
	io.Reader
	limit *limit
	last  time.Time
}

func (e *limitExtender) Read(p []byte) (int, error) {
	if at := e.limit.at.Load(); at != nil && !e.last.IsZero() {
		later := at.Add(time.Since(e.last))
		e.limit.at.Store(&later)
		e.limit.timer.Reset(time.Until(later))
	}
	e.last = time.Now()
	return e.Reader.Read(p)
}

// check fails if it is too late to send anything.
func (l *limit) check() error {
	if at := l.at.Load(); at != nil && time.Until(*at) < leastTime {
		return errSlow
	}
	return nil
}

package backing

import (
	"context"
	"errors"
	"sync"
	"time"

	"mayfly/internal/base/fair"
)

const (
	// silenceLimit is nearly two stalled attempts. After it, the requests in line fail without being sent.
	silenceLimit = defaultStall * 7 / 4
	// throttleMemory outlasts the pause between two attempts.
	throttleMemory = 2 * maxBackoff
	// narrowFor is how long after it last narrowed a window opens fully again. If the bucket is still at its limit, it
	// narrows again at once.
	narrowFor = 5 * time.Second
	// Once the line's oldest request has waited passAfter, reads may bypass the window, up to mostPassing beyond its
	// widest. See mayPass.
	passAfter   = 500 * time.Millisecond
	mostPassing = 512
)

// window bounds the requests of one kind that are under way. It narrows by one for each that the
// bucket throttles or keeps waiting, and widens by a fraction for each that it serves. So a burst
// that the bucket refuses closes it within one round trip.
type window struct {
	narrowest, widest float64
	growth            float64
	narrowestPause    time.Duration

	mu        sync.Mutex
	width     float64
	running   int
	byContent map[string]int     // of those running
	waiting   fair.Queue[*place] // may still hold places that have left the line
	heard     time.Time
	silent    time.Time // when the first request since then was sent that stalled; zero if none
	throttled time.Time
	narrowed  time.Time
	trickled  time.Time // when bytes last came after a wait
}

// place is one request in line.
type place struct {
	arrived time.Time
	content string // that it reads; empty for a write
	verdict chan error
	left    bool
}

func newWindow(narrowest, widest, growth float64) *window {
	return &window{narrowest: narrowest, widest: widest, growth: growth, width: widest, byContent: map[string]int{}}
}

// update makes a change, and then lets in as many as there is room for.
func (w *window) update(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	if time.Since(w.narrowed) > narrowFor {
		w.width = w.widest
	}
	for w.waiting.Len() > 0 && w.running < int(w.width) {
		if next := w.waiting.Pop(); !next.left {
			w.admit(next)
		}
	}
}

func (w *window) admit(p *place) {
	w.running++
	w.byContent[p.content]++
	p.decide(nil)
}

func (p *place) decide(verdict error) {
	p.left = true
	p.verdict <- verdict
}

// mayPass reports whether a read may be sent although the window is full.
//
// A bucket can stall on some objects and serve all others at once. Reads of those few would then fill the window, and
// hold up the rest. So a read passes if all of these hold:
//
//  1. The line's oldest request has waited for passAfter.
//  2. The bucket shows no sign of being busy: lately it has neither throttled nor sent bytes after a long wait.
//  3. Few reads of the same content are running.
func (w *window) mayPass(p *place) bool {
	if p.left || p.content == "" || w.longestWait() < passAfter {
		return false
	}
	busy := time.Since(w.throttled) < narrowFor || time.Since(w.trickled) < narrowFor
	hasRoom := w.byContent[p.content] < fewestGets && w.running < int(w.widest)+mostPassing
	return !busy && hasRoom
}

func (w *window) longestWait() (longest time.Duration) {
	for _, p := range w.waiting.Heads() {
		longest = max(longest, time.Since(p.arrived))
	}
	return longest
}

// enter waits for a turn. If it returns nil, call leave.
func (w *window) enter(ctx context.Context, arrived time.Time, content string) error {
	p := &place{arrived: arrived, content: content, verdict: make(chan error, 1)}
	w.update(func() { w.waiting.Push(fair.UserOf(ctx), p, arrived, 1) })
	for ctx.Err() == nil {
		w.update(func() {
			if w.mayPass(p) {
				w.admit(p)
			}
		})
		select {
		case err := <-p.verdict:
			return err
		case <-time.After(passAfter):
		case <-ctx.Done():
		}
	}
	w.update(func() { p.left = true })
	select {
	case err := <-p.verdict:
		if err == nil {
			w.leave(content)
		}
	default:
	}
	return context.Cause(ctx)
}

func (w *window) leave(content string) { w.update(func() { w.release(content) }) }

func (w *window) release(content string) {
	w.running--
	w.byContent[content]--
	if w.byContent[content] == 0 {
		delete(w.byContent, content)
	}
}

// leaveServed is leave for a request that the bucket has served, promptly or not.
func (w *window) leaveServed(content string, promptly bool) {
	w.update(func() {
		if promptly {
			w.width = min(w.widest, w.width+w.growth)
		} else {
			w.narrow()
		}
		w.release(content)
	})
}

// noteWait records that an answer's head or bytes arrived after a wait. A long wait shows that the bucket is busy.
func (w *window) noteWait(waited time.Duration) {
	if waited >= passAfter {
		w.update(func() { w.trickled = time.Now() })
	}
}

// note learns from the outcome of a request that was sent at began, and still has its turn.
func (w *window) note(began time.Time, err error) {
	w.update(func() {
		now := time.Now()
		if FateUnknown(err) && !errors.Is(err, ErrNotFound) {
			w.noteFailure(now, began, err)
			return
		}
		w.heard = now
		w.silent = time.Time{}
		if errors.Is(err, ErrThrottled) {
			w.throttled = now
			w.narrow()
		}
	})
}

// noteFailure fails all waiting requests if the bucket has stopped answering. Otherwise they would be sent a window at
// a time, and each would stall for seconds. Errors that come at once need no such help, since they empty the line
// quickly.
func (w *window) noteFailure(now, began time.Time, err error) {
	if !errors.Is(err, ErrStalled) {
		return
	}
	if w.silent.IsZero() && !w.heard.After(began) {
		w.silent = began
	}
	if errors.Is(err, ErrUnreachable) || !w.silent.IsZero() && now.Sub(w.silent) >= silenceLimit {
		for w.waiting.Len() > 0 {
			if p := w.waiting.Pop(); !p.left {
				p.decide(ErrUnreachable)
			}
		}
	}
}

func (w *window) narrow() {
	w.width = max(w.narrowest, min(w.width, float64(w.running))-1)
	w.narrowed = time.Now()
}

// extraPause is how much longer a request should wait if it is refused now. It slows a window that can narrow no further.
func (w *window) extraPause() time.Duration {
	if w.size() > int(w.narrowest) {
		return 0
	}
	return w.narrowestPause
}

func (w *window) size() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return int(w.width)
}

func (w *window) throttledLately() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.throttled) < throttleMemory
}

package backing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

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
	// promptAnswer is a little over what a sound bucket takes.
	promptAnswer = 100 * time.Millisecond
	// mostWaiting is how many more requests a bucket that is late may be sent: see limit.
	mostWaiting = 2048
	// One that has passed, and has then waited yieldAfter for the bucket, may have to make room. See makeRoomFor.
	yieldAfter = time.Second
	// mostTried is more contents than a gateway has requests for, and triedFor outlasts a request.
	mostTried, triedFor = 16 << 10, 30 * time.Second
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
	byContent map[string]int                // of those running
	waiting   fair.Queue[*place]            // may still hold places that have left the line
	passed    []*place                      // those running that have bypassed the window, the oldest first
	tried     *simplelru.LRU[string, trial] // by content
	heard     time.Time
	silent    time.Time // when the first request since then was sent that stalled; zero if none
	throttled time.Time
	narrowed  time.Time
	trickled  time.Time // when bytes last came after a wait
	lateness  lateness
}

// errYielded ends a request whose place has gone to another.
var errYielded = fmt.Errorf("%w, and has made room for another", ErrStalled)

// trial is what is known of a content that was read while the window was being bypassed.
type trial struct {
	at    time.Time
	sound bool // its latest request was served promptly
}

// place is one request, in line or running.
type place struct {
	arrived  time.Time
	content  string // that it reads; empty for a write
	verdict  chan error
	left     bool
	amongFew bool // the narrowest window would have had room for it

	cancel  context.CancelCauseFunc   // ends the request
	yielded bool                      // it no longer counts as running
	awaits  atomic.Pointer[time.Time] // since when it has been waiting for the bucket, if it is
}

// await calls ask, which waits for the bucket, and returns how long that took.
func (p *place) await(ask func()) time.Duration {
	began := time.Now()
	p.awaits.Store(&began)
	defer p.awaits.Store(nil)
	ask()
	return time.Since(began)
}

func newWindow(narrowest, widest, growth float64) *window {
	tried, _ := simplelru.NewLRU[string, trial](mostTried, nil) // fails only for a size of 0
	return &window{tried: tried, narrowest: narrowest, widest: widest, growth: growth, width: widest, byContent: map[string]int{}}
}

// update makes a change, and then lets in as many as there is room for.
func (w *window) update(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	if time.Since(w.narrowed) > narrowFor {
		w.width = min(max(w.width, w.widest), w.limit())
	}
	for w.waiting.Len() > 0 && w.running < int(w.width) {
		if next := w.waiting.Pop(); !next.left {
			w.admit(next)
		}
	}
}

func (w *window) admit(p *place) {
	w.running++
	p.amongFew = w.running <= int(w.narrowest)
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
	return !busy && w.byContent[p.content] < fewestGets
}

// makeRoomFor reports whether a read that may pass has a place.
//
// Enough objects that stall fill any number of places. So then the one that has been stalled for longest is ended, and
// goes back into the line. That is done for one request of each content, and for the others if the bucket serves that.
func (w *window) makeRoomFor(p *place) bool {
	if w.running < int(w.widest)+mostPassing {
		return true
	}
	last, _ := w.tried.Peek(p.content)
	untried := w.byContent[p.content] == 0 && time.Since(last.at) > triedFor
	if !untried && !last.sound {
		return false
	}
	i := slices.IndexFunc(w.passed, func(other *place) bool {
		since := other.awaits.Load()
		return since != nil && time.Since(*since) >= w.lateness.own+yieldAfter
	})
	if i < 0 {
		return false
	}
	stalled := w.passed[i]
	w.release(stalled)
	stalled.yielded = true
	stalled.cancel(errYielded)
	w.tried.Add(stalled.content, trial{at: time.Now()})
	return true
}

func (w *window) longestWait() (longest time.Duration) {
	for _, p := range w.waiting.Heads() {
		longest = max(longest, time.Since(p.arrived))
	}
	return longest
}

// enter waits for a turn. If it returns nil, call leave.
func (w *window) enter(ctx context.Context, p *place) error {
	p.verdict = make(chan error, 1)
	w.update(func() { w.waiting.Push(fair.UserOf(ctx), p, p.arrived, 1) })
	for ctx.Err() == nil {
		w.update(func() {
			if w.mayPass(p) && w.makeRoomFor(p) {
				w.passed = append(w.passed, p)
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
			w.leave(p)
		}
	default:
	}
	return context.Cause(ctx)
}

// leave ends a request and its turn.
func (w *window) leave(p *place) {
	p.cancel(nil)
	w.update(func() { w.release(p) })
}

func (w *window) release(p *place) {
	if p.yielded {
		return
	}
	w.passed = slices.DeleteFunc(w.passed, func(other *place) bool { return other == p })
	w.running--
	w.byContent[p.content]--
	if w.byContent[p.content] == 0 {
		delete(w.byContent, p.content)
	}
}

// leaveServed is leave for a request that the bucket has served, promptly or not.
func (w *window) leaveServed(p *place, promptly bool) {
	p.cancel(nil)
	w.update(func() {
		if promptly {
			w.width = min(w.limit(), w.width+w.growth)
		} else {
			w.narrow()
		}
		if len(w.passed) > 0 && !p.yielded {
			w.tried.Add(p.content, trial{time.Now(), promptly})
		}
		w.release(p)
	})
}

// noteAnswer records how long an answer's head took, and returns how much of that shows a queue.
func (w *window) noteAnswer(p *place, waited time.Duration) (queued time.Duration) {
	w.update(func() {
		if w.lateness.note(waited, p.amongFew) && time.Since(w.throttled) > narrowFor {
			w.narrowed = time.Time{} // it was narrowed in vain, and opens at once
		}
		queued = w.lateness.queued(waited)
	})
	return queued
}

func (w *window) ownLateness() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.lateness.own
}

// limit is the widest that the window gets. A request that only waits needs no core, so a late bucket is sent more.
func (w *window) limit() float64 {
	if w.lateness.own >= passAfter {
		return w.widest + mostWaiting
	}
	return w.widest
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
			// A rate limit counts requests a second, and a late bucket needs a wider window for as many.
			w.width = max(w.width, w.narrowest*float64(w.lateness.own/promptAnswer))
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

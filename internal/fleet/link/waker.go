package link

import (
	"errors"
	"time"
)

// See journal/fewer-invocations.md for listening and refusedRetry.
const (
	// quietPing is how long an instance may be quiet, with calls waiting, before
	// it is asked whether it is still awake.
	quietPing = 40 * time.Millisecond
	// listening is the wait before invoking an instance for a caller who can spare it.
	// If another gateway has it awake, it says so by then.
	listening = time.Millisecond
	// longestStall is how long an instance has to answer after quietPing. A function that has used up
	// its burst of bandwidth gets more each 100 ms, and is silent in between. See journal/read-path-cores.md.
	longestStall = 100 * time.Millisecond
	// firstRetry is an owner's first wait for a busy function.
	firstRetry = 4 * time.Millisecond
	// refusedRetry is the wait after a refusal. Most refusals mean that another gateway's invocation
	// is on its way, so the wait is about as long as that takes. It doubles up to lastRetry.
	refusedRetry = 16 * time.Millisecond
	lastRetry    = 128 * time.Millisecond
	// silence is how long an instance may leave a hold unconfirmed.
	silence = 1500 * time.Millisecond
	// longestStep is the longest wait between two looks at an instance. A look that is later than that shows that
	// the gateway itself could not run.
	longestStep = silence / 16
	// maxIgnored invocations that run without confirming a hold show that the
	// instance's traffic is being dropped.
	maxIgnored = 3
)

// waker decides when one instance must be invoked, for as long as it is wanted
// without a break. It does no I/O and reads no clock.
type waker struct {
	confirmed bool      // the instance has confirmed the latest hold
	heard     time.Time // its last frame, or when it was first wanted
	invokeAt  time.Time
	retry     time.Duration
	ignored   int
	limited   bool // an invocation was refused for coming too soon
}

type wakeAction int

const (
	wait wakeAction = iota
	ping
	invoke
	giveUp
)

// newWaker starts with a hold sent. The instance has until the invocation is due to
// say that it is awake. A refused invocation counts against the account's rate too.
func newWaker(now time.Time, putOff time.Duration) waker {
	return waker{heard: now, invokeAt: now.Add(putOff), retry: refusedRetry}
}

// next says what to do now or, with wait, when to ask again.
func (w *waker) next(now time.Time, invoking, calling bool) (wakeAction, time.Time) {
	if w.confirmed {
		if !calling {
			w.heard = now // with no calls waiting, silence shows nothing
		}
		if due := w.heard.Add(quietPing); now.Before(due) {
			return wait, due
		}
		w.confirmed = false
		w.invokeAt = now.Add(longestStall)
		w.retry = refusedRetry
		return ping, now
	}
	deadline := w.heard.Add(silence)
	switch {
	case !now.Before(deadline) || w.ignored >= maxIgnored:
		return giveUp, now
	case invoking || w.invokeAt.After(deadline):
		return wait, deadline
	case now.Before(w.invokeAt):
		return wait, w.invokeAt
	}
	return invoke, now
}

// look notes when a look that was due has come. A pause of the gateway is left out of the instance's silence, since the
// instance's answer may be waiting on the socket.
func (w *waker) look(due, now time.Time) {
	if late := now.Sub(due); late > longestStep {
		w.heard = w.heard.Add(min(late, now.Sub(w.heard)))
	}
}

// confirm notes that the instance is awake and has seen the latest hold.
func (w *waker) confirm() {
	w.confirmed = true
	w.ignored = 0
}

// undelivered reports whether an error is the platform's, and says nothing about the instance.
func undelivered(err error) bool {
	return errors.Is(err, ErrPlatform) || errors.Is(err, ErrRateLimited)
}

// returned takes the outcome of an invocation. It reports whether the hold must
// be sent again, or an error if the instance cannot be had.
func (w *waker) returned(now time.Time, outcome error) (again bool, err error) {
	switch {
	case outcome == nil: // it ran, and is asleep now
		if !w.confirmed {
			w.ignored++
		}
		w.confirmed = false
		w.invokeAt = now
		return true, nil
	case errors.Is(outcome, ErrTooSoon):
		// The wait does not grow: the function takes a call within wire.CallInterval, and if
		// it is another gateway's, the instance finds our hold on its socket all the same.
		w.invokeAt = now.Add(refusedRetry)
		w.limited = true
		return false, nil
	case errors.Is(outcome, ErrBusy), w.confirmed && undelivered(outcome):
		w.invokeAt = now.Add(w.retry)
		w.retry = min(2*w.retry, lastRetry)
		return false, nil
	case errors.Is(outcome, errOtherCopy):
		w.invokeAt = now
		return false, nil
	}
	return false, outcome
}

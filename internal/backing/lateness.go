package backing

import "time"

// lateness tells how late a bucket's answers are by themselves from how long they queue behind our other requests.
//
// Sending fewer requests shortens only a queue. So a wait that remains when the window is at its narrowest is the
// bucket's own, and is no reason to keep the window narrow. It does no I/O and reads no clock.
type lateness struct {
	usual time.Duration // the mean wait for an answer, of late
	own   time.Duration // the same for requests that were sent into the narrowest window, but quicker to rise
}

// latenessSamples is about how many answers each mean spans. It is under fewestGets, so that one round moves it far.
const latenessSamples = 8

// note takes in one answer. It reports whether that shows a wait to be the bucket's own which would have passed for a queue.
//
// A late bucket answers the narrowest window only a few times a second, while reads wait in line. So own rises at
// once. It then lies above most of a bucket's waits if those vary, and a few long ones in a row pass for no queue.
func (l *lateness) note(waited time.Duration, amongFew bool) (misjudged bool) {
	l.usual += (waited - l.usual) / latenessSamples
	switch {
	case !amongFew:
	case waited > l.own:
		misjudged = l.queued(waited) >= longWait
		l.own = max(l.own+(waited-l.own)/2, min(waited, l.usual))
	default:
		l.own += (waited - l.own) / latenessSamples
	}
	l.own = min(l.own, 2*l.usual) // the bucket has become quicker
	return misjudged
}

// queued returns how much of a wait for an answer was a queue. One long wait among short ones was none. It counts for
// more at a bucket that is late by itself, which has less time left before the stall limit.
func (l *lateness) queued(waited time.Duration) time.Duration {
	left := max(defaultStall-l.own, defaultStall/8)
	return time.Duration(float64(min(waited, l.usual)-l.own) * float64(defaultStall) / float64(left))
}

package backing

import "time"

// lateness tells how late a bucket's answers are by themselves from how long they queue behind our other requests.
//
// Sending fewer requests shortens only a queue. So a wait that remains when the window is at its narrowest is the
// bucket's own, and is no reason to keep the window narrow. It does no I/O and reads no clock.
type lateness struct {
	usual time.Duration // the mean wait for an answer, of late
	own   time.Duration // the same for requests that were sent into the narrowest window
}

// latenessSamples is about how many answers each mean spans. It is under fewestGets, so that one round moves it far.
const latenessSamples = 8

func (l *lateness) note(waited time.Duration, amongFew bool) {
	l.usual += (waited - l.usual) / latenessSamples
	if amongFew {
		l.own += (waited - l.own) / latenessSamples
	}
	l.own = min(l.own, 2*l.usual) // the bucket has become quicker
}

// queued returns how much of a wait for an answer was a queue. One long wait among short ones was none. It counts for
// more at a bucket that is late by itself, which has less time left before the stall limit.
func (l *lateness) queued(waited time.Duration) time.Duration {
	left := max(defaultStall-l.own, defaultStall/8)
	return time.Duration(float64(min(waited, l.usual)-l.own) * float64(defaultStall) / float64(left))
}

package overload

import "time"

// See journal/past-the-peak.md.
const (
	// standingWait is a wait for the cores or the link that a small read would notice.
	standingWait = 20 * time.Millisecond
	// longestBurst is how long such waits may last before anything gives way. Few of the peak's bursts are longer.
	longestBurst = 600 * time.Millisecond
	// allSpillAfter is how much longer they last before all large downloads are spilled.
	allSpillAfter = 400 * time.Millisecond
	// easing is how many calm looks make up for one that found such a wait.
	easing = 4
)

// Strain keeps the lines of an overloaded gateway short, by taking from it the work that has another way.
//
// Spilling lets a line grow until the bucket would be quicker. That is right for a burst. In a lasting overload the line then
// never empties, and writes and small reads, which gain most from a gateway, stand in it too. So once waits have
// outlasted a burst, the later stripes of large objects stay out of instances, and a share of large downloads' blocks is spilled.
// That share grows while there are waits, and shrinks while there are none. The zero value is calm.
type Strain struct {
	level time.Duration
	owed  time.Duration // grows by the share with each block, and allSpillAfter of it spills one
}

// Note takes one look at the longest wait for the cores or the link.
func (s *Strain) Note(wait time.Duration) {
	if wait > standingWait {
		s.level = min(s.level+Period, longestBurst+allSpillAfter)
	} else if s.IsLasting() {
		s.level -= Period / easing
	} else {
		s.level = max(0, s.level-Period)
	}
}

// IsLasting reports whether the waits have outlasted a burst.
func (s *Strain) IsLasting() bool { return s.level > longestBurst }

// IsCalm reports whether it is as good as its zero value.
func (s *Strain) IsCalm() bool { return s.level == 0 }

// DrawSpill counts a block of a large download, and reports whether it is one of the share that is spilled.
func (s *Strain) DrawSpill() bool {
	s.owed += max(0, s.level-longestBurst)
	if s.owed < allSpillAfter {
		return false
	}
	s.owed -= allSpillAfter
	return true
}

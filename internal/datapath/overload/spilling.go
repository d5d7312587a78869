package overload

import "time"

// See journal/spilled-reads.md.
const (
	// The bucket takes about largeSpillAt over a block. Small downloads keep the rest of spillAt to themselves.
	spillAt      = 200 * time.Millisecond
	largeSpillAt = 150 * time.Millisecond
	// bucketTakes is about how long the bucket takes over a small download. See journal/past-the-peak.md.
	bucketTakes = 80 * time.Millisecond
	// capacityMemory is short, because what is left for reads falls quickly when writes take the cores.
	capacityMemory = 500 * time.Millisecond
)

// Spilling decides which reads would be quicker at the bucket: those behind more bytes than the gateway can carry meanwhile.
//
// What it has carried shows what it can carry only over a time in which reads were late without a break. At other times it shows
// the demand, and a gateway that is a quarter full would take any burst for four times as long as it is.
type Spilling struct {
	lateness time.Duration // at the last look
	looks    int           // in a row that have found reads late
	meter                  // since the first of those

	capacity float64       // the rate of the last standingLooks or more
	left     time.Duration // for which that counts
}

// Note takes one look. lateness is the longest that a read has waited for the cores, or is overdue at the link. moved is how many
// bytes have been carried since the start.
func (s *Spilling) Note(lateness time.Duration, moved int64, elapsed time.Duration) {
	s.note(moved, elapsed, capacityMemory, s.looks <= 1) // the first late look may have ended an idle period
	s.lateness = lateness
	s.left = max(0, s.left-elapsed)
	s.looks++
	if lateness <= 0 {
		s.looks = 0
	}
	if s.looks >= standingLooks {
		s.capacity, s.left = max(s.rate, LeastRate), pressureMemory
	}
}

// Spills reports whether a read should go to the bucket, if its user has so many bytes under way, of which prompt have no slack.
// bestRate is the most that the gateway could carry. It bounds a crowd that arrives at one moment, before any read was late.
func (s *Spilling) Spills(underWay, prompt int64, bestRate float64, large bool) bool {
	if large { // with a margin, since some of the bytes that are read ahead only wait for their clients
		return s.takesOver(largeSpillAt, underWay, 1.5*bestRate)
	}
	if s.lateness < Period { // it passes the bytes that have slack, since they are not overdue yet
		underWay = prompt
	}
	return s.takesOver(spillAt, underWay, bestRate)
}

// BucketIsQuicker reports whether a small read would end sooner at the bucket than behind so many bytes that have no slack.
// Spills waits for longer, since a burst soon passes, and the gateway is then idle. Under a Strain it never is.
func (s *Spilling) BucketIsQuicker(prompt int64, bestRate float64) bool {
	return s.takesOver(bucketTakes, prompt, bestRate)
}

func (s *Spilling) takesOver(limit time.Duration, bytes int64, rate float64) bool {
	if s.left > 0 {
		rate = min(rate, s.capacity)
	}
	return float64(bytes) > rate*limit.Seconds()
}

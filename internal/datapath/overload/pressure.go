package overload

import "time"

// See journal/spilled-reads.md.
const (
	// A line stands once so many looks in a row have found it. It counts as standing until none has for pressureMemory,
	// because transfers that were admitted together end together, and leave it empty for a moment.
	standingLooks  = 3
	pressureMemory = time.Second
	// LeastRate is in bytes a second. A gateway that moves less is held up by something other than its cores or its link.
	LeastRate = 50e6

	// The bucket takes about largeSpillAt over a block. Small downloads keep the rest of spillAt to themselves.
	spillAt      = 200 * time.Millisecond
	largeSpillAt = 150 * time.Millisecond
)

// Pressure measures what a gateway carries while its cores or its link are full.
type Pressure struct {
	// Memory is the longest time over which the rate is a mean.
	Memory time.Duration

	looks   int           // in a row that have found a line
	left    time.Duration // for which it counts as standing
	moved   int64
	rate    float64
	covered time.Duration // the time that rate is the mean of
}

// Note takes one look. moved is how many bytes have been carried since the start.
func (p *Pressure) Note(inLine bool, moved int64, elapsed time.Duration) {
	// The time before a line formed says nothing of what the gateway can carry.
	if p.looks == 0 && p.left == 0 {
		p.covered = 0
	}
	p.rate = (p.rate*p.covered.Seconds() + float64(moved-p.moved)) / (p.covered + elapsed).Seconds()
	p.covered = min(p.covered+elapsed, p.Memory)
	p.moved = moved
	p.looks++
	if !inLine {
		p.looks = 0
	}
	p.left = max(0, p.left-elapsed)
	if p.looks >= standingLooks || inLine && p.left > 0 {
		p.left = pressureMemory
	}
}

// Stands reports whether there is a standing line.
func (p *Pressure) Stands() bool { return p.left > 0 }

// Rate is in bytes a second. It says what the gateway can carry only while a line stands.
func (p *Pressure) Rate() float64 { return max(p.rate, LeastRate) }

// Spills reports whether a read should go to the bucket, if its user has so many bytes under way. bestRate is the most that the
// gateway could carry. It bounds a crowd that arrives at one moment, before any line has stood.
func (p *Pressure) Spills(underWay int64, bestRate float64, large bool) bool {
	limit := spillAt
	if large {
		limit = largeSpillAt
	}
	rate := 1.5 * bestRate // with a margin, since some of those bytes only wait for instances or for their clients
	if p.Stands() {
		rate = min(rate, p.Rate())
	}
	return float64(underWay) > rate*limit.Seconds()
}

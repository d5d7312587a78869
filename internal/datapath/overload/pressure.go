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
)

// Pressure measures what a gateway carries while its cores or its link are full.
type Pressure struct {
	// Memory is the longest time over which the rate is a mean.
	Memory time.Duration

	looks int           // in a row that have found a line
	left  time.Duration // for which it counts as standing
	meter
}

// meter keeps a mean rate.
type meter struct {
	moved   int64
	rate    float64
	covered time.Duration // the time that rate is the mean of
}

// note takes the bytes that have been carried since the start. With afresh, it forgets the earlier rate.
func (m *meter) note(moved int64, elapsed, memory time.Duration, afresh bool) {
	if afresh {
		m.covered = 0
	}
	m.rate = (m.rate*m.covered.Seconds() + float64(moved-m.moved)) / (m.covered + elapsed).Seconds()
	m.moved, m.covered = moved, min(m.covered+elapsed, memory)
}

// Note takes one look. moved is how many bytes have been carried since the start.
func (p *Pressure) Note(inLine bool, moved int64, elapsed time.Duration) {
	// The time before a line formed says nothing of what the gateway can carry.
	p.note(moved, elapsed, p.Memory, p.looks == 0 && p.left == 0)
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

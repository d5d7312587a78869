package function

import (
	"time"

	"mayfly/internal/fleet/wire"
)

// An instance that falls asleep too soon after it was invoked cannot be woken: the platform
// refuses calls that come more often than one in wire.CallInterval. A client that reads one
// object in a loop would then get ten reads a second, and wait 90 ms for each.
//
// Staying awake until the next call is allowed closes that gap, but time awake is the bill,
// and doing so after every call would nearly quadruple it. So an idle instance stays only if
// all of these hold:
//
//  1. The limit bites: a caller was refused for it within the last limitMemory.
//  2. The instance is wanted more often than it may be called: its idle gaps have lately
//     averaged less than shortGap.
//  3. It has credit. Working earns credit, and so does each call that staying saved or
//     would have saved. Idling spends it. This bounds the bill whatever the traffic is.
//
// For example, a client reads for 10 ms, pauses for 3 ms, and reads again. Each round earns
// 3 ms for the work and 8 ms for the saved call, and spends 3 ms, so the instance stays for
// as long as the client does. With pauses of 50 ms the credit soon runs out, and from then
// on the instance sleeps early and its callers wait.
//
// journal/platform-as-documented.md has the rules that were tried, and their figures.
const (
	limitMemory = 10 * time.Second
	shortGap    = 80 * time.Millisecond
	// gapWeight is the number of gaps that the average reflects. A gap counts as longestGap
	// at most, so that an instance that has slept for an hour notices a rush at once.
	gapWeight  = 4
	longestGap = 2 * wire.CallInterval
	// workShare is the credit earned for each unit of time spent working.
	workShare = 0.3
	// callPrice is the time awake that costs as much as one invocation.
	callPrice  = 8 * time.Millisecond
	mostCredit = 3 * wire.CallInterval
	// deliveryDelay is less than a call nearly always takes to arrive. The platform counts
	// its interval from when it admitted the call, which was at least that much earlier.
	deliveryDelay = 5 * time.Millisecond
)

// Demand decides how long an idle instance stays awake. It does no I/O and reads no clock.
// An instance works from a request for a chunk until no gateway holds it any more.
type Demand struct {
	invokedAt time.Time
	limitedAt time.Time
	awake     bool
	working   bool
	since     time.Time // when working last changed
	meanGap   time.Duration
	credit    time.Duration
}

// NewDemand returns that of an instance which nobody has wanted yet.
func NewDemand() Demand { return Demand{meanGap: longestGap} }

// Invoked notes the start of an invocation, which the caller has wanted for w.Waited.
func (d *Demand) Invoked(now time.Time, w wire.Wake) {
	d.Work(now.Add(-w.Waited))
	d.since = now
	d.invokedAt = now
	d.awake = true
	if w.Limited {
		d.limitedAt = now
		d.earn(callPrice) // small chunks earn too little by themselves to bridge a first gap
	}
}

// Work notes that the instance is wanted.
func (d *Demand) Work(now time.Time) {
	if d.working {
		return
	}
	gap := min(max(now.Sub(d.since), 0), longestGap)
	d.meanGap += (gap - d.meanGap) / gapWeight
	if d.awake {
		d.earn(callPrice - gap)
	}
	d.working = true
	d.since = now
}

// Rest notes that no gateway holds the instance.
func (d *Demand) Rest(now time.Time) {
	if !d.working {
		return
	}
	d.earn(time.Duration(workShare * float64(now.Sub(d.since))))
	d.working = false
	d.since = now
}

// Sleep notes the end of an invocation.
func (d *Demand) Sleep(now time.Time) {
	d.Rest(now)
	d.earn(-now.Sub(d.since))
	d.awake = false
}

func (d *Demand) earn(amount time.Duration) { d.credit = min(max(d.credit+amount, 0), mostCredit) }

// StayUntil is how long to stay awake if nothing more is asked. It may be in the past.
func (d *Demand) StayUntil() time.Time {
	limitBites := d.invokedAt.Sub(d.limitedAt) < limitMemory
	if d.working || !limitBites || d.meanGap >= shortGap {
		return time.Time{}
	}
	untilCallable := d.invokedAt.Add(wire.CallInterval - deliveryDelay).Sub(d.since)
	return d.since.Add(min(untilCallable, d.credit))
}

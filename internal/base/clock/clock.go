// Package clock tells a gateway what time it is.
//
// The bucket's clock is the store's, as it is for a client that uses the bucket directly. So all gateways
// agree on the time, whatever their machines say. Where a wrong time could end something early, such as
// an object under a lifecycle rule, both that clock and this machine's must agree that it is due.
//
// See journal/last-modified.md.
package clock

import (
	"net/http"
	"sync"
	"time"
)

// mostSkew is how far apart two clocks may be before S3 refuses the signatures of one by the other.
const mostSkew = 15 * time.Minute

// Clock follows the Date of the bucket's answers. The zero value has heard none, and a nil Clock is this machine's alone.
type Clock struct {
	mu sync.Mutex
	// told follows every answer, and believed only those that are not outvoted. See Note.
	told, believed reading
	// steady follows believed, but not through a leap. departed is when that began, or zero. See settle.
	steady   reading
	departed time.Time
}

// reading says that the bucket's clock had reached date when an answer was heard.
type reading struct{ date, heard time.Time }

// at is at most about a second behind the bucket's clock at a moment. It is zero unless an answer has been heard.
func (r reading) at(moment time.Time) time.Time {
	if r.heard.IsZero() {
		return time.Time{}
	}
	return r.date.Add(moment.Sub(r.heard))
}

func (r *reading) note(sent time.Time, answer reading) {
	// A Date is cut to whole seconds, so the best is the one that was stamped earliest in its second.
	better := answer.date.After(r.at(answer.heard))
	putBack := answer.date.Add(time.Second).Before(r.at(sent))
	if better || putBack {
		*r = answer
	}
}

// Now dates answers.
func (c *Clock) Now() time.Time { return c.At(time.Now()) }

// At returns the time of a moment that this process has noted. An HTTP date has whole
// seconds, so this machine's clock stands if it is within one second of the bucket's.
func (c *Clock) At(moment time.Time) time.Time {
	_, believed := c.readings()
	return believed.correct(moment)
}

// Told dates signatures. It follows the bucket's latest answers through any leap, since the bucket judges them by its own clock.
func (c *Clock) Told() time.Time {
	told, _ := c.readings()
	return told.correct(time.Now())
}

// Steady dates writes. It is Now without the bucket's passing leaps, since an object keeps its date for good.
func (c *Clock) Steady() time.Time {
	if c == nil {
		return time.Now()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.steady.correct(time.Now())
}

func (r reading) correct(moment time.Time) time.Time {
	theirs := r.at(moment)
	if theirs.IsZero() || moment.Round(0).Sub(theirs).Abs() <= time.Second {
		return moment
	}
	return theirs
}

// Later returns the later of the bucket's time and this machine's. It begins a span that must not end early.
func (c *Clock) Later() time.Time {
	own := time.Now()
	_, believed := c.readings()
	if theirs := believed.at(own); theirs.After(own) {
		return theirs
	}
	return own.Round(0)
}

// Earlier returns the earlier of the two, and the zero time until the bucket has answered. It judges whether a span has ended.
func (c *Clock) Earlier() time.Time {
	own := time.Now()
	told, _ := c.readings()
	if theirs := told.at(own); c != nil && theirs.Before(own) {
		return theirs
	}
	return own.Round(0)
}

func (c *Clock) readings() (told, believed reading) {
	if c == nil {
		return reading{}, reading{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.told, c.believed
}

// Note takes in the bucket's answer to a request that was sent at a moment.
//
// A server's clock can be far off for a moment, as after its start, and an object would keep such a date for good. So a
// Date is outvoted if it is far from both this machine's clock and the bucket's earlier answers.
func (c *Clock) Note(sent time.Time, answer *http.Response) {
	now := time.Now()
	date, err := http.ParseTime(answer.Header.Get("Date"))
	if err != nil || answer.StatusCode >= http.StatusInternalServerError { // which may be a proxy's
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.told.note(sent, reading{date, now})
	near := func(t time.Time) bool { return date.Sub(t).Abs() <= mostSkew }
	firstSuccess := c.believed.heard.IsZero() && answer.StatusCode < http.StatusMultipleChoices
	if near(now) || near(c.believed.at(now)) || firstSuccess {
		c.believed.note(sent, reading{date, now})
		c.settle(now)
	}
}

// jitter is how far whole seconds and a slow answer can move a reading of a sound clock.
const jitter = 2 * time.Second

// settle lets the steady time follow a leap that leads towards this machine's clock, or has lasted as long as it is wide.
func (c *Clock) settle(now time.Time) {
	if c.departed.IsZero() {
		c.departed = now
	}
	from, to := c.steady.at(now), c.believed.at(now)
	leap := to.Sub(from).Abs()
	towardsOurs := to.Sub(now).Abs() <= from.Sub(now).Abs()
	if from.IsZero() || towardsOurs || leap <= max(jitter, now.Sub(c.departed)) {
		c.steady, c.departed = c.believed, time.Time{}
	}
}

// Memory is what a clock knows of the bucket's from before a leap. One that has just started has none, and must be told.
type Memory struct {
	Steady time.Time     // zero if the bucket has never answered
	Leap   time.Duration // for how long the bucket's clock has been away from that
}

// Memory is for another process's Adopt. It has nothing of this machine's own time.
func (c *Clock) Memory() (m Memory) {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.departed.IsZero() {
		m.Leap = now.Sub(c.departed)
	}
	m.Steady = c.steady.at(now)
	return m
}

// Adopt makes the clock judge the bucket's answers as if it had been running beside the one that has just given m.
func (c *Clock) Adopt(m Memory) {
	if m.Steady.IsZero() {
		return
	}
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.steady = reading{m.Steady, now}
	c.departed = now.Add(-m.Leap)
	if !c.believed.heard.IsZero() {
		c.settle(now)
	}
}

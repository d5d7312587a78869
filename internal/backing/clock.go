package backing

import (
	"net/http"
	"sync"
	"time"
)

// Clock tells the time by two witnesses: this machine, and the Date of the bucket's answers.
// Whoever uses it takes the one that errs on the safe side, so one wrong clock does no harm.
// A nil Clock is this machine's alone.
type Clock struct {
	mu sync.Mutex
	// The bucket's clock had reached date when the answer was heard.
	date, heard time.Time
}

// ClockOf takes a bucket as Flags.Open returned it.
func ClockOf(bare Bucket) *Clock { return &servers(bare)[0].transport.clock }

// Later returns the later of the two times. It dates what must not seem older than it is.
func (c *Clock) Later() time.Time {
	if c == nil {
		return time.Now()
	}
	return latest(time.Now().Round(0), c.bucketTime())
}

// Earlier returns the earlier of the two, and the zero time until the bucket has answered.
// It judges whether something is old enough.
func (c *Clock) Earlier() time.Time {
	own := time.Now().Round(0)
	if c == nil {
		return own
	}
	if theirs := c.bucketTime(); theirs.Before(own) {
		return theirs
	}
	return own
}

// Common returns a moment that this process has noted, by the bucket's clock if the two clearly differ.
// All gateways agree on that, whichever clock is wrong, and Later is never before it.
func (c *Clock) Common(moment time.Time) time.Time {
	if c == nil {
		return moment
	}
	theirs := c.bucketTime()
	if theirs.IsZero() {
		return moment
	}
	theirs = theirs.Add(-time.Since(moment))
	if moment.Round(0).Sub(theirs).Abs() <= time.Second {
		return moment
	}
	return theirs
}

// bucketTime is never ahead of the bucket's clock, and at most about a second behind.
func (c *Clock) bucketTime() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heard.IsZero() {
		return time.Time{}
	}
	return c.date.Add(time.Since(c.heard))
}

// note takes in an answer to a request that was sent at a moment.
func (c *Clock) note(sent time.Time, answer http.Header) {
	now := time.Now()
	date, err := http.ParseTime(answer.Get("Date"))
	if err != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// A Date is cut to whole seconds, so the best is the one that was stamped earliest in its second.
	better := c.heard.IsZero() || date.After(c.date.Add(now.Sub(c.heard)))
	putBack := date.Add(time.Second).Before(c.date.Add(sent.Sub(c.heard)))
	if better || putBack {
		c.date = date
		c.heard = now
	}
}

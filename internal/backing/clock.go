package backing

import (
	"net/http"
	"sync"
	"time"

	"mayfly/internal/object"
)

// These are round numbers that were not measured.
const (
	// A clock is outvoted only if it is between object.LeastOutvoted and mostOutvoted ahead. More gets
	// signatures refused, and would let two slow clocks, as on one machine, make a fresh object look old.
	mostOutvoted = 15 * time.Minute
	// secondedFor is how long one client's word protects the later clock.
	secondedFor = 15 * time.Minute
)

// Clock tells the time by two witnesses: this machine, and the Date of the bucket's answers.
// Whoever uses it takes the one that errs on the safe side, so one wrong clock does no harm.
// A nil Clock is this machine's alone.
type Clock struct {
	mu sync.Mutex
	// The bucket's clock had reached date when the answer was heard.
	date, heard time.Time
	// Likewise for the clock of the catalog's leader.
	leaderDate, leaderHeard time.Time
	// Likewise for the fastest clock by which a client has lately signed.
	clientDate, clientHeard time.Time
}

// ClockOf takes a bucket as Flags.Open returned it.
func ClockOf(bare Bucket) *Clock { return &servers(bare)[0].transport.clock }

// Later returns the later of the two times. It is for what must not end early.
func (c *Clock) Later() time.Time {
	if c == nil {
		return time.Now()
	}
	return latest(time.Now().Round(0), c.bucketTime())
}

// Date returns the date for a write. A date in the past would hide the write from If-Modified-Since, and age it
// for lifecycle rules. So it is Later, unless that is outvoted: the catalog's leader agrees with
// the earlier clock, and no client has lately agreed with the later one.
func (c *Clock) Date() time.Time {
	if c == nil {
		return time.Now()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	earlier, later := time.Now().Round(0), c.bucketTimeLocked()
	if later.Before(earlier) {
		earlier, later = later, earlier
	}
	lead := later.Sub(earlier)
	leaderAgrees := c.leaderDate.Add(time.Since(c.leaderHeard)).Sub(earlier).Abs() < lead/2
	seconded := time.Since(c.clientHeard) <= secondedFor && c.clientDate.Add(time.Since(c.clientHeard)).Sub(earlier) > lead/2
	if lead >= object.LeastOutvoted && lead <= mostOutvoted && leaderAgrees && !seconded {
		return earlier
	}
	return later
}

// NoteLeader takes in a time that the catalog's leader has just told.
func (c *Clock) NoteLeader(date time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaderDate = date
	c.leaderHeard = time.Now()
}

// NoteClient takes in the date of a request that has just arrived.
func (c *Clock) NoteClient(date time.Time) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	age := time.Since(c.clientHeard)
	if age > secondedFor || date.After(c.clientDate.Add(age)) {
		c.clientDate = date
		c.clientHeard = time.Now()
	}
}

// NoteEcho is NoteClient for a client that sets its clock by our answers. A small lead of such a client is only
// what we have told it while that lead was too small to be outvoted. If it counted, it would second each next step of a drift.
func (c *Clock) NoteEcho(date time.Time) {
	earlier := c.Earlier()
	if lead := date.Sub(earlier); lead > 0 && lead < 2*object.LeastOutvoted {
		date = earlier
	}
	c.NoteClient(date)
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
	return c.bucketTimeLocked()
}

func (c *Clock) bucketTimeLocked() time.Time {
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

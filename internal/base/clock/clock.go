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

// Clock follows the Date of the bucket's answers. The zero value has heard none, and a nil Clock is this machine's alone.
type Clock struct {
	mu sync.Mutex
	// The bucket's clock had reached date when the answer was heard.
	date, heard time.Time
}

// Now dates writes and answers.
func (c *Clock) Now() time.Time { return c.At(time.Now()) }

// At returns the time of a moment that this process has noted. An HTTP date has whole
// seconds, so this machine's clock stands if it is within one second of the bucket's.
func (c *Clock) At(moment time.Time) time.Time {
	theirs, heard := c.bucketTime()
	theirs = theirs.Add(-time.Since(moment))
	if !heard || moment.Round(0).Sub(theirs).Abs() <= time.Second {
		return moment
	}
	return theirs
}

// Later returns the later of the bucket's time and this machine's. It begins a span that must not end early.
func (c *Clock) Later() time.Time {
	own := time.Now().Round(0)
	if theirs, _ := c.bucketTime(); theirs.After(own) {
		return theirs
	}
	return own
}

// Earlier returns the earlier of the two, and the zero time until the bucket has answered. It judges whether a span has ended.
func (c *Clock) Earlier() time.Time {
	own := time.Now().Round(0)
	if theirs, _ := c.bucketTime(); c != nil && theirs.Before(own) {
		return theirs
	}
	return own
}

// bucketTime is at most about a second behind the bucket's clock. It is zero unless an answer has been heard.
func (c *Clock) bucketTime() (_ time.Time, heard bool) {
	if c == nil {
		return time.Time{}, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heard.IsZero() {
		return time.Time{}, false
	}
	return c.date.Add(time.Since(c.heard)), true
}

// Note takes in the bucket's answer to a request that was sent at a moment.
func (c *Clock) Note(sent time.Time, answer http.Header) {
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

package backing

import (
	"maps"
	"time"
)

// This file gives a catalog member a third witness. If its own clock and the bucket's differ, it
// must know by which of them the gateways date their writes, or it cannot tell how late one is.
// Each gateway tells each member its Date several times a second.
//
// See journal/bugs/late-write-beside-a-slow-clock.md.

// gatewayKeptFor is how long a gateway may be silent while others are heard. It is a round number that was not measured.
const gatewayKeptFor = 5 * time.Second

// reading says that a clock had reached date when it was heard.
type reading struct{ date, heard time.Time }

func (r reading) now() time.Time { return r.date.Add(time.Since(r.heard)) }

// gatewayClock is what a gateway told last, and before that. A telling that was held up on its way is
// too early, but only one is on its way at a time. So the later of the two counts.
type gatewayClock struct{ last, before reading }

func (g gatewayClock) now() time.Time {
	if g.before.heard.IsZero() {
		return g.last.now()
	}
	return latest(g.last.now(), g.before.now())
}

// NoteGateway takes in the Date that a gateway has just told. A nil Clock ignores it.
func (c *Clock) NoteGateway(name string, date time.Time) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gateways == nil {
		c.gateways = map[string]gatewayClock{}
	}
	c.gateways[name] = gatewayClock{last: reading{date, time.Now()}, before: c.gateways[name].last}
	maps.DeleteFunc(c.gateways, func(_ string, g gatewayClock) bool { return time.Since(g.last.heard) > gatewayKeptFor })
}

// Agreed returns the time by whichever of the two clocks all gateways agree with, or else the zero time.
func (c *Clock) Agreed() time.Time {
	if c == nil {
		return time.Time{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.gateways) == 0 || c.heard.IsZero() {
		return time.Time{}
	}
	own, theirs := time.Now().Round(0), c.bucketTimeLocked()
	for _, now := range []time.Time{own, theirs} {
		if c.gatewaysWithin(own.Sub(theirs).Abs()/2, now) {
			return now
		}
	}
	return time.Time{}
}

func (c *Clock) gatewaysWithin(margin time.Duration, of time.Time) bool {
	for _, g := range c.gateways {
		if g.now().Sub(of).Abs() >= margin {
			return false
		}
	}
	return true
}

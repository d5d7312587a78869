package audit

import (
	"slices"
	"time"
)

// span is one line of storage: so many bytes were billed for the seconds before a moment.
type span struct {
	end            time.Time
	seconds, bytes float64
	stored         []Stored // kept only if a gap may lie before it
}

// appendSpan is given the lines of each log in their order.
func appendSpan(spans []span, end time.Time, c charges) []span {
	next := span{end: end, seconds: c.Seconds, stored: c.Stored}
	for _, stored := range c.Stored {
		next.bytes += float64(stored.Bytes - stored.Spared)
	}
	if len(spans) > 0 {
		last := spans[len(spans)-1]
		if end.Equal(last.end) && last.stored == nil || end.After(last.end) && end.Sub(last.end).Seconds() < c.Seconds+1 {
			next.stored = nil
		}
	}
	return append(spans, next)
}

// correction returns the factor by which the spans' sum must change so that each second from the first to the last counts
// once. They overlap if a paused gateway logs the time that another has led, and leave a gap while no gateway runs.
// A gap goes to charge instead, with the buckets as they were just after it.
func correction(spans []span, charge func(_ []Stored, seconds float64)) float64 {
	slices.SortFunc(spans, func(a, b span) int { return a.end.Compare(b.end) })
	var logged, held, passed float64
	for i, s := range spans {
		if i == 0 {
			passed = s.seconds
		} else if s.end.After(spans[i-1].end) { // many buckets take several lines
			passed = s.end.Sub(spans[i-1].end).Seconds()
		}
		if s.stored != nil {
			charge(s.stored, passed-s.seconds)
			s.seconds = passed
		}
		logged += s.seconds * s.bytes
		held += passed * s.bytes
	}
	return fraction(held, logged)
}

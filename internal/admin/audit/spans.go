package audit

import (
	"slices"
	"time"
)

// span is one line of storage: so many bytes were billed for the seconds before a moment.
type span struct {
	end            time.Time
	seconds, bytes float64
}

// correction returns the factor by which the spans' sum must change so that each second from the first to the last counts
// once. They overlap if a paused gateway logs the time that another has led, and leave a gap while no gateway runs.
func correction(spans []span) float64 {
	slices.SortFunc(spans, func(a, b span) int { return a.end.Compare(b.end) })
	var logged, held, passed float64
	for i, s := range spans {
		if i == 0 {
			passed = s.seconds
		} else if s.end.After(spans[i-1].end) { // many buckets take several lines
			passed = s.end.Sub(spans[i-1].end).Seconds()
		}
		logged += s.seconds * s.bytes
		held += passed * s.bytes
	}
	return fraction(held, logged)
}

// Package ranges recognises a client that reads an object in consecutive ranges, and says which bytes it will ask for soon.
//
// The AWS CLI and the SDKs cut an object into equal ranges and ask for them in order, ten at a time. Each ten
// would wait afresh for instances to wake, or for the bucket, unless their blocks are fetched early.
//
// Its answers are guesses, and a wrong one costs a needless fetch. It does no I/O and reads no clock.
package ranges

import (
	"math"
	"time"
)

// See journal/agents-table.md. None of these was tuned.
const (
	// A client is expected to ask next for as much as it did in the last memory, up to mostAhead.
	memory    = 250 * time.Millisecond
	mostAhead = 128 << 20
	// fewest ranges make a series.
	fewest = 4
	// A range that is further than this many from the front begins a new series.
	mostApart = 64
	// LongestPause is under the life of the agent's blocks. A client that pauses for longer would not come for them in time.
	LongestPause = 1500 * time.Millisecond
)

// MayBeInSeries reports whether a range is cut as an SDK would cut it.
func MayBeInSeries(offset, length int64) bool {
	return 0 < length && length <= 32<<20 && length%(1<<20) == 0 && offset%length == 0
}

// Series follows the ranges of one length of one object. The zero value is ready.
type Series struct {
	start, front int64 // of all the ranges so far
	count        int64
	recent       float64 // bytes, fading with memory
	last         time.Time
	slow         bool
}

// Note takes a range that has been asked for. It returns the bytes [from, to) that are worth having soon, which may be none.
func (s *Series) Note(now time.Time, offset, length int64) (from, to int64) {
	if s.count == 0 || offset == s.start || max(offset-s.front, s.front-offset) > mostApart*length {
		*s = Series{start: offset, last: now}
	}
	pause := now.Sub(s.last)
	s.slow = s.slow || pause > LongestPause
	s.recent = s.recent*math.Exp(-float64(pause)/float64(memory)) + float64(length)
	s.last = now
	s.start, s.front = min(s.start, offset), max(s.front, offset+length)
	s.count++
	skips := 4*s.count*length < 3*(s.front-s.start) // ranges that are sent together come in any order
	if s.count < fewest || skips || s.slow {
		return s.front, s.front
	}
	return s.front, s.front + int64(math.Round(min(s.recent, mostAhead)/float64(length)))*length
}

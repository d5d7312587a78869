package stripe

import (
	"fmt"
	"time"
)

// Minute says when a content's id was drawn, modulo 32 years. It is the id's first three bytes, so the
// bucket can list the segments of some minutes by themselves. It says where to look, and nothing more:
// a gateway's clock may be wrong, and the ids of earlier releases begin with random bytes.
type Minute uint32

const minuteCount = 1 << 24

// MinuteAt returns the minute of a moment.
func MinuteAt(t time.Time) Minute { return Minute(uint64(t.Unix()/60) % minuteCount) }

// String is how the ids of the minute begin, in a segment's key.
func (s Minute) String() string { return fmt.Sprintf("%06x", uint32(s)) }

// Minute returns the id's minute.
func (c ContentID) Minute() Minute { return Minute(c[0])<<16 | Minute(c[1])<<8 | Minute(c[2]) }

// In returns a new id that has the minute s.
func (c ContentID) In(s Minute) ContentID {
	copy(c[:], []byte{byte(s >> 16), byte(s >> 8), byte(s)})
	return c
}

// Minutes are those from From up to, and without, To.
type Minutes struct{ From, To Minute }

// AllMinutes hold every id.
func AllMinutes() Minutes { return Minutes{0, minuteCount} }

// Hold reports whether an id is in one of the minutes.
func (s Minutes) Hold(c ContentID) bool { return s.From <= c.Minute() && c.Minute() < s.To }

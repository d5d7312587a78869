package catalog

import (
	"bytes"
	"strings"
	"time"

	"mayfly/internal/object"
)

// A version's date is part of its command, and so is taken before the commit. If the commit is held up, a client
// may download the version before, and later quote the time of that download, which is after the new version's date.
//
// No entry can say when it took effect, since it is sealed by then. So whoever applies it looks at the clock, and
// puts that time into the version's record as DelayedUntil, in the very batch that lets readers see the version.
// A checkpoint keeps it. A rebuild takes the time that the entry's mark holds, or else that of the mark in the bucket, or else its own.
//
// Two catalogs of one log may therefore differ in DelayedUntil, so no command's outcome may depend on it.
// A command's sender allows for it instead (object.Condition.Restated).
//
// See journal/bugs/delayed-write-is-not-modified.md.

// longDelay is the least time from a version's date to its taking effect that is worth a note. HTTP's dates are no finer.
const longDelay = time.Second

// coarseness is that of the bucket's times.
const coarseness = time.Second

// Clock tells the later and the earlier of this machine's time and the bucket's.
type Clock interface {
	Later() time.Time
	Earlier() time.Time
	// Agreed returns the one by which all gateways date their writes, or else the zero time.
	Agreed() time.Time
}

// SetClock makes Apply note which versions take effect late. It must be called before that.
func (c *Catalog) SetClock(clock Clock) { c.clock = clock }

// NotesDelays reports whether SetClock has been called.
func (c *Catalog) NotesDelays() bool { return c.clock != nil }

// CertainTime returns the time by the clock that dates versions, or the zero time if that is in doubt.
func (c *Catalog) CertainTime() time.Time {
	if c.clock == nil {
		return time.Time{}
	}
	if later := c.clock.Later(); later.Sub(c.clock.Earlier()) < object.LeastOutvoted {
		return later
	}
	return c.clock.Agreed()
}

// delays is the part of a state that this file keeps.
type delays struct {
	clock   Clock     // may be nil
	marked  time.Time // of the current entry
	applied time.Time // likewise
	sealed  time.Time // likewise
	prompt  bool      // likewise

	fresh      []string  // the keys of the pending batch's versions that no reader has seen yet
	freshSince time.Time // when the first of them was made
}

// noteDelay is given each new version. A time that is too early hides a change for good, and one
// that is too late refuses conditions that hold. In doubt it takes the later.
func (d *delays) noteDelay(key string, v *object.Version) {
	if d.clock == nil || d.prompt {
		return
	}
	effective := d.applied
	if effective.IsZero() || !d.marked.IsZero() {
		if t := d.timeOfEffect(key, v.Modified); effective.IsZero() || t.Before(effective) {
			effective = t
		}
	}
	if effective.Sub(v.Modified) >= longDelay {
		v.DelayedUntil = effective
	}
}

// timeOfEffect goes by this member's clocks, and by the time of the entry's mark if there is one.
func (d *delays) timeOfEffect(key string, date time.Time) time.Time {
	effective := d.clock.Later()
	if d.marked.IsZero() {
		if len(d.fresh) == 0 {
			d.freshSince = effective
		}
		d.fresh = append(d.fresh, key)
	} else if age := d.clock.Earlier().Sub(d.marked); age > 0 { // the bucket's clock may be the slow one
		effective = effective.Add(-age)
	}
	return d.byTheClockOf(date, effective, d.marked)
}

// byTheClockOf settles between two clocks that clearly differ. latest is when a version took effect if the later one is right.
//
// The gateways decide, but they cannot say which clock was right when a mark was written. Without them the version's date
// may outvote a fast clock. If the earlier one is right, it took effect one lead sooner. A mark's time may be two leads sooner,
// since latest takes the bucket's clock for the slow one. Such a time is believed if it follows the date, by under half a lead.
// The time for which this member has held the entry needs no wall clock, and is left out of that.
func (d *delays) byTheClockOf(date, latest, marked time.Time) time.Time {
	lead := d.clock.Later().Sub(d.clock.Earlier())
	if lead < object.LeastOutvoted {
		return latest
	}
	if now := d.clock.Agreed(); !now.IsZero() && marked.IsZero() {
		return now
	}
	if !d.sealed.IsZero() {
		date = date.Add(time.Since(d.sealed))
	}
	candidates := []time.Time{latest.Add(-lead)}
	if !marked.IsZero() {
		candidates = []time.Time{marked, marked.Add(-lead)}
	}
	for _, t := range candidates {
		if delay := t.Sub(date); delay > -coarseness && delay < lead/2 {
			return t
		}
	}
	return latest
}

// noteSlowBatch is called when a batch has been written. If that itself took long, its versions are written again.
func (s *state) noteSlowBatch() {
	fresh := s.fresh
	s.fresh = nil
	if len(fresh) == 0 {
		return
	}
	now := s.clock.Later()
	if now.Sub(s.freshSince) < longDelay {
		return
	}
	for _, key := range fresh {
		if v := load(s, key, codeVersion); v != nil {
			v.DelayedUntil = s.byTheClockOf(v.Modified, now, time.Time{})
			s.put(key, encode(*v, codeVersion))
		}
	}
}

func undelayed(v object.Version) object.Version {
	v.DelayedUntil = time.Time{}
	return v
}

// storeVersion is store for a version, whose delay does not count towards the limit.
func (s *state) storeVersion(bucket string, v object.Version) error {
	if len(encode(undelayed(v), codeVersion)) > MaxCommand {
		return object.ErrTooLarge
	}
	record := VersionRecord(bucket, v)
	s.put(record.Key, record.Value)
	return nil
}

// SameRecord reports whether two records are equal in all that follows from the log.
func SameRecord(a, b Pair) bool {
	return a.Key == b.Key && (bytes.Equal(a.Value, b.Value) || bytes.Equal(fromTheLog(a), fromTheLog(b)))
}

func fromTheLog(record Pair) []byte {
	if !strings.HasPrefix(record.Key, versionKeys) {
		return record.Value
	}
	v, err := decode(record.Value, codeVersion)
	if err != nil {
		return record.Value
	}
	return encode(undelayed(v), codeVersion)
}

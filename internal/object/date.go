package object

import (
	"cmp"
	"errors"
	"time"
)

// HTTP spells a date in whole seconds, so two versions of a key can have the same
// Last-Modified. A version that may share its second with an earlier one is dated at
// that second's last millisecond, and no other version is.
const sharedSecond = 999 * time.Millisecond

// DateAfter returns the date of a version whose writer proposed one, given the date
// of the key's previous version. The result is never in an earlier second than either, nor in a later one than both.
func DateAfter(previous, proposed time.Time) time.Time {
	if proposed.Unix() <= previous.Unix() {
		return previous.Truncate(time.Second).Add(sharedSecond)
	}
	if marked(proposed) {
		return proposed.Add(-time.Millisecond)
	}
	return proposed
}

// NextSecond returns the start of the second after a date's.
func NextSecond(date time.Time) time.Time { return date.Truncate(time.Second).Add(time.Second) }

// DatedAt reports whether a date is given, and is in the same second as v's.
func (v *Version) DatedAt(date time.Time) bool {
	return !date.IsZero() && v.Modified.Unix() == date.Unix()
}

func marked(date time.Time) bool { return time.Duration(date.Nanosecond()) >= sharedSecond }

// SharesSecond reports whether an earlier version of the key may have had the same
// Last-Modified. If so, a client that quotes that date may hold either version.
func (v *Version) SharesSecond() bool { return marked(v.Modified) }

// modifiedSince reports whether v may be newer than a copy dated since.
func (v *Version) modifiedSince(since time.Time) bool {
	if v.DatedAt(since) {
		return v.SharesSecond()
	}
	return v.Modified.Unix() > since.Unix()
}

// ErrDateUncertain means that the store cannot know whether a key has changed since a time. Nothing was done.
var ErrDateUncertain = errors.New("the key may have held an earlier version at that time")

// fastestClient is the furthest that a client's clock can be ahead while its signatures are accepted.
const fastestClient = 15 * time.Minute

// Judge is Check for a condition that a client has set, which may hold a time from the client's own clock.
//
// A version is dated before its commit, and nothing records how long that took. So at any time after
// its date, a client may still have downloaded the version before:
//
//	12:00:05  the new version is dated
//	12:00:07  a client downloads the old one, and notes the time
//	12:00:09  the commit takes effect
//
// By the dates alone, the key is not modified since 12:00:07. Judge returns ErrDateUncertain instead,
// unless the rest of the condition fails anyway. Nothing is uncertain about a version's own date or an
// earlier one, about a version that is First, or about a time that no client's clock has reached.
// The exception is the own date of a version that is DatedByStart.
//
// See journal/last-modified.md.
func (c Condition) Judge(v *Version, now time.Time) error {
	uncertain := func(since time.Time) bool {
		if v != nil && v.DatedAt(since) {
			return v.DatedByStart
		}
		return v != nil && !v.First && since.Unix() > v.Modified.Unix() && since.Sub(now) <= fastestClient
	}
	var unknown error
	if len(c.Match) == 0 && uncertain(c.UnmodifiedSince) {
		c.UnmodifiedSince = time.Time{}
		unknown = ErrDateUncertain
	}
	if len(c.NoneMatch) == 0 && uncertain(c.ModifiedSince) {
		c.ModifiedSince = time.Time{}
		unknown = ErrDateUncertain
	}
	return cmp.Or(c.Check(v), unknown)
}

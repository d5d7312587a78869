package object

// This file has the rule for dates.
//
// As on S3, a version's date is the bucket's clock in whole seconds, and an upload in parts is dated by its start. A date
// is never moved or waited for. So two versions of a key can have one date, and a later version can have an earlier one.
// No code may take a date for a version, or for an order of versions.
//
// Clients do, in conditions. Such a condition passes only if its date can mean no other version than the present one.
//
// See journal/one-rule-for-dates.md.

import (
	"cmp"
	"time"
)

// AnyDate is the Rival of a version whose predecessors are unknown.
func AnyDate() time.Time { return time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC) }

// Written is when v came to be at its key.
func (v *Version) Written() time.Time { return cmp.Or(v.Completed, v.Modified) }

// AgesFrom is the time from which lifecycle rules count v's age.
func (v *Version) AgesFrom() time.Time { return later(v.Written(), v.Born) }

// AgesFrom is the time from which lifecycle rules count u's age.
func (u *Upload) AgesFrom() time.Time { return later(u.Initiated, u.Born) }

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// LatestDate is the latest date that v's key may have had so far.
func (v *Version) LatestDate() time.Time { return cmp.Or(v.Rival, v.Modified) }

// NoteRival records that an earlier version of v's key may have had a date.
func (v *Version) NoteRival(date time.Time) {
	if !date.IsZero() && date.Unix() >= v.LatestDate().Unix() {
		v.Rival = date
	}
}

// SharesDate reports whether an earlier version of the key may have had v's date.
func (v *Version) SharesDate() bool { return v.mayMeanRival(v.Modified) }

// modifiedSince counts a version as modified since its own date, if it shares that, or may have replaced another in that
// second. A client may have downloaded the other just before, and noted the time. For a link, the Rival says all of that.
func (v *Version) modifiedSince(since time.Time) bool {
	replaced := !v.First && v.LinkedID == ""
	return since.Unix() < v.Modified.Unix() || since.Unix() == v.Modified.Unix() && (v.SharesDate() || replaced)
}

// mayMeanRival reports whether a date that is not before v's may have been that of an earlier version.
func (v *Version) mayMeanRival(date time.Time) bool {
	return !v.Rival.IsZero() && v.Modified.Unix() <= date.Unix() && date.Unix() <= v.Rival.Unix()
}

// fastestClient is the furthest that a client's clock can be ahead while its signatures are accepted.
const fastestClient = 15 * time.Minute

// mayMeanDownload reports whether, at a time after v's date, a client may have downloaded an earlier version.
//
// A version is dated before its commit, and nothing records how long that took:
//
//	12:00:05  the new version is dated
//	12:00:07  a client downloads the old one, and notes the time
//	12:00:09  the commit takes effect
func (v *Version) mayMeanDownload(at, now time.Time) bool {
	alone := v.First && at.Unix() >= v.Written().Unix() && !v.mayHaveLostSuccessor(at)
	return !alone && at.Unix() > v.Modified.Unix() && at.Sub(now) <= fastestClient
}

// mayHaveLostSuccessor reports whether the key may have held a later version at some time, which a restore or a salvage has
// taken away since. Either ends in a rebuild, and not every restore is noticed, so each rebuild counts as one.
func (v *Version) mayHaveLostSuccessor(at time.Time) bool {
	return v.Written().Unix() <= v.Rebuilt.Unix() && at.Unix() <= v.Rebuilt.Unix()
}

// Judge is Check for a condition with ModifiedSince or UnmodifiedSince, which may hold a time from the client's own clock.
// It returns ErrDateUncertain if that could mean an earlier version, unless the rest of the condition fails anyway.
func (c Condition) Judge(v *Version, now time.Time) error {
	uncertain := func(since time.Time) bool {
		return v != nil && !since.IsZero() && (v.mayMeanRival(since) || v.mayMeanDownload(since, now))
	}
	var unknown error
	if len(c.Match) == 0 && uncertain(c.UnmodifiedSince) {
		c.UnmodifiedSince = time.Time{}
		unknown = ErrDateUncertain
	}
	if len(c.NoneMatch) == 0 && uncertain(c.ModifiedSince) && !v.modifiedSince(c.ModifiedSince) {
		c.ModifiedSince = time.Time{}
		unknown = ErrDateUncertain
	}
	return cmp.Or(c.Check(v), unknown)
}

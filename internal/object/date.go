package object

import (
	"cmp"
	"time"
)

// HTTP spells a date in whole seconds, so two versions of a key can have the same
// Last-Modified. A version that may share its second with an earlier one is dated at
// that second's last millisecond, and no other version is.
const sharedSecond = 999 * time.Millisecond

// DateAfter returns the date of a version whose writer proposed one, given the date
// of the key's previous version. The result is never in an earlier second than either.
func DateAfter(previous, proposed time.Time) time.Time {
	if proposed.Unix() <= previous.Unix() {
		return previous.Truncate(time.Second).Add(sharedSecond)
	}
	if marked(proposed) {
		return proposed.Add(-time.Millisecond)
	}
	return proposed
}

// DistinctDateAfter is DateAfter, but moves on to the start of the next second rather than share one.
// So that dates do not run ahead, it does that only from the proposal's own second, or from a date
// that a clock gave, which is one that is neither marked nor at the start of its second.
func DistinctDateAfter(previous, proposed time.Time) time.Time {
	date := DateAfter(previous, proposed)
	fromAClock := !marked(previous) && previous.Nanosecond() != 0
	if marked(date) && (fromAClock || proposed.Unix() == previous.Unix()) {
		return NextSecond(date)
	}
	return date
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
	return v.Modified.Unix() > since.Unix() || v.delayedAt(since)
}

// delayedAt reports whether v was dated before a second, and may not have taken effect by its start.
// A client that quotes such a time has it from its own clock, and may hold the version before.
func (v *Version) delayedAt(date time.Time) bool {
	return v.Modified.Unix() < date.Unix() && date.Unix() <= v.DelayedUntil.Unix()
}

// Restated returns c in terms that do not rest on DelayedUntil, which the log cannot use. It is
// for a key that has just been found to hold v, or nil, and holds v or a later version when c is judged.
func (c Condition) Restated(v *Version, now time.Time) Condition {
	// A refusal needs no care: it is right even for a later version, since it was true of v.
	if takenEffectSince(c.ModifiedSince, v, now) {
		c.ModifiedSince = beforeAnyVersion
	}

	switch since := c.UnmodifiedSince; {
	case len(c.Match) > 0, since.IsZero():
	case takenEffectSince(since, v, now):
		c.UnmodifiedSince = beforeAnyVersion
	case since.After(now), v.Modified.Unix() >= since.Unix():
		// The dates alone decide.
	case v.SharesSecond():
		c.Stamp = cmp.Or(c.Stamp, v.Stamp) // no date names v alone
	default:
		c.UnmodifiedSince = v.Modified // a later version may be dated before since, but not before this
	}
	return c
}

var beforeAnyVersion = time.Unix(1, 0)

// takenEffectSince reports whether v, and whatever follows it, is newer than a time although its date may not say so.
func takenEffectSince(since time.Time, v *Version, now time.Time) bool {
	if v == nil {
		return !since.IsZero() && !since.After(now)
	}
	return v.delayedAt(since)
}

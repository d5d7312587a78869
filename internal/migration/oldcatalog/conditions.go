package oldcatalog

import (
	"reflect"
	"slices"
	"time"

	"mayfly/internal/object"
)

// These rules were package object's. That package may change them, and the old logs must not follow.

const (
	maxPage  = 1000
	maxParts = 10_000

	sharedSecond = 999 * time.Millisecond
)

func marked(date time.Time) bool { return time.Duration(date.Nanosecond()) >= sharedSecond }

func nextSecond(date time.Time) time.Time { return date.Truncate(time.Second).Add(time.Second) }

func dateAfter(previous, proposed time.Time) time.Time {
	if proposed.Unix() <= previous.Unix() {
		return previous.Truncate(time.Second).Add(sharedSecond)
	}
	if marked(proposed) {
		return proposed.Add(-time.Millisecond)
	}
	return proposed
}

func distinctDateAfter(previous, proposed time.Time) time.Time {
	date := dateAfter(previous, proposed)
	fromAClock := !marked(previous) && previous.Nanosecond() != 0
	if marked(date) && (fromAClock || proposed.Unix() == previous.Unix()) {
		return nextSecond(date)
	}
	return date
}

func datedAt(v *object.Version, date time.Time) bool {
	return !date.IsZero() && v.Modified.Unix() == date.Unix()
}

func modifiedSince(v *object.Version, since time.Time) bool {
	if datedAt(v, since) {
		return marked(v.Modified)
	}
	return v.Modified.Unix() > since.Unix()
}

func inDoubt(v *object.Version) bool { return v != nil && v.ETag == "in-doubt" }

func matches(etags []string, etag string) bool {
	return slices.Contains(etags, "*") || slices.Contains(etags, etag)
}

// check compares a condition with v, which is nil if the key is absent.
func check(c object.Condition, v *object.Version) error {
	switch {
	case v == nil && len(c.Match) > 0:
		return object.ErrNoSuchKey
	case v == nil:
		return nil
	case inDoubt(v) && asksOfContent(c):
		return object.ErrInDoubt
	case len(c.Match) > 0 && !matches(c.Match, v.ETag),
		matches(c.NoneMatch, v.ETag),
		len(c.Match) == 0 && !c.UnmodifiedSince.IsZero() && modifiedSince(v, c.UnmodifiedSince),
		len(c.NoneMatch) == 0 && !c.ModifiedSince.IsZero() && !modifiedSince(v, c.ModifiedSince),
		!c.ModifiedAt.IsZero() && (!datedAt(v, c.ModifiedAt) || marked(v.Modified)),
		c.Size != nil && *c.Size != v.Size,
		c.Stamp != 0 && c.Stamp != v.Stamp:
		return object.ErrPreconditionFailed
	}
	return nil
}

func asksOfContent(c object.Condition) bool {
	c.Stamp = 0
	return !reflect.ValueOf(c).IsZero()
}

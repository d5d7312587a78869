package catalog

import (
	"hash/crc32"
	"slices"
	"time"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// A writer proposes a version's date from its own clock, which may be behind the
// clock that dated the version before. If the proposal stood, Last-Modified would go
// back, and If-Modified-Since would call a stale copy current. So the catalog settles
// the date, in log order, from the proposal and the key's previous date:
//
//	previous    proposed    settled
//	12:00:05.3  12:00:07.1  12:00:07.1    a later second stands
//	12:00:05.3  12:00:05.8  12:00:05.999  the same second: marked as shared
//	12:00:05.3  11:50:00.0  12:00:05.999  a slow clock: likewise
//
// So a version is never dated in a second that no writer's clock has reached, and a tool that compares dates does not take it
// for newer than a later edit of its file. A marked version has a Rival.
//
// A deleted key has no record, so its date is kept in one of a fixed number of slots,
// chosen by a hash of the key. A slot holds the latest date of all its keys. That can
// mark a version needlessly, which costs a reader a download and never a wrong answer.
//
// The catalog also decides whether a version is First (see object.Condition.Judge). That the key
// is absent does not prove it: its last version may have been deleted while this write was on its
// way. So a slot names its last few deleted keys, each with its entry, and a command says after
// which entry it was dated.
//
// See journal/last-modified.md.

// These are part of the format. See journal/last-modified.md.
const (
	deletedSlots = 4096
	namesPerSlot = 4
)

// datable is an op that makes a version.
type datable interface {
	// dated returns the op with a proposal for that version's date.
	dated(now time.Time) Op
}

// Date proposes now as the date of the version that the command makes, if it makes one.
// The sender must have seen the given entry applied before it read the clock.
func (c *Command) Date(applied uint64, now time.Time) {
	if op, makesVersion := c.Op.(datable); makesVersion {
		c.Op = op.dated(now)
		c.DatedAfter = applied
	}
}

// deletedKey names the slot that remembers a key's deletions.
func deletedKey(bucket, key string) string {
	slot := crc32.ChecksumIEEE([]byte(versionKey(bucket, key))) % deletedSlots
	return deletedKeys + string([]byte{byte(slot >> 8), byte(slot)})
}

// deletions is the record of a slot.
type deletions struct {
	latest time.Time  // of the dates of all versions that were deleted
	recent []deletion // the oldest first
}

type deletion struct {
	name  [8]byte // a hash of the key
	entry uint64
}

func deletedName(bucket, key string) [8]byte {
	hash := hashOf([]byte(versionKey(bucket, key)))
	return [8]byte(hash[:])
}

func codeDeletions(c *codec.Coder, d *deletions) {
	c.Time(&d.latest)
	codec.List(c, &d.recent, codeDeletion)
}

func codeDeletion(c *codec.Coder, d *deletion) {
	c.Fixed(d.name[:])
	codec.Number(c, &d.entry)
}

// mayInclude reports whether a key may have been deleted after an entry. That is so if the slot names the key, or if it
// may have forgotten a deletion of that time.
func (d deletions) mayInclude(name [8]byte, after uint64) bool {
	forgetsTooSoon := len(d.recent) == namesPerSlot && d.recent[0].entry > after
	return forgetsTooSoon || slices.ContainsFunc(d.recent, func(d deletion) bool { return d.name == name })
}

// lastDateOf returns the latest date that an absent key may have had. If that is in the present second, its deletion was
// made just now, and so by a release that notes names. A slot that has forgotten none then shows whether it was this key's.
func (d deletions) lastDateOf(name [8]byte, now time.Time) time.Time {
	if d.latest.Unix() == now.Unix() && d.excludes(name) {
		return time.Time{}
	}
	return d.latest
}

// excludes is false of a slot without names, which an earlier format has left.
func (d deletions) excludes(name [8]byte) bool { return len(d.recent) > 0 && !d.mayInclude(name, 0) }

// date settles the date of next, which replaces old, or remembers old's if next is nil.
func (s *state) date(bucket, key string, old, next *object.Version) {
	switch {
	case next == nil:
		s.noteDeletion(bucket, key, old.Modified)
		return
	case old == nil:
		deleted := s.deletions(bucket, key)
		next.Modified = dateAfter(deleted.lastDateOf(deletedName(bucket, key), next.Modified), next.Modified)
		next.First = s.datedAfter != 0 && !deleted.mayInclude(deletedName(bucket, key), s.datedAfter)
	default:
		next.Modified = dateAfter(old.Modified, next.Modified)
		next.First = false // a copy has its source's
	}
	s.dated = next.Modified
}

func (s *state) deletions(bucket, key string) deletions {
	if d := load(s, deletedKey(bucket, key), codeDeletions); d != nil {
		return *d
	}
	return deletions{}
}

func (s *state) noteDeletion(bucket, key string, date time.Time) {
	d := s.deletions(bucket, key)
	if date.Unix() > d.latest.Unix() {
		d.latest = date
	}
	next := deletion{name: deletedName(bucket, key), entry: s.head.Number + 1}
	s.filterDeletion(bucket, key, next)
	d.recent = append(d.recent, next)
	d.recent = d.recent[max(0, len(d.recent)-namesPerSlot):]
	s.put(deletedKey(bucket, key), codec.Encode(d, codeDeletions))
}

// dateReplaced dates a Put that gave way to a later write (fence.go). Its writer may quote that date in a condition, so
// the key's present and future versions must all count as modified since then.
func (s *state) dateReplaced(o Put) {
	now := load(s, versionKey(o.Bucket.Name, o.Version.Key), codeVersion)
	switch {
	case now == nil:
		s.date(o.Bucket.Name, o.Version.Key, nil, &o.Version)
		s.date(o.Bucket.Name, o.Version.Key, &o.Version, nil)
	case now.SharesDate():
		s.dated = now.Modified
	default:
		s.dated = now.Modified.Add(-time.Second)
	}
}

// notePredecessor records that a key's version, if it has one, has replaced another.
func (s *state) notePredecessor(bucket, key string) {
	if v := load(s, versionKey(bucket, key), codeVersion); v != nil && v.First {
		v.Key = key
		v.First = false
		record := VersionRecord(bucket, *v)
		s.put(record.Key, record.Value)
	}
}

// dateAfter returns the date of a version whose writer proposed one, given the date of the key's previous version.
func dateAfter(previous, proposed time.Time) time.Time {
	if proposed.Unix() <= previous.Unix() {
		return previous.Truncate(time.Second).Add(sharedSecond)
	}
	if marked(proposed) {
		return proposed.Add(-time.Millisecond)
	}
	return proposed
}

const sharedSecond = 999 * time.Millisecond

func marked(date time.Time) bool { return time.Duration(date.Nanosecond()) >= sharedSecond }

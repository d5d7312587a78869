package catalog

import (
	"hash/crc32"
	"slices"
	"time"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// A version keeps the date that its writer gave it (object/date.go). The catalog only notes, in log order, which dates
// could also mean an earlier version of the key:
//
//	latest so far   new version   its Rival
//	12:00:05.3      12:00:07.1    none
//	12:00:05.3      12:00:05.8    12:00:05.3    the same second
//	12:00:05.3      11:50:00.0    12:00:05.3    an upload that began earlier, or a clock that went back
//
// A deleted key has no record, so its latest date is kept in one of a fixed number of slots, chosen by a hash of the key.
// A slot names its last few deleted keys, and has one date for all those that it has forgotten. That can give a version
// a Rival needlessly, which costs a reader a download or a refusal, and never a wrong answer.
//
// The catalog also decides whether a version is First. That the key is absent does not prove it: its last version may have
// been deleted while this write was on its way. So a slot has the entry of each deletion, and a command says after which
// entry it was dated.
//
// See journal/one-rule-for-dates.md.

// These are part of the format. See journal/last-modified.md.
const (
	deletedSlots = 4096
	namesPerSlot = 4
)

// datable is an op that makes a version.
type datable interface {
	// dated returns the op with the time at which that version is written.
	dated(now time.Time) Op
}

// Date gives the command the time at which its version is written, if it makes one.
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
	latest time.Time  // of the deleted versions whose dates recent does not have
	recent []deletion // the oldest first
}

type deletion struct {
	name  [8]byte // a hash of the key
	entry uint64
	date  time.Time // the latest that the key may have had. Format 7 has it in the slot's latest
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
	if c.Since(8) {
		c.Time(&d.date)
	}
}

// mayInclude reports whether a key may have been deleted after an entry. That is so if the slot names the key, or if it
// may have forgotten a deletion of that time.
func (d deletions) mayInclude(name [8]byte, after uint64) bool {
	forgetsTooSoon := len(d.recent) == namesPerSlot && d.recent[0].entry > after
	return forgetsTooSoon || slices.ContainsFunc(d.recent, func(d deletion) bool { return d.name == name })
}

// latestDateOf returns the latest date that an absent key may have had.
func (d deletions) latestDateOf(name [8]byte) time.Time {
	latest := d.latest
	for _, deleted := range d.recent {
		if deleted.name == name && deleted.date.After(latest) {
			latest = deleted.date
		}
	}
	return latest
}

// date notes in next what its date could be taken for, or remembers old's dates if next is nil.
func (s *state) date(bucket, key string, old, next *object.Version) {
	if next == nil {
		s.noteDeletion(bucket, key, old.LatestDate())
		return
	}
	next.Rival = time.Time{} // a copy has its source's
	next.First = false
	if old != nil {
		next.NoteRival(old.LatestDate())
	} else {
		deleted, name := s.deletions(bucket, key), deletedName(bucket, key)
		next.NoteRival(deleted.latestDateOf(name))
		next.First = s.datedAfter != 0 && !deleted.mayInclude(name, s.datedAfter)
	}
	s.dated = next.Written()
}

// judgeDates is Condition.Judge for a version that the judge has loaded, or nil.
func (s *state) judgeDates(c object.Condition, v *object.Version, now time.Time) error {
	if v != nil {
		v.Rebuilt = s.head.Opening.Time()
	}
	return c.Judge(v, now)
}

func (s *state) deletions(bucket, key string) deletions {
	if d := load(s, deletedKey(bucket, key), codeDeletions); d != nil {
		return *d
	}
	return deletions{}
}

func (s *state) noteDeletion(bucket, key string, date time.Time) {
	d := s.deletions(bucket, key)
	next := deletion{name: deletedName(bucket, key), entry: s.head.Number + 1, date: date}
	s.filterDeletion(bucket, key, next)
	if len(d.recent) == namesPerSlot {
		if forgotten := d.recent[0].date; forgotten.After(d.latest) {
			d.latest = forgotten
		}
		d.recent = d.recent[1:]
	}
	d.recent = append(d.recent, next)
	s.put(deletedKey(bucket, key), codec.Encode(d, codeDeletions))
}

// dateReplaced dates a Put that gave way to a later write (fence.go). No reader sees its version, but its writer may quote
// its date in a condition. So it is dated before the key's present version, whose own date then still names it.
func (s *state) dateReplaced(o Put) {
	bucket, key := o.Bucket.Name, o.Version.Key
	s.dated = o.Version.Modified
	present := load(s, versionKey(bucket, key), codeVersion)
	if present == nil {
		s.noteDeletion(bucket, key, o.Version.Modified)
		return
	}
	if s.dated.Unix() >= present.Modified.Unix() {
		s.dated = present.Modified.Add(-time.Second)
	}
	if present.First {
		present.First = false
		s.put(versionKey(bucket, key), codec.Encode(*present, codeVersion))
	}
}

// codeDates codes what a listing does not show of a version's dates. Modified has been read by then.
func codeDates(c *codec.Coder, v *object.Version) {
	if c.Since(8) {
		c.Time(&v.Completed)
		c.Time(&v.Rival)
	} else {
		v.Rival = MarkedRival(v.Modified)
	}
}

// MarkedRival returns the Rival of a version that format 7 or an earlier one has dated. Their dates never went back, and a
// version that shared its second was dated at that second's last millisecond.
func MarkedRival(modified time.Time) time.Time {
	if time.Duration(modified.Nanosecond()) < 999*time.Millisecond {
		return time.Time{}
	}
	return modified
}

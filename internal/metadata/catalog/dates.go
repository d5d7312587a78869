package catalog

import (
	"hash/crc32"
	"time"

	"mayfly/internal/object"
)

// A writer proposes a version's date from its own clock, which may be behind the
// clock that dated the version before. If the proposal stood, Last-Modified would go
// back, and If-Modified-Since would call a stale copy current. So the catalog settles
// the date, in log order, from the proposal and the key's previous date:
//
//	previous    proposed    settled
//	12:00:05.3  12:00:07.1  12:00:07.1    a later second stands
//	12:00:05.3  12:00:05.8  12:00:06.0    the same second: moved on to the next
//	12:00:05.3  11:50:00.0  12:00:06.0    a slow clock: likewise
//	12:00:06.0  12:00:05.9  12:00:06.999  but not again: marked as shared
//
// So dates are never more than one second beyond the fastest clock's, however often a
// key is written. object.Version.SharesSecond reads the mark. No condition by date accepts such a
// version for its own second, since the client may hold the other. Redate ends that.
// Before format 3 no date was moved on, and only If-Modified-Since heeded the mark.
//
// A deleted key has no record, so its date is kept in one of a fixed number of slots,
// chosen by a hash of the key. A slot holds the latest date of all its keys. That can
// mark a version needlessly, which costs a reader a download and never a wrong answer.
//
// See journal/last-modified.md.

// deletedSlots is part of the format. See journal/last-modified.md.
const deletedSlots = 4096

// deletedKey names the slot that remembers the date of a key's last deleted version.
func deletedKey(bucket, key string) string {
	slot := crc32.ChecksumIEEE([]byte(versionKey(bucket, key))) % deletedSlots
	return deletedKeys + string([]byte{byte(slot >> 8), byte(slot)})
}

// date settles the date of next, which replaces old, or remembers old's if next is nil.
func (s *state) date(bucket, key string, old, next *object.Version) {
	slot := deletedKey(bucket, key)
	after := object.DateAfter
	if s.third {
		after = object.DistinctDateAfter
	}
	switch {
	case next == nil:
		if old.Modified.Unix() > s.lastDeleted(slot).Unix() {
			s.put(slot, encode(old.Modified, (*coder).time))
		}
		return
	case old == nil:
		next.Modified = after(s.lastDeleted(slot), next.Modified)
	default:
		next.Modified = after(old.Modified, next.Modified)
	}
	s.dated = next.Modified
	s.noteDelay(versionKey(bucket, key), next)
}

func (s *state) lastDeleted(slot string) time.Time {
	if date := load(s, slot, (*coder).time); date != nil {
		return *date
	}
	return time.Time{}
}

// dateReplaced dates a Put that counts as replaced at once. Its writer may quote that date, so the
// key's present and future versions must count as modified since.
func (s *state) dateReplaced(o Put) {
	now := load(s, versionKey(o.Bucket.Name, o.Version.Key), codeVersion)
	switch {
	case now == nil:
		s.date(o.Bucket.Name, o.Version.Key, nil, &o.Version)
		s.date(o.Bucket.Name, o.Version.Key, &o.Version, nil)
	case now.SharesSecond():
		s.dated = now.Modified
	default:
		s.dated = now.Modified.Add(-time.Second)
	}
}

// holds judges a command's condition. Before format 3 a version passed for any other of its second.
func (s *state) holds(c object.Condition, v *object.Version) error {
	if v == nil {
		return c.Check(nil)
	}
	v = new(undelayed(*v))
	if s.third {
		return c.Check(v)
	}
	if v.DatedAt(c.UnmodifiedSince) {
		c.UnmodifiedSince = time.Time{}
	}
	if v.DatedAt(c.ModifiedAt) {
		c.ModifiedAt = time.Time{}
	}
	return c.Check(v)
}

// Redate moves a version that shares its second on to the next, by a millisecond, so that a client
// can name it by its date. It does nothing unless the key's version still has the given date.
type Redate struct {
	Bucket   object.BucketRef
	Key      string
	Modified time.Time
}

func (o Redate) code(c *coder) Op {
	codeRef(c, &o.Bucket)
	c.text(&o.Key)
	c.time(&o.Modified)
	return o
}

func (o Redate) touches() []string { return objectKeys(o.Bucket, o.Key) }

func (o Redate) apply(s *state) error {
	v, err := s.existing(o.Bucket, o.Key)
	if err != nil {
		return err
	}
	if !v.Modified.Equal(o.Modified) {
		return object.ErrPreconditionFailed
	}
	v.Key = o.Key
	v.Modified = object.NextSecond(v.Modified)
	return s.storeVersion(o.Bucket.Name, *v)
}

package oldcatalog

import (
	"hash/crc32"
	"slices"
	"time"

	"mayfly/internal/object"
)

// These are part of the format. See journal/last-modified.md.
const (
	deletedSlots = 4096
	namesPerSlot = 4
)

// datedAfterFollows stands before a command's DatedAfter, and no kind may be given its number.
const datedAfterFollows = 123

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

func codeDeletions(c *coder, d *deletions) {
	named := len(d.recent) > 0
	c.otherFormat(seventhFormat, &named)
	c.Time(&d.latest)
	if named {
		list(c, &d.recent, func(c *coder, d *deletion) {
			c.Fixed(d.name[:])
			number(c, &d.entry)
		})
	}
}

// mayInclude reports whether a key is among those named, or may have been deleted after an entry and been forgotten since.
func (d deletions) mayInclude(name [8]byte, after uint64) bool {
	forgetsTooSoon := len(d.recent) == namesPerSlot && d.recent[0].entry > after
	return forgetsTooSoon || slices.ContainsFunc(d.recent, func(d deletion) bool { return d.name == name })
}

// date settles the date of next, which replaces old, or remembers old's if next is nil.
func (s *state) date(bucket, key string, old, next *object.Version) {
	after := dateAfter
	if s.third {
		after = distinctDateAfter
	}
	switch {
	case next == nil:
		s.noteDeletion(bucket, key, old.Modified)
		return
	case old == nil:
		deleted := s.deletions(bucket, key)
		next.Modified = after(deleted.latest, next.Modified)
		next.First = s.datedAfter != 0 && !deleted.mayInclude(deletedName(bucket, key), s.datedAfter)
	default:
		next.Modified = after(old.Modified, next.Modified)
		next.First = false // a copy has its source's
	}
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
	d.recent = append(d.recent, deletion{name: deletedName(bucket, key), entry: s.head.Number + 1})
	d.recent = d.recent[max(0, len(d.recent)-namesPerSlot):]
	s.put(deletedKey(bucket, key), encode(d, codeDeletions))
}

// dateReplaced notes the date of a Put that counts as replaced at once, if its key is absent.
func (s *state) dateReplaced(o Put) {
	if s.get(versionKey(o.Bucket.Name, o.Version.Key)) == nil {
		s.date(o.Bucket.Name, o.Version.Key, nil, &o.Version)
		s.date(o.Bucket.Name, o.Version.Key, &o.Version, nil)
	}
}

// holds judges a command's condition. Before format 3 a version passed for any other of its second.
func (s *state) holds(c object.Condition, v *object.Version) error {
	if v == nil {
		return check(c, nil)
	}
	if s.third {
		return check(c, v)
	}
	if datedAt(v, c.UnmodifiedSince) {
		c.UnmodifiedSince = time.Time{}
	}
	if datedAt(v, c.ModifiedAt) {
		c.ModifiedAt = time.Time{}
	}
	return check(c, v)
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
	c.Text(&o.Key)
	c.Time(&o.Modified)
	return o
}

func (o Redate) apply(s *state) error {
	v, err := s.existing(o.Bucket, o.Key)
	if err != nil {
		return err
	}
	if !v.Modified.Equal(o.Modified) {
		return object.ErrPreconditionFailed
	}
	v.Key = o.Key
	v.Modified = nextSecond(v.Modified)
	return s.store(versionRecord(o.Bucket.Name, *v))
}

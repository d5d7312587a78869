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
//	12:00:05.3  12:00:05.8  12:00:05.999  the same second: marked as shared
//	12:00:05.3  11:50:00.0  12:00:05.999  a slow clock: likewise
//
// object.Version.SharesSecond reads the mark. Dates never run ahead of the fastest
// clock, however often a key is written.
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
	switch {
	case next == nil:
		if old.Modified.Unix() > s.lastDeleted(slot).Unix() {
			s.put(slot, encode(old.Modified, (*coder).time))
		}
		return
	case old == nil:
		next.Modified = object.DateAfter(s.lastDeleted(slot), next.Modified)
	default:
		next.Modified = object.DateAfter(old.Modified, next.Modified)
	}
	s.dated = next.Modified
}

func (s *state) lastDeleted(slot string) time.Time {
	if date := load(s, slot, (*coder).time); date != nil {
		return *date
	}
	return time.Time{}
}

package oldcatalog

import (
	"bytes"
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

type pair struct {
	Key   string
	Value []byte
}

// keyRange is the keys from From up to, and without, To.
type keyRange struct{ From, To string }

// state is the catalog as ops see it.
type state struct {
	db   *pebble.DB
	err  error // the first failure; after it, the state is good for nothing
	head Position

	undated    bool   // the current op is of a kind that leaves dates alone
	third      bool   // the current command has a fence of format 3
	notesACL   bool   // the current command has NotesACL
	datedAfter uint64 // of the current command
}

func (s *state) check(err error) {
	if s.err == nil {
		s.err = err
	}
}

func (s *state) get(key string) []byte {
	value, closer, err := s.db.Get([]byte(key))
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			s.check(err)
		}
		return nil
	}
	defer closer.Close()
	return bytes.Clone(value)
}

// put with a nil value deletes.
func (s *state) put(key string, value []byte) {
	if value == nil {
		s.check(s.db.Delete([]byte(key), pebble.NoSync))
	} else {
		s.check(s.db.Set([]byte(key), value, pebble.NoSync))
	}
}

// maxRecord is the size of the largest record.
const maxRecord = 700 << 10

// store is put for a record that changes could grow without limit.
func (s *state) store(record pair) error {
	if len(record.Value) > maxRecord {
		return object.ErrTooLarge
	}
	s.put(record.Key, record.Value)
	return nil
}

func (s *state) clear(r keyRange) {
	s.check(s.db.DeleteRange([]byte(r.From), []byte(r.To), pebble.NoSync))
}

// ascending yields the pairs that a range held when it was called.
func (s *state) ascending(r keyRange) iter.Seq[pair] {
	return func(yield func(pair) bool) {
		records, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte(r.From), UpperBound: []byte(r.To)})
		if err != nil {
			s.check(err)
			return
		}
		for more := records.First(); more && yield(pair{string(records.Key()), bytes.Clone(records.Value())}); {
			more = records.Next()
		}
		s.check(records.Close())
	}
}

func (s *state) empty(prefix string) bool {
	for range s.ascending(under(prefix)) {
		return false
	}
	return true
}

// load returns the record at key, or nil.
func load[T any](s *state, key string, code func(*coder, *T)) *T {
	return parse(s, pair{key, s.get(key)}, code)
}

func parse[T any](s *state, p pair, code func(*coder, *T)) *T {
	if p.Value == nil {
		return nil
	}
	v, err := decode(p.Value, code)
	if err != nil {
		s.check(fmt.Errorf("catalog key %q: %w", p.Key, err))
	}
	return &v
}

// bucket leaves out the settings.
func (s *state) bucket(ref object.BucketRef) (*object.Bucket, error) {
	b := load(s, bucketKey(ref.Name), skimBucket)
	return b, checkBucket(b, ref)
}

func checkBucket(b *object.Bucket, ref object.BucketRef) error {
	switch {
	case b == nil:
		return object.ErrNoSuchBucket
	case b.Incarnation != ref.Incarnation:
		return object.ErrBucketReplaced
	}
	return nil
}

// version returns what a key holds, or nil.
func (s *state) version(ref object.BucketRef, key string) (*object.Version, error) {
	if _, err := s.bucket(ref); err != nil {
		return nil, err
	}
	return load(s, versionKey(ref.Name, key), codeVersion), nil
}

// replace makes next, which may be nil, the version of a key in place of old.
func (s *state) replace(bucket, key string, old, next *object.Version) {
	if !s.undated {
		s.date(bucket, key, old, next)
	}
	var record []byte
	if next != nil {
		next.Stamp = s.head.Stamp
		record = encode(*next, codeVersion)
		s.head.Objects++
		s.head.Bytes += next.Size
	}
	s.put(versionKey(bucket, key), record)
	if old != nil {
		s.head.Objects--
		s.head.Bytes -= old.Size
		if len(old.Blobs) > 0 && s.share(old.Content, -1) < 0 {
			s.release(old.Blobs)
		}
	}
}

// share changes the count of a content's versions beyond the first, and returns it.
func (s *state) share(content stripe.ContentID, change int) int {
	key := shareKey(content)
	n := change
	counted := load(s, key, number[int])
	if counted != nil {
		n += *counted
	}
	if n > 0 {
		s.put(key, encode(n, number))
	} else if counted != nil {
		s.put(key, nil)
	}
	return n
}

// release queues blobs of one content for collection. An op releases at most
// twice (unused parts, and the version that it replaces), hence two ids a stamp.
func (s *state) release(blobs []stripe.Blob) {
	if len(blobs) == 0 {
		return
	}
	id := 2 * s.head.Stamp
	if s.get(releaseKey(id)) != nil {
		id++
	}
	s.put(releaseKey(id), encode(Release{ID: id, Blobs: blobs}, codeRelease))
}

// admit refuses blobs that the collector may have deleted.
func (s *state) admit(blobs []stripe.Blob, began uint64) error {
	for _, b := range blobs {
		if began < s.head.Horizon || s.get(tombstoneKey(b.Content, b.Attempt)) != nil {
			return object.ErrCondemned
		}
	}
	return nil
}

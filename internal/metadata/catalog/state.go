package catalog

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// See journal/unappliable-entries.md for prefetchSplit.
const (
	// Ranges of up to prescanPage pairs are read ahead, parallelScans at a time.
	prescanPage   = 256
	parallelScans = 32
	// A read that fails is tried again in this many pieces.
	prefetchSplit = 32
	// What was read is forgotten once it passes this.
	maxRemembered = 16 << 20
)

// state is the catalog as ops see it: a view, overlaid with the changes of the entry that is being made.
type state struct {
	ctx  context.Context
	view *view
	err  error // the first failure to read; after it, the state is good for nothing

	stored map[string][]byte // what has been read from the view
	ranges map[Range][]Pair  // those that were read whole from its KV

	// The entry so far. The head has the number and hash of the one before.
	head    Head
	writes  map[string][]byte
	clears  []Range
	size    batchSize
	buckets []object.BucketRef

	intents *intents // the judge's
	staging *Intent  // if set, it takes the current op's changes, and the entry does not

	first      CommandID // of the current command
	datedAfter uint64    // likewise
	copied     *Copied   // by the current op
	dated      time.Time // the version that the current op made
	made       string    // the id of that version
}

func newState(ctx context.Context, v *view) *state {
	return &state{ctx: ctx, view: v, head: v.end, stored: map[string][]byte{}, ranges: map[Range][]Pair{}, writes: map[string][]byte{}}
}

func (s *state) check(err error) {
	if s.err == nil {
		s.err = err
	}
}

// fetchFor reads, in two rounds, nearly all that commands will need and that is not known yet.
func (s *state) fetchFor(commands []preparedCommand) {
	s.forgetIfLarge()
	var keys, buckets []string
	var ranges []Range
	for _, h := range commands {
		keys = h.keys(keys)
		buckets = append(buckets, h.bucket)
		ranges = append(ranges, h.scans...)
	}
	s.prefetch(keys)
	if s.err != nil {
		return
	}
	accounts := s.accountsOf(buckets)
	spills := s.spillsOf(commands)
	scanned := make(chan error)
	go func(v view) { scanned <- s.prescan(&v, ranges) }(*s.view) // a copy, since the next read changes it
	s.prefetch(slices.Concat(s.sharesOf(keys), s.aclSlotsOf(commands), accounts, spills))
	s.check(<-scanned)
}

// forgetIfLarge drops the records that have been read if they are many or large, and the ranges in any case.
func (s *state) forgetIfLarge() {
	size := 0
	for _, value := range s.stored {
		size += len(value)
	}
	if size > maxRemembered || len(s.stored) > MaxBatchWrites {
		clear(s.stored)
	}
	clear(s.ranges)
}

// sharesOf returns the keys that count the copies of the versions that are stored at keys.
func (s *state) sharesOf(keys []string) (shares []string) {
	for _, key := range keys {
		if strings.HasPrefix(key, versionKeys) && s.stored[key] != nil {
			shares = append(shares, shareKey(contentOf(s.stored[key])))
		}
	}
	return shares
}

// prefetch reads those of the keys that are not known yet.
func (s *state) prefetch(keys []string) {
	var unknown []string
	for _, key := range keys {
		if _, known := s.stored[key]; !known {
			s.stored[key] = nil // so that it is asked for once
			unknown = append(unknown, key)
		}
	}
	s.fetch(unknown)
}

func (s *state) fetch(keys []string) {
	if len(keys) == 0 || s.err != nil {
		return
	}
	values, err := s.view.get(s.ctx, keys)
	if err != nil && !errors.Is(err, ErrConflict) && !errors.Is(err, ErrUnreadable) && len(keys) > 1 && s.ctx.Err() == nil {
		// Small commands can name large records, too many to arrive in time. Asking for the
		// same again would then fail for ever, so ask for less. Only a single key may fail.
		for fewer := range slices.Chunk(keys, max(1, len(keys)/prefetchSplit)) {
			s.fetch(fewer)
		}
		return
	}
	s.check(err)
	for i, value := range values {
		s.stored[keys[i]] = value
	}
}

// prescan reads ranges side by side. A longer one is read when it is needed.
func (s *state) prescan(v *view, ranges []Range) error {
	pairs := make([][]Pair, len(ranges))
	more := make([]bool, len(ranges))
	group, ctx := errgroup.WithContext(s.ctx)
	group.SetLimit(parallelScans)
	for i, r := range ranges {
		group.Go(func() (err error) {
			pairs[i], more[i], err = v.scan(ctx, r, prescanPage)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i, r := range ranges {
		if !more[i] {
			s.ranges[r] = pairs[i]
		}
	}
	return nil
}

// prescanNeighbours reads two ranges that touch in one call. If they are long, or either is unreadable, each is read when it is needed.
func (s *state) prescanNeighbours(first, second Range) {
	pairs, more, err := s.view.scan(s.ctx, Range{first.From, second.To}, prescanPage)
	if !errors.Is(err, ErrUnreadable) {
		s.check(err)
	}
	if err == nil && !more {
		split, _ := slices.BinarySearchFunc(pairs, second.From, func(p Pair, key string) int { return strings.Compare(p.Key, key) })
		s.ranges[first] = pairs[:split]
		s.ranges[second] = pairs[split:]
	}
}

func (s *state) scan(r Range, limit int) (pairs []Pair, more bool, err error) {
	if pairs, known := s.ranges[r]; known {
		return pairs, false, nil
	}
	return s.view.scan(s.ctx, r, limit)
}

func within(ranges []Range, key string) bool {
	return slices.ContainsFunc(ranges, func(r Range) bool { return r.Contains(key) })
}

func (s *state) get(key string) []byte {
	if value, written := s.writes[key]; written || within(s.clears, key) {
		return value
	}
	if value, known := s.stored[key]; known {
		return value
	}
	s.prefetch([]string{key})
	return s.stored[key]
}

// put with a nil value deletes.
func (s *state) put(key string, value []byte) {
	if s.staging != nil {
		s.staging.writes = append(s.staging.writes, Pair{key, value})
		return
	}
	if old, again := s.writes[key]; again {
		s.size.bytes += len(value) - len(old)
	} else {
		s.size.add(Pair{key, value})
	}
	s.writes[key] = value
}

// store is put for a record that changes could grow without limit.
func (s *state) store(record Pair) error {
	if len(record.Value) > MaxCommand {
		return object.ErrTooLarge
	}
	s.put(record.Key, record.Value)
	return nil
}

// clear deletes a range.
func (s *state) clear(r Range) {
	if s.staging != nil {
		s.staging.clears = append(s.staging.clears, r)
		return
	}
	maps.DeleteFunc(s.writes, func(key string, _ []byte) bool { return r.Contains(key) })
	s.clears = append(s.clears, r)
	s.size.writes++
}

// ascending yields the pairs of a range in order, pending writes included. It reads no
// further than its caller goes, starting with a page of the given size.
func (s *state) ascending(r Range, page int) iter.Seq[Pair] {
	return func(yield func(Pair) bool) {
		for more := true; more && s.err == nil; page = min(2*page, scanPage) {
			var stored []Pair
			stored, more, s.err = s.scan(r, page)
			covered := r
			if more {
				covered.To = stored[len(stored)-1].Key + "\x00"
			}
			for _, p := range s.overlay(covered, stored) {
				if !yield(p) {
					return
				}
			}
			r.From = covered.To
		}
	}
}

// overlay returns the pairs of a range, given all that the KV holds of it.
func (s *state) overlay(r Range, stored []Pair) []Pair {
	values := s.view.overlay(r, stored)
	clearIn(values, s.clears)
	for key, value := range s.writes {
		if r.Contains(key) {
			values[key] = value
		}
	}
	maps.DeleteFunc(values, func(_ string, value []byte) bool { return value == nil })
	return sorted(values)
}

func (s *state) empty(prefix string) bool {
	for range s.ascending(under(prefix), 1) {
		return false
	}
	return true
}

func (s *state) all(prefix string) []Pair {
	return slices.Collect(s.ascending(under(prefix), scanPage))
}

func sorted(values map[string][]byte) []Pair {
	pairs := make([]Pair, 0, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		pairs = append(pairs, Pair{key, values[key]})
	}
	return pairs
}

// load returns the record at key, or nil.
func load[T any](s *state, key string, code func(*codec.Coder, *T)) *T {
	return parse(s, Pair{key, s.get(key)}, code)
}

func parse[T any](s *state, p Pair, code func(*codec.Coder, *T)) *T {
	if p.Value == nil {
		return nil
	}
	v, err := codec.Decode(p.Value, code)
	if err != nil {
		s.check(fmt.Errorf("catalog key %q: %w", p.Key, err))
	}
	return &v
}

// bucket returns the bucket that ref names, without its settings, or a refusal.
func (s *state) bucket(ref object.BucketRef) (*object.Bucket, error) {
	b := load(s, bucketKey(ref.Name), skimBucket)
	err := checkBucket(b, ref)
	if err == nil && !slices.Contains(s.buckets, ref) {
		s.buckets = append(s.buckets, ref)
	}
	return b, err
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
	s.date(bucket, key, old, next)
	var record []byte
	if next != nil {
		next.Stamp = s.head.Stamp
		s.made = next.ID()
		record = codec.Encode(*next, codeVersion)
		s.head.Objects++
		s.head.Bytes += next.Size
	}
	s.put(versionKey(bucket, key), record)
	s.count(bucket, amountOf(next).minus(amountOf(old)))
	if old != nil {
		s.head.Objects--
		s.head.Bytes -= old.Size
		s.drop(old.Blobs)
	}
	if next != nil && s.staging != nil {
		s.staging.Blobs = next.Blobs
	}
}

// drop is told that a version no longer names its blobs, and releases them if no other does.
func (s *state) drop(blobs []stripe.Blob) {
	if s.staging != nil {
		s.staging.dropped = blobs
	} else if len(blobs) > 0 && s.share(blobs[0].Content, -1) < 0 {
		s.release(blobs)
	}
}

// keep is told that one more version names a content.
func (s *state) keep(content stripe.ContentID) {
	if s.staging != nil {
		s.staging.shares = true
	} else {
		s.share(content, +1)
	}
}

// share changes the count of a content's versions beyond the first, and returns it.
func (s *state) share(content stripe.ContentID, change int) int {
	key := shareKey(content)
	n := change
	counted := load(s, key, codec.Number[int])
	if counted != nil {
		n += *counted
	}
	if n > 0 {
		s.put(key, codec.Encode(n, codec.Number))
	} else if counted != nil {
		s.put(key, nil)
	}
	return n
}

// release queues blobs for collection.
func (s *state) release(blobs []stripe.Blob) {
	if s.staging != nil {
		s.staging.released = append(s.staging.released, blobs...)
		return
	}
	for len(blobs) > 0 {
		var alike, others []stripe.Blob // a release is of one content
		for _, b := range blobs {
			if b.Content == blobs[0].Content && len(alike) < object.MaxParts {
				alike = append(alike, b)
			} else {
				others = append(others, b)
			}
		}
		id := s.newRelease()
		s.put(releaseKey(id), codec.Encode(Release{ID: id, Blobs: alike}, codeRelease))
		blobs = others
	}
}

// newRelease returns an unused id. A stamp has two, so the rare op that needs more takes another stamp.
func (s *state) newRelease() uint64 {
	id := s.head.NextRelease()
	if s.writes[releaseKey(id)] != nil {
		id++
	}
	if s.writes[releaseKey(id)] == nil {
		return id
	}
	s.head.Stamp++
	return s.head.NextRelease()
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

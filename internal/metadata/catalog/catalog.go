// Package catalog says what each key holds now, and what each command does to that.
//
// A Judge turns commands into an entry of the log (judge.go), Apply publishes entries (apply.go), and
// the rest reads. The records are the sum of the log's entries, so they can be thrown away and rebuilt.
// The package guarantees that
//
//   - entries are applied once, whole and in order, by anyone, under a compare-and-swap on the head;
//   - a command takes effect at most once, however often it is sent;
//   - conditions are judged on the state just before their command;
//   - a write that its client gave up does nothing once a later one has been judged (fence.go);
//   - every read is linearizable, and fails with object.ErrUnavailable unless
//     the head, read in the same transaction, says that the catalog is whole;
//   - no read succeeds once a rebuild is seen to lack an entry that was applied (rollback.go).
//
// docs/design/format.md describes the records.
package catalog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// Head says how far the catalog has got. The zero Head is that of an empty KV.
type Head struct {
	Epoch   uint64  // tells this catalog from those that it replaces
	Ready   bool    // it has been rebuilt up to the log's end, and may answer
	Loading string  // the checkpoint that is being loaded, if one is
	Store   uint64  // tells this store's catalogs from those of other stores
	Opening Opening // set when it becomes ready
	// Verdicts counts the publications of verdicts on intents, so that each of those changes the head. See verdicts.go.
	Verdicts uint64
	Position
}

// Position is the part of the head that follows from the log.
type Position struct {
	Number  uint64 // of the last entry applied
	Hash    Hash   // of the last entry that was not void
	Stamp   uint64 // commands judged so far
	Horizon uint64 // writes that began before this entry are refused
	Objects int64
	Bytes   int64  // of all objects, copies included
	Parts   int64  // of open uploads
	Level   uint64 // see level.go
}

func (h Head) record() []byte { return codec.Encode(h, codeHead) }

func (h Head) guard() Pair {
	if h == (Head{}) {
		return Pair{Key: headKey}
	}
	return Pair{headKey, h.record()}
}

// ParseHead decodes the value of HeadKey.
func ParseHead(record []byte) (Head, error) {
	if record == nil {
		return Head{}, nil
	}
	head, err := codec.Decode(record, codeHead)
	if err != nil {
		return head, fmt.Errorf("%w: the catalog's members run another version: %w", object.ErrUnavailable, err)
	}
	return head, CheckLevel(head.Level)
}

// ParseSavedHead is ParseHead for the head in a checkpoint's tables, which may be of format 7. That had the same fields.
func ParseSavedHead(record []byte) (Head, error) {
	record = bytes.Clone(record)
	if len(record) > 0 && record[0] == 7 {
		record[0] = headLayout
	}
	return ParseHead(record)
}

// ErrNotReady is the answer of a catalog that is empty or half built.
var ErrNotReady = fmt.Errorf("%w: the catalog is being rebuilt from the bucket", object.ErrUnavailable)

// Catalog reads and changes the catalog in one KV. It caches nothing that decides an answer.
type Catalog struct {
	kv     KV
	store  atomic.Uint64
	opened atomic.Uint64 // see NoteOpened
	// beforeReady lets it read while the head is not ready. Only a rebuild's own recount does that.
	beforeReady bool

	largeBuckets *lru.Cache[[sha256.Size]byte, object.Bucket] // see parseBucket
	knownBuckets *lru.Cache[object.BucketRef, knownBucket]    // see NearQuota

	mu       sync.Mutex
	full     bool
	measured time.Time
	seen     uint64    // an entry that had been applied
	seenAt   time.Time // when that was asked
	furthest Sighting
	opening  Opening // of the catalog that answered last
	wentBack error
}

// New returns the catalog that kv holds.
func New(kv KV) *Catalog {
	largeBuckets, _ := lru.New[[sha256.Size]byte, object.Bucket](sharedBuckets) // fails only for a size of 0
	known, _ := lru.New[object.BucketRef, knownBucket](knownBuckets)
	return &Catalog{kv: kv, largeBuckets: largeBuckets, knownBuckets: known}
}

// UnknownStore is for Expect, while the caller has yet to learn its store. No catalog has this tag.
const UnknownStore = 1

// ErrOtherStore is the answer of a catalog that is not the expected store's.
var ErrOtherStore = fmt.Errorf("%w: the catalog is not known to belong to this bucket", object.ErrUnavailable)

// Expect makes every later read fail unless the head has this store's tag. The head is read
// with every key and guards every write, so this holds even if the KV is swapped for another.
func (c *Catalog) Expect(store uint64) { c.store.Store(store) }

// ErrReplaced is the answer of a catalog that still runs, although a later one has been opened.
var ErrReplaced = fmt.Errorf("%w: another catalog has taken over the bucket: stop this one's members and gateways", object.ErrUnavailable)

// NoteOpened makes reads fail unless the catalog is of this epoch, the newest that the bucket shows, or of a later one.
func (c *Catalog) NoteOpened(epoch uint64) { c.opened.Store(epoch) }

// Store returns the tag given to Expect, or 0.
func (c *Catalog) Store() uint64 { return c.store.Load() }

// Head returns the head, ready or not.
func (c *Catalog) Head(ctx context.Context) (Head, error) {
	values, _, err := c.kv.Get(ctx, headKey)
	if err != nil {
		return Head{}, err
	}
	return ParseHead(values[0])
}

// See journal/full-catalog.md for FullShare and measureEvery.
const (
	// FullShare leaves room for deletes, which take more of it until the tables have
	// been compacted, and for that compaction.
	FullShare    = 0.8
	measureEvery = time.Second
	measureLimit = 100 * time.Millisecond
)

// Full reports whether the catalog was nearly full when last measured. Now and
// then a caller waits, briefly, for a new measurement.
func (c *Catalog) Full(ctx context.Context) bool {
	c.mu.Lock()
	full := c.full
	due := time.Since(c.measured) >= measureEvery
	if due {
		c.measured = time.Now()
	}
	c.mu.Unlock()
	if !due {
		return full
	}
	ctx, cancel := context.WithTimeout(ctx, measureLimit)
	defer cancel()
	fullness, err := c.Fullness(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		c.full = fullness >= 1
	}
	return c.full
}

// Fullness measures the catalog afresh. At 1 and above it is Full.
func (c *Catalog) Fullness(ctx context.Context) (float64, error) {
	used, quota, err := c.kv.Usage(ctx)
	return Fullness(used, quota), err
}

// Fullness judges what KV.Usage returns.
func Fullness(used, quota int64) float64 { return float64(used) / (FullShare * float64(max(quota, 1))) }

// Reset empties a catalog whose head is from, and gives it the head to.
func (c *Catalog) Reset(ctx context.Context, from, to Head) error {
	return c.kv.Write(ctx, Batch{If: from.guard(), Clears: []Range{AllRecords()}, Writes: []Pair{{Key: obstacleKey}, {headKey, to.record()}}})
}

// Move replaces the head from with to, and leaves the records alone.
func (c *Catalog) Move(ctx context.Context, from, to Head) error {
	return c.kv.Write(ctx, Batch{If: from.guard(), Writes: []Pair{{Key: obstacleKey}, {headKey, to.record()}}})
}

// SetObstacle says why a rebuild cannot get beyond the head at. The next Move or Reset forgets it.
func (c *Catalog) SetObstacle(ctx context.Context, at Head, reason string) error {
	return c.kv.Write(ctx, Batch{If: at.guard(), Writes: []Pair{{obstacleKey, []byte(reason)}}})
}

// Obstacle returns what SetObstacle said, or "".
func (c *Catalog) Obstacle(ctx context.Context) (string, error) {
	values, _, err := c.kv.Get(ctx, obstacleKey)
	if err != nil {
		return "", err
	}
	return string(values[0]), nil
}

// Load stores some records of a checkpoint, for as long as the head stays at.
// They go in order, so if the last is there, an earlier try has stored them all.
func (c *Catalog) Load(ctx context.Context, at Head, records []Pair) error {
	if len(records) == 0 {
		return nil
	}
	if last, _, err := c.kv.Get(ctx, records[len(records)-1].Key); err != nil || last[0] != nil {
		return err
	}
	for len(records) > 0 {
		n := 0
		for size := (batchSize{}); n < len(records) && !size.full(); n++ {
			size.add(records[n])
		}
		if err := c.kv.Write(ctx, Batch{If: at.guard(), Writes: records[:n]}); err != nil {
			return err
		}
		records = records[n:]
	}
	return nil
}

// Package tables keeps one member's copy of the catalog's records, in Pebble.
//
// It applies the batches that it is given, and decides nothing. It guarantees that
//
//   - a read sees the records exactly as they were after one batch, or fails;
//   - the state after each batch stays readable for minutes, and for as long as a scan goes on;
//   - memory is bounded, whatever the number of records;
//   - after any error from the disk, a block that fails its checksum included, every call fails. That it is full is none (fulldisk.go).
//
// Nothing here is durable. The files mean something only to the process that wrote
// them, or that has just fetched them from another (copy.go) or from a checkpoint (lazy.go).
package tables

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

// See journal/catalog-on-pebble.md for cacheSize and memTableSize.
const (
	cacheSize     = 512 << 20
	memTableSize  = 32 << 20
	baseLevelSize = 256 << 20
	tableSize     = 32 << 20
	// Every checkpoint carries Pebble's manifest, which would otherwise grow to 128 MB before it is rewritten.
	manifestSize = 64 << 10
	// coldReads is how many keys of one call are read at once while tables are still in the bucket.
	coldReads = 64
	// maxScanBytes ends a page early.
	maxScanBytes = 4 << 20
	// A cleared range of up to fewKeys is deleted key by key. Pebble sorts all the range
	// deletions in its memory anew after each further one, and every Complete clears a range.
	fewKeys = 256
)

// format is named, and not Pebble's newest, because members of two builds copy each other's files in a rolling upgrade.
const format = pebble.FormatTableFormatV6

// positionKey holds the Position, so that a copy of the files says where it stands. It sorts before every key of a catalog.
const positionKey = "\x00position"

var errClosed = errors.New("the tables are closed")

// Position names a batch, and the state after it. It is the same on every member.
type Position struct {
	Count    int64 // of the batches so far
	Revision int64 // rises with each batch, by any amount
}

// Tables is one member's database of records. It is safe for concurrent use, but batches must be applied one at a time.
type Tables struct {
	id    string // see Request.Origin
	dir   string
	db    *pebble.DB
	files *lazyFS
	// opened is the checkpoint that they began as, if any.
	opened checkpoint.Manifest
	// saved has the tables of the last checkpoint that was opened or saved here.
	saved atomic.Pointer[[]checkpoint.Table]
	alive context.Context // its cause is the first failure
	fail  context.CancelCauseFunc
	// inUse is held for reading by every call, since Pebble panics if it is closed under one.
	inUse sync.RWMutex
	// unflushed is about how many bytes of batches are only in memory.
	unflushed atomic.Int64
	// isOpen says that Pebble has opened, and stalled that it holds a batch back. lastFull is when a write last found no room.
	isOpen, stalled atomic.Bool
	lastFull        atomic.Pointer[time.Time]
	closeOnce       func() error
	views
}

// Open opens the tables in dir, which is absent or has just been filled by Fetch.
func Open(dir string) (*Tables, error) {
	t := newTables(context.Background(), dir)
	var err error
	if t.db, err = pebble.Open(dir, t.options()); err != nil {
		return nil, err
	}
	t.isOpen.Store(true)
	first := &view{snapshot: t.db.NewSnapshot()}
	t.views.add(first)
	values, _, err := t.Get(positionKey)
	if err == nil && values[0] != nil {
		_, err = binary.Decode(values[0], binary.BigEndian, &first.Position)
	}
	if err == nil {
		q := catalog.Query{Range: frontKeys(), Limit: math.MaxInt}
		err = t.page(q, func(records *pebble.Iterator, _ *view) { first.front, _ = scan(records, q, math.MaxInt) })
	}
	if err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

// OpenCheckpoint opens a checkpoint in the new directory dir, and reads none of its tables.
// They have no head and no position until a batch is applied. Call Download to bring them to full speed.
func OpenCheckpoint(ctx context.Context, dir string, bucket backing.Bucket, m checkpoint.Manifest) (*Tables, error) {
	t := newTables(ctx, dir)
	return t.openCheckpoint(t.options(), bucket, m)
}

func newTables(ctx context.Context, dir string) *Tables {
	t := &Tables{id: rand.Text(), dir: dir}
	t.alive, t.fail = context.WithCancelCause(ctx)
	t.files = &lazyFS{FS: patientFS{unsynced{vfs.Default}, t}, alive: t.alive, turns: make(chan struct{}, parallelFetches)}
	t.saved.Store(&t.opened.Tables)
	t.closeOnce = sync.OnceValue(t.close)
	return t
}

func (t *Tables) openFiles(o *pebble.Options, bucket backing.Bucket, m checkpoint.Manifest) error {
	t.opened = m
	t.files.bucket = bucket
	t.files.opened = make(chan struct{})
	defer close(t.files.opened)
	o.ErrorIfNotExists = m.Exists()
	err := t.files.lay(t.dir, m)
	if err == nil {
		t.db, err = pebble.Open(t.dir, o)
	}
	if err != nil {
		t.fail(err)
		return errors.Join(err, t.files.RemoveAll(t.dir))
	}
	t.isOpen.Store(true)
	return nil
}

func (t *Tables) openCheckpoint(o *pebble.Options, bucket backing.Bucket, m checkpoint.Manifest) (*Tables, error) {
	if err := t.openFiles(o, bucket, m); err != nil {
		return nil, err
	}
	// What sorts before the records, such as the head, belonged to the catalog that saved them.
	err := t.db.DeleteRange([]byte(positionKey), []byte(catalog.AllRecords().From), pebble.NoSync)
	t.views.add(&view{snapshot: t.db.NewSnapshot()})
	if err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

// baseOptions decide what the files look like.
func baseOptions() *pebble.Options {
	o := &pebble.Options{DisableWAL: true, FormatMajorVersion: format, Logger: quiet{}, MaxManifestFileSize: manifestSize}
	for level := range o.Levels {
		o.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		o.TargetFileSizes[level] = tableSize
	}
	return o
}

func (t *Tables) options() *pebble.Options {
	o := baseOptions()
	o.FS = t.files
	o.CacheSize = cacheSize
	o.MemTableSize = memTableSize
	o.MemTableStopWritesThreshold = 4
	o.MaxOpenFiles = 8000
	o.L0StopWritesThreshold = 100
	o.LBaseMaxBytes = baseLevelSize
	o.CompactionConcurrencyRange = func() (int, int) { return 1, max(1, runtime.GOMAXPROCS(0)/2) }
	o.EventListener = &pebble.EventListener{
		FlushEnd: func(info pebble.FlushInfo) {
			if !isFull(info.Err) {
				t.unflushed.Store(0)
			}
		},
		WriteStallBegin: func(pebble.WriteStallBeginInfo) { t.stalled.Store(true) },
		WriteStallEnd:   func() { t.stalled.Store(false) },
		BackgroundError: t.failUnlessFetching,
		DataCorruption:  func(info pebble.DataCorruptionInfo) { t.fail(info.Details) },
	}
	return o
}

// failUnlessFetching takes any error for damage, unless it is the bucket's, or the disk is only full.
func (t *Tables) failUnlessFetching(err error) {
	if err != nil && !errors.Is(err, errNotFetched) && !isFull(err) {
		t.fail(err)
	}
}

// quiet drops Pebble's log, since every error that matters also reaches the EventListener.
type quiet struct{}

func (quiet) Infof(string, ...any)              {}
func (quiet) Errorf(string, ...any)             {}
func (quiet) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

// Close waits for the calls under way, and removes the files. Further calls only return the same.
func (t *Tables) Close() error { return t.closeOnce() }

func (t *Tables) close() error {
	t.fail(errClosed)
	t.inUse.Lock()
	defer t.inUse.Unlock()
	t.views.closeAll()
	return errors.Join(t.db.Close(), t.files.RemoveAll(t.dir))
}

// Base returns the checkpoint that they began as, if any.
func (t *Tables) Base() checkpoint.Manifest { return t.opened }

// Fail makes every later call return reason.
func (t *Tables) Fail(reason error) { t.fail(reason) }

// Failed is closed when the tables are good for nothing any more.
func (t *Tables) Failed() <-chan struct{} { return t.alive.Done() }

// Err says why they have failed, or is nil.
func (t *Tables) Err() error { return context.Cause(t.alive) }

// use calls work unless the tables have failed.
func (t *Tables) use(work func() error) error {
	if err := t.Err(); err != nil { // without waiting for Close
		return err
	}
	t.inUse.RLock()
	defer t.inUse.RUnlock()
	if err := t.Err(); err != nil {
		return err
	}
	return work()
}

// Apply performs a batch, whatever its condition: whoever published it has checked that.
func (t *Tables) Apply(b catalog.Batch, at Position) error {
	err := t.use(func() error {
		batch := t.db.NewBatch() // its methods fail only if it is indexed
		defer batch.Close()
		for _, r := range b.Clears {
			if err := t.clear(batch, r); err != nil {
				return err
			}
		}
		for _, p := range b.Writes {
			if p.Value == nil {
				_ = batch.Delete([]byte(p.Key), nil)
			} else {
				_ = batch.Set([]byte(p.Key), p.Value, nil)
			}
		}
		position, _ := binary.Append(nil, binary.BigEndian, at) // numbers always encode
		_ = batch.Set([]byte(positionKey), position, nil)
		t.unflushed.Add(int64(batch.Len()))
		if err := batch.Commit(pebble.NoSync); err != nil {
			return err
		}
		t.views.add(&view{Position: at, front: t.latest().front.after(b), snapshot: t.db.NewSnapshot()})
		return nil
	})
	if err != nil {
		t.fail(err)
	}
	return err
}

func (t *Tables) clear(batch *pebble.Batch, r catalog.Range) error {
	keys, err := t.db.NewIter(within(r))
	if err != nil {
		return err
	}
	for found, count := keys.First(), 0; found; found, count = keys.Next(), count+1 {
		if count == fewKeys {
			_ = batch.DeleteRange(keys.Key(), []byte(r.To), nil)
			break
		}
		_ = batch.Delete(keys.Key(), nil)
	}
	if err := keys.Close(); !errors.Is(err, errNotFetched) && !isFull(err) {
		return err
	}
	return batch.DeleteRange([]byte(r.From), []byte(r.To), nil)
}

func within(r catalog.Range) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: []byte(max(r.From, frontKeys().From)), UpperBound: []byte(r.To)}
}

// read calls visit with an iterator over the state at a revision, or over the latest for 0.
func (t *Tables) read(revision int64, o *pebble.IterOptions, visit func(*pebble.Iterator, *view) error) error {
	return t.use(func() error {
		// Readers of a damaged block wait their turn, and Pebble searches it for the bit each time, for up to seconds.
		records, v, err := t.views.iterate(t.alive, revision, o)
		if err != nil {
			return err
		}
		refusal := visit(records, v)
		err = records.Close()
		t.failUnlessFetching(err)
		return cmp.Or(t.Err(), err, refusal)
	})
}

// Get returns the latest value of each key, or nil, and the revision at which it read them all.
func (t *Tables) Get(keys ...string) (values [][]byte, revision int64, err error) {
	values = make([][]byte, len(keys))
	// Many of the keys that a command is judged by are absent, so the filters of the last level pay.
	err = t.read(0, &pebble.IterOptions{UseL6Filters: true}, func(records *pebble.Iterator, v *view) error {
		revision = v.Revision
		if missing, _ := t.Missing(); missing > 0 {
			return t.getSideBySide(records, v, keys, values)
		}
		for i := 0; i < len(keys) && records.Error() == nil; i++ { // the next seek would forget an error
			values[i] = v.get(records, keys[i])
		}
		return nil
	})
	if err != nil {
		return nil, 0, err
	}
	return values, revision, nil
}

func (v *view) get(records *pebble.Iterator, key string) []byte {
	if frontKeys().Contains(key) {
		return v.front.get(key)
	}
	if !records.SeekPrefixGE([]byte(key)) {
		return nil
	}
	return bytes.Clone(records.Value())
}

// getSideBySide is for keys each of which may wait for the bucket.
func (t *Tables) getSideBySide(records *pebble.Iterator, v *view, keys []string, values [][]byte) error {
	var reads errgroup.Group
	reads.SetLimit(coldReads)
	for i, key := range keys {
		own, err := records.Clone(pebble.CloneOptions{})
		reads.Go(func() error {
			if err == nil {
				values[i] = v.get(own, key)
				err = own.Close()
			}
			t.failUnlessFetching(err)
			return err
		})
	}
	return reads.Wait()
}

// Scan is catalog.KV's. It returns ErrNotKept for a revision that is too old, or is still to come.
func (t *Tables) Scan(q catalog.Query) (pairs []catalog.Pair, more bool, err error) {
	err = t.page(q, func(records *pebble.Iterator, v *view) {
		if q.To <= frontKeys().To {
			pairs, more = v.front.scan(q)
		} else {
			pairs, more = scan(records, q, maxScanBytes)
		}
	})
	if err != nil {
		return nil, false, err
	}
	return pairs, more, nil
}

func scan(records *pebble.Iterator, q catalog.Query, room int) (pairs []catalog.Pair, more bool) {
	for more = records.First(); more && len(pairs) < q.Limit && room > 0; {
		p := catalog.Pair{Key: string(records.Key()), Value: bytes.Clone(records.Value())}
		pairs = append(pairs, p)
		room -= len(p.Key) + len(p.Value)
		if end, grouped := q.Groups.End(p.Key); grouped {
			more = records.SeekGE([]byte(end))
		} else {
			more = records.Next()
		}
	}
	return pairs, more
}

// Sift is catalog.Sifter's.
func (t *Tables) Sift(q catalog.Query, f catalog.Filter) (catalog.Sifted, error) {
	sifted := catalog.Sifted{Next: q.To}
	err := t.page(q, func(records *pebble.Iterator, _ *view) {
		for size, more := 0, records.First(); more; more = records.Next() {
			if sifted.Examined == int64(q.Limit) || size >= maxScanBytes {
				sifted.Next = string(records.Key())
				return
			}
			value := records.Value()
			if f.Chooses(value) {
				sifted.Chosen = append(sifted.Chosen, catalog.Pair{Key: string(records.Key()), Value: bytes.Clone(value)})
			}
			sifted.Examined++
			size += len(value)
		}
	})
	if err != nil {
		return catalog.Sifted{}, err
	}
	return sifted, nil
}

// page gives take an iterator over what q asks for. It must leave that at the first record beyond the page.
func (t *Tables) page(q catalog.Query, take func(*pebble.Iterator, *view)) error {
	return t.read(q.Revision, within(q.Range), func(records *pebble.Iterator, v *view) error {
		if q.Head != nil && !bytes.Equal(q.Head, v.front.get(catalog.HeadKey)) {
			return catalog.ErrOtherHead
		}
		take(records, v)
		if q.Bulk {
			v.inMidScan.Store(records.Valid())
		}
		return nil
	})
}

// Size returns the bytes that the tables take on the disk, or will once memory is flushed.
func (t *Tables) Size() (size int64) {
	_ = t.use(func() error { // failed tables are about to take none
		size = t.size()
		return nil
	})
	return size
}

func (t *Tables) size() int64 { return t.db.Metrics().Total().TablesSize + t.unflushed.Load() }

// Forget drops the states that were replaced, and last scanned, more than age ago.
// A bulk scan that has not reached its end gets the whole of History.
func (t *Tables) Forget(age time.Duration) {
	_ = t.use(func() error { // Close drops them all
		t.views.forget(age)
		return nil
	})
}

// Reclaim frees the room of deleted records now. Left alone, Pebble does that only as further
// writes arrive, and a full catalog refuses those. It works on the range of one table of the
// last level at a time, because the old and the new files of a compaction exist side by side.
func (t *Tables) Reclaim(ctx context.Context) error {
	return t.use(func() error {
		// A compaction that ran out of room would only take what is left.
		if disk, err := vfs.Default.GetDiskUsage(t.dir); err != nil || int64(disk.AvailBytes) < min(t.size(), baseLevelSize) {
			return errors.Join(errors.New("the disk has no room for a compaction"), err)
		}
		levels, err := t.db.SSTables()
		if err != nil {
			return err
		}
		bounds := [][]byte{{}}
		for _, table := range levels[len(levels)-1] {
			bounds = append(bounds, table.Smallest.UserKey)
		}
		bounds = slices.CompactFunc(append(bounds, []byte("\xff")), bytes.Equal)
		for i := 1; i < len(bounds) && err == nil; i++ {
			err = t.db.Compact(ctx, bounds[i-1], bounds[i], false)
		}
		return err
	})
}

package tables

// This file reads checkpoints outside a member.

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

const (
	// recentParts holds a part and an index for each level that a scan merges.
	recentParts      = 48
	scratchCacheSize = 128 << 20
	recordsPerPage   = 10_000
)

// Scratch is a private catalog.KV that reads a checkpoint straight from the bucket, in a few hundred megabytes
// of memory at any size, beside what is written to it. It uses no disk.
// It keeps no state but the latest. Reads may run side by side, but not beside a write.
type Scratch struct {
	ctx    context.Context
	bucket backing.Bucket
	tables atomic.Pointer[Tables]

	forgetContext func() bool
}

// NewScratch returns a KV that has a checkpoint's records, and no head. It is closed when ctx ends, if not before.
func NewScratch(ctx context.Context, bucket backing.Bucket, m checkpoint.Manifest) (*Scratch, error) {
	t, err := openScratch(ctx, bucket, m)
	if err != nil {
		return nil, err
	}
	s := &Scratch{ctx: ctx, bucket: bucket}
	s.tables.Store(t)
	s.forgetContext = context.AfterFunc(ctx, func() { _ = s.tables.Load().Close() }) // a later Close returns the error
	return s, nil
}

func openScratch(ctx context.Context, bucket backing.Bucket, m checkpoint.Manifest) (*Tables, error) {
	t, o := newScratchTables(ctx)
	return t.openCheckpoint(o, bucket, m)
}

// SaverOf returns the head of the catalog that saved a checkpoint. It is zero if none did, as for a backup.
func SaverOf(ctx context.Context, bucket backing.Bucket, m checkpoint.Manifest) (catalog.Head, error) {
	t, o := newScratchTables(ctx)
	if err := t.openFiles(o, bucket, m); err != nil {
		return catalog.Head{}, err
	}
	defer t.Close()
	head, err := headIn(t.db)
	if errors.Is(err, pebble.ErrNotFound) || m.Backup {
		return catalog.Head{}, nil
	}
	return head, err
}

func newScratchTables(ctx context.Context) (*Tables, *pebble.Options) {
	t := newTables(ctx, "scratch")
	t.files.FS = vfs.NewMem()
	t.files.recent, _ = lru.New[string, []byte](recentParts) // fails only for a size of 0
	o := t.options()
	o.CacheSize = scratchCacheSize
	// These would read the whole checkpoint.
	o.DisableAutomaticCompactions = true
	o.DisableTableStats = true
	o.L0StopWritesThreshold = math.MaxInt32
	o.DisableConsistencyCheck = true // see WithoutLost
	return t, o
}

// Close frees the memory.
func (s *Scratch) Close() error {
	s.forgetContext()
	return s.tables.Load().Close()
}

// Get implements catalog.KV.
func (s *Scratch) Get(_ context.Context, keys ...string) ([][]byte, int64, error) {
	return s.tables.Load().Get(keys...)
}

// Peek implements catalog.KV.
func (s *Scratch) Peek(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	return s.Get(ctx, keys...)
}

// Scan implements catalog.KV.
func (s *Scratch) Scan(_ context.Context, q catalog.Query) ([]catalog.Pair, bool, error) {
	return s.tables.Load().Scan(q)
}

// Write implements catalog.KV, for a batch whose condition is the head.
func (s *Scratch) Write(_ context.Context, b catalog.Batch) error {
	next, err := s.admit(b)
	if err != nil {
		return err
	}
	t := s.tables.Load()
	defer t.Forget(-1)
	return t.Apply(b, next)
}

func (s *Scratch) admit(b catalog.Batch) (next Position, err error) {
	at, head := s.tables.Load().Latest()
	if !bytes.Equal(head, b.If.Value) {
		return at, catalog.ErrConflict
	}
	return Position{Count: at.Count + 1, Revision: at.Revision + 1}, nil
}

// OpenCheckpoint implements catalog.Opener.
func (s *Scratch) OpenCheckpoint(ctx context.Context, folder string, b catalog.Batch) error {
	next, err := s.admit(b)
	if err != nil {
		return err
	}
	m, err := checkpoint.InFolder(ctx, s.bucket, folder)
	if err != nil {
		return err
	}
	t, err := openScratch(s.ctx, s.bucket, m)
	if err != nil {
		return err
	}
	return errors.Join(t.Apply(b, next), s.tables.Swap(t).Close())
}

// Base returns the checkpoint that it reads from.
func (s *Scratch) Base() checkpoint.Manifest { return s.tables.Load().Base() }

// SaveAs is Tables.Save, into any bucket and the new manifest m. It does not read the tables of Base that are among stored.
func (s *Scratch) SaveAs(ctx context.Context, bucket backing.Bucket, m checkpoint.Manifest, stored []checkpoint.Table) (checkpoint.Manifest, error) {
	t := s.tables.Load()
	frozen, names, err := t.freeze()
	defer t.files.RemoveAll(frozen)
	if err != nil {
		return m, err
	}
	return t.saveFrozen(ctx, bucket, m, frozen, names, stored)
}

// Usage implements catalog.KV.
func (s *Scratch) Usage(context.Context) (used, quota int64, err error) {
	return 0, math.MaxInt64, nil
}

// Read visits the records of a checkpoint in the order of their keys, a page at a time.
func Read(ctx context.Context, bucket backing.Bucket, m checkpoint.Manifest, visit func([]catalog.Pair) error) error {
	if len(m.Tables) == 0 {
		return nil
	}
	t, err := openScratch(ctx, bucket, m)
	if err != nil {
		return err
	}
	defer t.Close()
	for q := (catalog.Query{Range: catalog.AllRecords(), Limit: recordsPerPage}); ; {
		page, more, err := t.Scan(q)
		if err == nil {
			err = visit(page)
		}
		if err != nil || !more {
			return err
		}
		q.From = page[len(page)-1].Key + "\x00"
	}
}

// WithoutLost reads all of a checkpoint, and returns one for NewScratch in which each table that cannot be read is empty.
// What such a table recorded is undone: its keys are absent, or have the values that older tables give them.
func WithoutLost(ctx context.Context, bucket backing.Bucket, m checkpoint.Manifest) (left checkpoint.Manifest, losses []error, _ error) {
	lost := map[string]bool{}
	for _, table := range m.Tables {
		if err := table.Verify(ctx, bucket); errors.Is(err, checkpoint.ErrIncomplete) {
			losses = append(losses, err)
			lost[table.Name] = true
		} else if err != nil {
			return m, nil, err
		}
	}
	left, err := emptied(m, lost)
	return left, losses, err
}

// AboveLost takes what WithoutLost has returned, and also empties each table in which a lost one may have hidden records.
// So a record that both checkpoints have is none that the loss has brought back.
func AboveLost(ctx context.Context, bucket backing.Bucket, left checkpoint.Manifest) (checkpoint.Manifest, error) {
	t, err := openScratch(ctx, bucket, left)
	if err != nil {
		return left, err
	}
	defer t.Close()
	levels, err := t.db.SSTables()
	if err != nil {
		return left, err
	}
	slices.Reverse(levels[0]) // so that the newer of any two that overlap comes first
	var lost []pebble.SSTableInfo
	beneath := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		name := table.BackingSSTNum.String() + ".sst"
		beneath[name] = slices.ContainsFunc(lost, func(l pebble.SSTableInfo) bool {
			return bytes.Compare(l.Smallest.UserKey, table.Largest.UserKey) <= 0 && bytes.Compare(table.Smallest.UserKey, l.Largest.UserKey) <= 0
		})
		if left.Files[name] != nil {
			lost = append(lost, table)
		}
	}
	return emptied(left, beneath)
}

// emptied returns a checkpoint in which the tables of some names have no records.
func emptied(m checkpoint.Manifest, names map[string]bool) (checkpoint.Manifest, error) {
	var empty objstorage.MemObj
	err := newTableWriter(&empty).Close()
	left := m
	left.Files = maps.Clone(m.Files)
	left.Tables = nil
	for _, table := range m.Tables {
		if names[table.Name] {
			left.Files[table.Name] = empty.Data()
		} else {
			left.Tables = append(left.Tables, table)
		}
	}
	return left, err
}

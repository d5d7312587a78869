// Package memkv is a catalog.KV in memory, for tests, simulations and trial rebuilds.
// It refuses the batches that are too large for etcd to carry.
package memkv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/google/btree"

	"mayfly/internal/metadata/catalog"
)

const keptRevisions = 4096

type tree = btree.BTreeG[catalog.Pair]

// KV is a catalog.KV in memory. It is safe for concurrent use.
type KV struct {
	mu       sync.Mutex
	revision int64
	history  map[int64]*tree
	used     int64
	quota    int64
}

// New returns an empty KV with room to spare.
func New() *KV {
	empty := btree.NewG(8, func(a, b catalog.Pair) bool { return a.Key < b.Key })
	return &KV{revision: 1, history: map[int64]*tree{1: empty}, quota: 1 << 40}
}

// SetQuota sets the quota that Usage reports.
func (kv *KV) SetQuota(bytes int64) {
	kv.mu.Lock()
	defer kv.mu.Unlock()
	kv.quota = bytes
}

// Get implements catalog.KV.
func (kv *KV) Get(_ context.Context, keys ...string) ([][]byte, int64, error) {
	kv.mu.Lock()
	defer kv.mu.Unlock()
	values := make([][]byte, len(keys))
	for i, key := range keys {
		p, _ := kv.history[kv.revision].Get(catalog.Pair{Key: key})
		values[i] = p.Value
	}
	return values, kv.revision, nil
}

// Peek implements catalog.KV.
func (kv *KV) Peek(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	return kv.Get(ctx, keys...)
}

// Scan implements catalog.KV.
func (kv *KV) Scan(_ context.Context, q catalog.Query) (pairs []catalog.Pair, more bool, err error) {
	kv.mu.Lock()
	defer kv.mu.Unlock()
	revision := cmp.Or(q.Revision, kv.revision)
	t, kept := kv.history[revision]
	if !kept {
		return nil, false, fmt.Errorf("revision %d is not kept", revision)
	}
	if head, _ := t.Get(catalog.Pair{Key: catalog.HeadKey}); q.Head != nil && !bytes.Equal(head.Value, q.Head) {
		return nil, false, catalog.ErrOtherHead
	}
	pairs = first(t, q.Range, q.Limit+1)
	return pairs[:min(q.Limit, len(pairs))], len(pairs) > q.Limit, nil
}

// first returns the first n pairs in a range, or all if n is negative.
func first(t *tree, r catalog.Range, n int) (pairs []catalog.Pair) {
	t.AscendRange(catalog.Pair{Key: r.From}, catalog.Pair{Key: r.To}, func(p catalog.Pair) bool {
		pairs = append(pairs, p)
		return len(pairs) != n
	})
	return pairs
}

// Write implements catalog.KV.
func (kv *KV) Write(_ context.Context, b catalog.Batch) error {
	if err := validate(b); err != nil {
		return err
	}
	kv.mu.Lock()
	defer kv.mu.Unlock()
	if now, _ := kv.history[kv.revision].Get(b.If); !bytes.Equal(now.Value, b.If.Value) {
		return catalog.ErrConflict
	}
	t := kv.history[kv.revision].Clone()
	for _, r := range b.Clears {
		for _, p := range first(t, r, -1) {
			kv.store(t, catalog.Pair{Key: p.Key})
		}
	}
	for _, p := range b.Writes {
		kv.store(t, p)
	}
	kv.revision++
	kv.history[kv.revision] = t
	delete(kv.history, kv.revision-keptRevisions)
	return nil
}

func (kv *KV) store(t *tree, p catalog.Pair) {
	var old catalog.Pair
	if p.Value == nil {
		old, _ = t.Delete(p)
	} else {
		old, _ = t.ReplaceOrInsert(p)
		kv.used += size(p)
	}
	kv.used -= size(old)
}

func size(p catalog.Pair) int64 { return int64(len(p.Key) + len(p.Value)) }

func validate(b catalog.Batch) error {
	var total int64
	for _, p := range b.Writes {
		total += size(p)
	}
	if total > catalog.MaxBatchBytes || len(b.Writes)+len(b.Clears) > catalog.MaxBatchWrites {
		return errors.New("batch is too large")
	}
	return nil
}

// Usage implements catalog.KV.
func (kv *KV) Usage(context.Context) (used, quota int64, err error) {
	kv.mu.Lock()
	defer kv.mu.Unlock()
	return kv.used, kv.quota, nil
}

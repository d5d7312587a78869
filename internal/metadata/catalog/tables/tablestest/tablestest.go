// Package tablestest gives a test the members of a catalog, with real tables and no etcd.
package tablestest

import (
	"bytes"
	"context"
	"math"
	"sync"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

// Member is a catalog.KV. A write to one member reaches all its peers.
type Member struct {
	Tables  *tables.Tables
	bucket  backing.Bucket
	peers   []*Member
	writing *sync.RWMutex
}

// New returns so many empty members, which last until the test ends.
func New(t testing.TB, bucket backing.Bucket, count int) []*Member {
	members, writing := make([]*Member, count), new(sync.RWMutex)
	for i := range members {
		own, err := tables.Open(t.TempDir() + "/tables")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { own.Close() })
		members[i] = &Member{own, bucket, members, writing}
	}
	return members
}

// Get implements catalog.KV.
func (m *Member) Get(_ context.Context, keys ...string) ([][]byte, int64, error) {
	m.writing.RLock()
	defer m.writing.RUnlock()
	return m.Tables.Get(keys...)
}

// Peek implements catalog.KV.
func (m *Member) Peek(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	return m.Get(ctx, keys...)
}

// Scan implements catalog.KV.
func (m *Member) Scan(_ context.Context, q catalog.Query) ([]catalog.Pair, bool, error) {
	return m.Tables.Scan(q)
}

// Write implements catalog.KV.
func (m *Member) Write(_ context.Context, b catalog.Batch) error {
	m.writing.Lock()
	defer m.writing.Unlock()
	at, head := m.Tables.Latest()
	if !bytes.Equal(head, b.If.Value) {
		return catalog.ErrConflict
	}
	for _, peer := range m.peers {
		if err := peer.Tables.Apply(b, tables.Position{Count: at.Count + 1, Revision: at.Revision + 1}); err != nil {
			return err
		}
	}
	return nil
}

// Usage implements catalog.KV.
func (m *Member) Usage(context.Context) (used, quota int64, err error) {
	return m.Tables.Size(), math.MaxInt64, nil
}

// Upload is a real member's. With the draft that it returns, a test can make a checkpoint.Saver.
func (m *Member) Upload(ctx context.Context, request checkpoint.Request) (checkpoint.Manifest, error) {
	reusable, err := request.Reusable(ctx, m.bucket)
	if err != nil {
		return checkpoint.Manifest{}, err
	}
	return m.Tables.Save(ctx, m.bucket, reusable)
}

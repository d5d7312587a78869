package catalog_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
)

// midScan notes what a member's tables do: whether upkeep will be back for a page.
type midScan struct {
	catalog.KV
	open, abandoned bool
}

func (m *midScan) Get(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	m.abandoned = m.abandoned || m.open
	return m.KV.Get(ctx, keys...)
}

func (m *midScan) Scan(ctx context.Context, q catalog.Query) (page []catalog.Pair, more bool, err error) {
	page, more, err = m.KV.Scan(ctx, q)
	if q.Bulk {
		m.open = more
	}
	return page, more, err
}

func TestAScanThatIsGivenUpKeepsNoState(t *testing.T) {
	ctx, kv := t.Context(), &midScan{KV: memkv.New()}
	head := catalog.Head{Epoch: 1, Ready: true}
	written := kv.Write(ctx, catalog.SwapHead(catalog.Head{}, head))
	for thousand := range 50 {
		batch := catalog.SwapHead(head, head)
		for i := range 1000 {
			key := fmt.Sprintf("r%02d%03d", thousand, i)
			batch.Writes = append(batch.Writes, catalog.Pair{Key: key, Value: []byte{1}}, catalog.VersionRecord("b", object.Version{Key: key}))
		}
		written = errors.Join(written, kv.Write(ctx, batch))
	}
	snapshot, err := catalog.New(kv).Snapshot(ctx)
	if err := errors.Join(written, err); err != nil {
		t.Fatal(err)
	}
	if has, err := snapshot.HasReceipts(ctx, 10); !has || err != nil || kv.open {
		t.Errorf("got %v (%v), and the scan is left open: %v", has, err, kv.open)
	}
	c, ignore := catalog.New(kv), func(object.Version) error { return nil }
	err = errors.Join(c.Versions(ctx, "b", "", ignore), c.RecentVersions(ctx, "b", func() uint64 { return 0 }, ignore))
	if err != nil || kv.abandoned {
		t.Errorf("a scan was left open for a newer snapshot: %v (%v)", kv.abandoned, err)
	}
}

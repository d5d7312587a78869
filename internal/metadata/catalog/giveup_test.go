package catalog_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
)

// midScan notes what a member's tables do: whether upkeep will be back for a page.
type midScan struct {
	catalog.KV
	open bool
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
			batch.Writes = append(batch.Writes, catalog.Pair{Key: fmt.Sprintf("r%02d%03d", thousand, i), Value: []byte{1}})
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
}

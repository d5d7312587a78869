package catalog_test

import (
	"context"
	"errors"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
)

type noBulk struct{ catalog.KV }

func (kv noBulk) Scan(ctx context.Context, q catalog.Query) ([]catalog.Pair, bool, error) {
	if q.Bulk {
		return nil, false, errors.New("a bulk scan")
	}
	return kv.KV.Scan(ctx, q)
}

func TestListingBucketsIsNoBulkScan(t *testing.T) {
	c, _ := readyCatalog(t, noBulk{memkv.New()})
	snapshot, err := c.Snapshot(t.Context())
	if err == nil {
		err = snapshot.Buckets(t.Context(), func(object.Bucket) error { return nil })
	}
	if err != nil {
		t.Fatal(err)
	}
}

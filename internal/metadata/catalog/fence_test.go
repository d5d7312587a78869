package catalog_test

import (
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
)

// The put may have been given up before the delete was sent, so the delete must not count as made before it.
func TestAWriteIsNotTakenForReplacedByOneThatItCameAfter(t *testing.T) {
	log := newChain(t)
	put := log.command(catalog.Put{Bucket: bucket, Version: object.Version{Key: "k"}})
	put.Fence = &catalog.Fence{Began: 1, Wanted: 1}
	log.add(put)
	deletion := log.command(catalog.Delete{Bucket: bucket, Key: "k"})
	deletion.Fence = &catalog.Fence{Began: 1, Wanted: 1}
	log.add(deletion)

	c, head := readyCatalog(t, memkv.New())
	applied, err := c.Apply(t.Context(), head, log.entries)
	if got := applied.Results[deletion.ID].Err(); err != nil || got != object.ErrOvertaken {
		t.Errorf("the delete ended in %v: %v", got, err)
	}
}

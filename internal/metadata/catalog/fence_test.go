package catalog_test

import (
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
)

// A reader may have seen the first step of a large entry before a write arrives. That write
// has the same Began as the entry's commands, and still must not count as made before them.
func TestAWriteIsNotTakenForReplacedByOneThatItCameAfter(t *testing.T) {
	log := newChain()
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

package catalog_test

import (
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

func TestAChangedACLIsRememberedAfterItsKeyIsDeleted(t *testing.T) {
	log := newChain(t)
	v := object.Version{Key: "k", Attributes: object.Attributes{ACL: "shared"}}
	log.add(log.command(catalog.Put{Bucket: bucket, Version: v}))
	log.add(log.command(catalog.SetObject{Bucket: bucket, Key: "k", Settings: object.Settings{ACL: new("")}}))
	log.add(log.command(catalog.Delete{Bucket: bucket, Key: "k"}))
	c, head := readyCatalog(t, memkv.New())
	_, err := c.Apply(t.Context(), head, log.entries)
	must(t, err)
	for since, unchanged := range map[uint64]bool{2: false, 3: true} {
		if got, err := c.Grants(t.Context(), catalog.Granted{Bucket: bucket.Name, Key: "k", Blobs: []stripe.Blob{{Content: v.Content}}, Entry: since}, nil); err != nil || got.Entry != 4 || got.Unchanged != unchanged {
			t.Errorf("since entry %d: got %+v, %v", since, got, err)
		}
	}
}

package catalog_test

import (
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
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
	if got, err := c.Grants(t.Context(), bucket.Name, "k", v.Content); err != nil || got != (catalog.Grants{Entry: 4, Changed: 3}) {
		t.Errorf("got %+v, %v", got, err)
	}
}

package catalog_test

import (
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
)

func TestOnlyACommandOfFormatFourNotesAChangedACL(t *testing.T) {
	for notes, want := range map[bool]uint64{false: 0, true: 3} {
		log := newChain()
		v := object.Version{Key: "k", Attributes: object.Attributes{ACL: "shared"}}
		log.add(log.command(catalog.Put{Bucket: bucket, Version: v}))
		change := log.command(catalog.SetObject{Bucket: bucket, Key: "k", Settings: object.Settings{ACL: new("")}})
		change.NotesACL = notes
		log.add(change)
		log.add(log.command(catalog.Delete{Bucket: bucket, Key: "k"}))

		data := log.entries[2].Seal()
		if read, err := catalog.DecodeEntry(data); err != nil || read.Commands[0].NotesACL != notes || (data[0] == 4) != notes {
			t.Errorf("an entry of format %d is read as %+v: %v", data[0], read, err)
		}
		c, head := readyCatalog(t, memkv.New())
		if _, err := c.Apply(t.Context(), head, log.entries); err != nil {
			t.Fatal(err)
		}
		got, err := c.Grants(t.Context(), bucket.Name, "k", v.Content)
		if err != nil || got != (catalog.Grants{Entry: 4, Changed: want}) {
			t.Errorf("with NotesACL %v: %+v, %v", notes, got, err)
		}
	}
}

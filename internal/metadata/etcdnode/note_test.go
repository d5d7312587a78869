package etcdnode

import (
	"reflect"
	"slices"
	"testing"

	"mayfly/internal/metadata/catalog"
)

func TestANoteWithAnyDamageCountsAsNone(t *testing.T) {
	want := Note{Member: "a", Store: "S", Number: 7, Hash: catalog.Hash{1}, Opening: catalog.Opening{Number: 3, Nonce: 1 << 63}, Restores: []string{"R"}}
	data := want.marshal()
	if got, err := parseNote(data); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	for bit := range 8 * len(data) {
		flipped := slices.Clone(data)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, data[:bit/8]} {
			if _, err := parseNote(damaged); err == nil {
				t.Fatalf("%q passes for a note", damaged)
			}
		}
	}
}

func TestOnlyALaterRestoreVoidsANote(t *testing.T) {
	n := Note{Restores: []string{"first"}}
	if n.voidedBy(nil) || n.voidedBy([]string{"first"}) || !n.voidedBy([]string{"first", "second"}) {
		t.Error("a note must outlast the restores that it knows, and their loss, and no other")
	}
}

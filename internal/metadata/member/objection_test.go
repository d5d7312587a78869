package member

import (
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/identity/lineage"
	"mayfly/internal/metadata/recovery/rebuild"
)

func TestEitherNoteOfAMemberObjectsToACatalogThatLacksIt(t *testing.T) {
	for _, numbers := range [][2]uint64{{5, 9}, {9, 5}} {
		later := lineage.Note{Member: "a", Store: "S", Number: numbers[1], Opening: catalog.Opening{Nonce: 2}}
		n := lineage.Note{Member: "a", Store: "S", Number: numbers[0], Opening: catalog.Opening{Nonce: 1}, Later: &later}
		for opened, lacks := range map[uint64]bool{7: true, 9: false} {
			r := review{member: "a", inForce: n.Each(), noted: make([]rebuild.Noted, 2), head: catalog.Head{Ready: true, Opening: catalog.Opening{Number: opened}}}
			if err := r.objection("S"); (err != nil) != lacks {
				t.Errorf("notes of %v, and a catalog from entry %d: %v", numbers, opened, err)
			}
		}
	}
}

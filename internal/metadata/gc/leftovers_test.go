package gc

import (
	"testing"

	"mayfly/internal/metadata/catalog"
)

func TestOnlyTheFirstSweepOfARestoredBackupTakesAnyNumberOfOrphans(t *testing.T) {
	r := newRig(t)
	sweepManyOrphans := func() {
		for range alwaysPlausible {
			r.orphan("left")
		}
		r.sweep()
	}
	reopen := func() (number uint64) {
		r.settle()
		head, err := r.Catalog.Head(t.Context())
		r.must(err)
		opened := head
		opened.Opening = catalog.Opening{Number: head.Number}
		r.must(r.Catalog.Move(t.Context(), head, opened))
		return head.Number
	}
	r.put("key", nil)

	r.must(NoteLeftovers(t.Context(), r.Backing, reopen()-1)) // as after a salvage of that backup
	sweepManyOrphans()
	r.expectSegments(1 + alwaysPlausible)

	r.must(NoteLeftovers(t.Context(), r.Backing, reopen()))
	r.sweep()
	r.expectSegments(1)

	sweepManyOrphans()
	r.expectSegments(1 + alwaysPlausible)
}

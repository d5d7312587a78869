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
	writeAndRestart := func(key string) {
		r.put(key, nil)
		r.settle()
		head, err := r.Catalog.Head(t.Context())
		r.must(err)
		opened := head
		opened.Opening = catalog.Opening{Number: head.Number}
		r.must(r.Catalog.Move(t.Context(), head, opened))
	}

	r.must(NoteLeftovers(t.Context(), r.Backing))
	r.must(ForgetLeftovers(t.Context(), r.Backing)) // as in a salvage of that backup
	writeAndRestart("a")
	sweepManyOrphans()
	r.expectSegments(1 + alwaysPlausible)

	r.must(NoteLeftovers(t.Context(), r.Backing))
	writeAndRestart("b")
	r.sweep()
	r.expectSegments(2)

	sweepManyOrphans()
	r.expectSegments(2 + alwaysPlausible)
}

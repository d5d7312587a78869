package gc

import (
	"testing"

	"mayfly/internal/metadata/catalog"
)

func TestACopyThatIsNotCountedYetOutlivesItsSource(t *testing.T) {
	r := newRig(t)
	r.put("source", nil)
	r.copy("source", "copy")
	r.settle()
	countsOfCopies := catalog.Range{From: "s", To: "t"}
	r.must(r.KV.Write(t.Context(), catalog.Batch{If: catalog.Pair{Key: "absent"}, Clears: []catalog.Range{countsOfCopies}}))

	r.delete("source")
	r.collect()
	r.finishRead(r.get("copy"))
	r.delete("copy")
	r.collect()
	r.expectSegments(0)
}

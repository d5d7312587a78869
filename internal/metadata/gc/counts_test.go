package gc

import (
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/object"
)

// uncount leaves a content's copies uncounted, as a salvage by release 62376a93 did with loans.
func (r *rig) uncount(v object.Version) {
	r.t.Helper()
	r.settle()
	head, _, err := r.KV.Get(r.t.Context(), catalog.HeadKey)
	r.must(err)
	count := catalog.Pair{Key: "s" + string(v.Content[:])}
	r.must(r.KV.Write(r.t.Context(), catalog.Batch{If: catalog.Pair{Key: catalog.HeadKey, Value: head[0]}, Writes: []catalog.Pair{count}}))
}

func TestACountThatASalvageLeftWrongTakesNoBytes(t *testing.T) {
	for name, past := range map[string]func(*rig){
		"a salvaged store": func(r *rig) { r.must(identity.RecordSalvage(r.t.Context(), r.Backing, 1)) },
		"a backup of one": func(r *rig) {
			starts, err := backing.ListAll(r.t.Context(), r.Backing, history.StartPrefix)
			r.must(err)
			for _, start := range starts {
				r.must(r.Backing.Delete(r.t.Context(), start.Key))
			}
			r.must(history.Start{Number: 2, Epoch: 1}.Write(r.t.Context(), r.Backing))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for _, key := range []string{"early", "late"} {
				source := r.put(key, nil)
				r.copy(key, key+" copy")
				r.uncount(source)
			}
			past(r)
			r.delete("early copy") // which releases the bytes before any recount
			r.collect()
			r.finishRead(r.get("early"))

			r.collector.trust = trust{} // as after a restart
			r.delete("late copy")
			r.settle()
			if released, err := r.Catalog.Released(t.Context(), 0, 10); err != nil || len(released) > 0 {
				t.Errorf("after the recount, a delete of a copy releases %v, %v", released, err)
			}
			r.delete("early")
			r.collect()
			r.finishRead(r.get("late"))
			r.delete("late")
			r.collect()
			r.expectSegments(0)
		})
	}
}

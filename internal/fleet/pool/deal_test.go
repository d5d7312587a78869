package pool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

func TestObjectsThatAreWrittenTogetherAreEachSpreadEvenly(t *testing.T) {
	const instances, objects, stripes, columns = 100, 5, 14, 7
	p := &Pool{rng: rand.New(rand.NewPCG(1, 1))}
	var open []*instance
	for i := range instances {
		open = append(open, &instance{id: wire.Instance{Slot: wire.NewSlot(0, i)}})
	}
	var ofObject [objects][instances]int
	var total [instances]int
	for range stripes {
		for object := range objects {
			for _, in := range p.deal(stripe.ContentID{byte(object)}, open, columns) {
				ofObject[object][in.id.Slot.Index()]++
				total[in.id.Slot.Index()]++
			}
		}
	}
	for object, chunks := range ofObject {
		if most := slices.Max(chunks[:]); most != 1 {
			t.Errorf("an instance has %d of the %d chunks of object %d", most, stripes*columns, object)
		}
	}
	if fewest := slices.Min(total[:]); fewest < objects-2 {
		t.Errorf("an instance has only %d chunks", fewest)
	}
}

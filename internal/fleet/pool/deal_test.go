package pool

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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

func TestABatchSharesInstancesButSpreadsEachObject(t *testing.T) {
	const instances, objects, stripes, columns, chunk = 128, 6, 3, 7, batchBytes / 3
	p := &Pool{rng: rand.New(rand.NewPCG(1, 1))}
	var open []*instance
	for i := range instances {
		open = append(open, &instance{id: wire.Instance{Slot: wire.NewSlot(0, i)}})
	}
	woken := map[*instance]bool{}
	for batch := 1; batch <= 3; batch++ {
		p.now += time.Second
		held := map[*instance][]int{}
		for object := range objects * stripes {
			object %= objects
			e := &entry{stripe: stripe.Stripe{ID: stripe.ID{Content: stripe.ContentID{byte(batch), byte(object)}}}, size: chunk}
			for _, in := range p.dealInBatch(e, open, columns) {
				if slices.Contains(held[in], object) || len(held[in]) == 3 {
					t.Fatalf("an instance with chunks of the objects %v got one of %d", held[in], object)
				}
				held[in] = append(held[in], object)
				woken[in] = true
			}
		}
		if each := objects * stripes * columns / 3; len(held) != each || len(woken) != batch*each {
			t.Errorf("batch %d woke %d instances, and all so far %d", batch, len(held), len(woken))
		}
	}
}

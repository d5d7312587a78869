package pool

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// A read of an object asks for all its stripes at once, and is as slow as its busiest
// holder: two chunks on one instance take twice as long as one. Objects that are written
// together tend to be read together too. So chunks are dealt like cards, by two rules:
//
//  1. An instance gets no second chunk of an object until all the others have one.
//  2. Within that, it gets no second chunk of anything until all the others have had a turn.
//
// Ties are broken at random, so that no two stripes share their fate.
// See journal/bursts.md.
//
// New stripes and fills are an exception to the second rule. They are placed in batches, and the
// chunks of a batch that go to one instance share an invocation. See dealInBatch.

// See journal/young-generation.md.
const (
	// batchWindow is how soon after each other the stripes of one batch are placed.
	batchWindow = 20 * time.Millisecond
	// batchBytes and batchChunks are the most that one instance gets of a batch. They bound how
	// long its link delays a stage that reads all of those files at once.
	batchBytes  = 6 << 20
	batchChunks = 8
)

// batchShare is what an instance has got of the latest batch that it took part in.
type batchShare struct {
	until  time.Duration
	bytes  int64
	chunks int
}

// objectsRemembered is how many objects the first rule is kept for. It is more than
// are being written to one shard at once.
const objectsRemembered = 1024

// slotSet is a set of a shard's instances.
type slotSet [wire.SlotsPerShard / 64]uint64

func (s *slotSet) add(in *instance) {
	i := in.id.Slot.Index()
	s[i/64] |= 1 << (i % 64)
}

func (s *slotSet) has(in *instance) bool {
	i := in.id.Slot.Index()
	return s[i/64]&(1<<(i%64)) != 0
}

// dealer remembers who has had a turn.
type dealer struct {
	round slotSet // the instances that have had their turn in this round
	// The same for each recent object.
	rounds *simplelru.LRU[stripe.ContentID, *slotSet]
}

// roundOf returns the instances that have had their turn at an object.
func (d *dealer) roundOf(content stripe.ContentID) *slotSet {
	if d.rounds == nil {
		d.rounds, _ = simplelru.NewLRU[stripe.ContentID, *slotSet](objectsRemembered, nil) // fails only for a size of 0
	}
	round, found := d.rounds.Get(content)
	if !found {
		round = &slotSet{}
		d.rounds.Add(content, round)
	}
	return round
}

// deal picks up to n of the open instances for chunks of one stripe. It reorders open.
func (p *Pool) deal(content stripe.ContentID, open []*instance, n int) []*instance {
	n = min(n, len(open))
	ofObject := p.dealer.roundOf(content)
	ofShard := &p.dealer.round
	for picked := 0; picked < n; {
		waiting := moveToFront(open[picked:], func(in *instance) bool { return !ofObject.has(in) })
		if len(waiting) == 0 {
			*ofObject = slotSet{}
			continue
		}
		waiting = moveToFront(waiting, func(in *instance) bool { return !ofShard.has(in) })
		if len(waiting) == 0 {
			*ofShard = slotSet{}
			continue
		}
		for ; picked < n && len(waiting) > 0; picked++ {
			i := p.rng.IntN(len(waiting))
			in := waiting[i]
			waiting[0], waiting[i] = in, waiting[0]
			waiting = waiting[1:]
			ofObject.add(in)
			ofShard.add(in)
			in.young = true
		}
	}
	return open[:n]
}

// dealInBatch is deal for a new stripe or a fill. As far as the first rule allows, it picks instances that the batch will wake anyway.
func (p *Pool) dealInBatch(e *entry, open []*instance, n int) []*instance {
	content := e.stripe.ID.Content
	ofObject := p.dealer.roundOf(content)
	woken := moveToFront(open, func(in *instance) bool {
		b := in.batch
		return p.now < b.until && b.bytes+e.size <= batchBytes && b.chunks < batchChunks && !ofObject.has(in)
	})
	p.rng.Shuffle(len(woken), func(i, j int) { woken[i], woken[j] = woken[j], woken[i] })
	woken = woken[:min(n, len(woken))]
	for _, in := range woken {
		ofObject.add(in)
	}
	others := p.deal(content, open[len(woken):], n-len(woken))
	chosen := open[:len(woken)+len(others)]
	for _, in := range chosen {
		if p.now >= in.batch.until {
			in.batch = batchShare{until: p.now + batchWindow}
		}
		in.batch.bytes += e.size
		in.batch.chunks++
	}
	return chosen
}

// moveToFront puts the instances that match before the others, and returns them.
func moveToFront(list []*instance, match func(*instance) bool) []*instance {
	n := 0
	for i, in := range list {
		if match(in) {
			list[n], list[i] = in, list[n]
			n++
		}
	}
	return list[:n]
}

package daysim

import (
	"cmp"
	"slices"

	"mayfly/internal/stripe"
)

// inventory is the chunks that an instance holds. It is a log of stores and drops,
// settled now and then: with seven million chunks, a map misses the processor's cache
// at every step.
type inventory struct {
	log     []change
	settled int // its length when it last was
}

type change struct {
	chunk uint64 // attempt, stripe and column
	size  uint32 // of the stripe; zero for a drop
	order uint16
	data  uint8
}

func (v *inventory) store(c stripe.Chunk, drop []stripe.ChunkID) {
	v.drop(drop)
	v.add(c.ID(), c.Stripe)
}

func (v *inventory) drop(ids []stripe.ChunkID) {
	for _, id := range ids {
		v.add(id, stripe.Stripe{})
	}
}

func (v *inventory) add(id stripe.ChunkID, s stripe.Stripe) {
	const unsettled = 4096
	chunk := id.Stripe.Attempt<<24 | uint64(id.Stripe.Index)<<8 | uint64(id.Column)
	v.log = append(v.log, change{chunk: chunk, size: s.Size, data: s.Data, order: uint16(len(v.log) - v.settled + 1)})
	if len(v.log) >= v.settled+unsettled {
		v.settle()
	}
}

// settle keeps each chunk's last change, if that is a store.
func (v *inventory) settle() {
	slices.SortFunc(v.log, func(a, b change) int {
		if a.chunk != b.chunk {
			return cmp.Compare(a.chunk, b.chunk)
		}
		return int(a.order) - int(b.order)
	})
	kept := v.log[:0]
	for i, c := range v.log {
		if c.size > 0 && (i+1 == len(v.log) || v.log[i+1].chunk != c.chunk) {
			c.order = 0
			kept = append(kept, c)
		}
	}
	v.log = kept
	v.settled = len(kept)
}

func (v *inventory) list() []stripe.Chunk {
	v.settle()
	chunks := make([]stripe.Chunk, len(v.log))
	for i, c := range v.log {
		id := stripe.ID{Attempt: c.chunk >> 24, Index: uint32(uint16(c.chunk >> 8))}
		chunks[i] = stripe.Chunk{Stripe: stripe.Stripe{ID: id, Size: c.size, Data: c.data}, Column: uint8(c.chunk)}
	}
	return chunks
}

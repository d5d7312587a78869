package pooltest

import (
	"hash/fnv"

	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

// Stripe returns the i-th stripe of a named object, with data columns of 1 MiB.
func Stripe(name string, i, data int) stripe.Stripe {
	h := fnv.New64a()
	h.Write([]byte(name))
	return stripe.Stripe{ID: stripe.ID{Attempt: h.Sum64(), Index: uint32(i)}, Size: uint32(data) << 20, Data: uint8(data)}
}

// PutAll does what a gateway does with the targets that it is given.
func (p *Platform) PutAll(s stripe.Stripe, targets []fleet.Target) (stored, failed []fleet.Holder) {
	for _, t := range targets {
		if c := p.Serving(t.Instance); c != nil {
			p.Put(c, stripe.Chunk{Stripe: s, Column: t.Column}, t.Drop)
			stored = append(stored, t.Holder)
		} else {
			failed = append(failed, t.Holder)
		}
	}
	return stored, failed
}

// GetAll asks every holder for its chunk, reports those that fail, and returns
// whether enough answered.
func (p *Platform) GetAll(s stripe.Stripe, holders []fleet.Holder, report func(fleet.Holder, fleet.Trouble)) bool {
	answered := 0
	for _, h := range holders {
		c := p.Serving(h.Instance)
		if c == nil {
			report(h, fleet.Unreachable)
		} else if _, ok := c.Chunks[stripe.ChunkID{Stripe: s.ID, Column: h.Column}]; !ok {
			report(h, fleet.Missing)
		} else {
			answered++
		}
	}
	return answered >= int(s.Data)
}

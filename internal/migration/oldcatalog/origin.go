package oldcatalog

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A table remembers about half a million names, in 7 MB. Its shape is part of the format.
const (
	tableSlots = 1 << 14
	slotDepth  = 32
)

// Origin is what a client's request says of itself. Zero fields say nothing.
type Origin struct {
	// Call is a hash of the SDK's id for the call, of its user and of its target.
	Call    uint64
	Attempt uint64 // at that call, from 1
	// Signer is a hash of who signed, and Signed is when, in Unix seconds. It is no later than the
	// request's arrival, so that a client whose clock is fast holds up nobody.
	Signer uint64
	Signed uint64
	// Guest means that only the bucket's ACL allows the request. Its gateway has read that after Wanted.
	Guest bool
}

func codeOrigin(c *coder, o *Origin) {
	number(c, &o.Call)
	number(c, &o.Attempt)
	number(c, &o.Signer)
	number(c, &o.Signed)
	c.Flag(&o.Guest)
}

// place is where a table keeps the rank of a name: an attempt's number, or a date.
type place struct {
	slot string // the catalog's key
	name [8]byte
}

func placeOf(table string, owner uint64, subject string) place {
	sum := sha256.Sum256([]byte(ordered(owner) + subject))
	slot := binary.BigEndian.Uint16(sum[:]) % tableSlots
	return place{slot: table + string([]byte{byte(slot >> 8), byte(slot)}), name: [8]byte(sum[2:])}
}

// ranked is one name in a slot. A slot lists them from the oldest to the newest.
type ranked struct {
	name [8]byte
	rank uint64
}

func codeSlot(c *coder, slot *[]ranked) {
	c.Layout(thirdFormat)
	list(c, slot, func(c *coder, r *ranked) {
		c.Fixed(r.name[:])
		number(c, &r.rank)
	})
}

// rankIn returns 0 for a name that the slot lacks.
func (p place) rankIn(slot []ranked) uint64 {
	for _, r := range slot {
		if r.name == p.name {
			return r.rank
		}
	}
	return 0
}

func (s *state) slotOf(p place) []ranked {
	if slot := load(s, p.slot, codeSlot); slot != nil {
		return *slot
	}
	return nil
}

func (s *state) raiseRank(p place, rank uint64) {
	slot := s.slotOf(p)
	if rank <= p.rankIn(slot) {
		return
	}
	slot = slices.DeleteFunc(slot, func(r ranked) bool { return r.name == p.name })
	slot = append(slot, ranked{p.name, rank})
	s.put(p.slot, encode(slot[max(0, len(slot)-slotDepth):], codeSlot))
}

func (o Origin) attemptPlace() place { return placeOf(attemptKeys, o.Call, "") }

func (o Origin) datePlaces(subjects []string) (places []place) {
	if o.Signed == 0 {
		return nil
	}
	for _, subject := range subjects {
		places = append(places, placeOf(signedKeys, o.Signer, subject))
	}
	return places
}

// isSuperseded reports whether a later attempt at the same call has been judged.
func (s *state) isSuperseded(c Command) bool {
	if !c.hasOrigin() || c.Fence.Origin.Attempt == 0 {
		return false
	}
	p := c.Fence.Origin.attemptPlace()
	return p.rankIn(s.slotOf(p)) > c.Fence.Origin.Attempt
}

// noteOrigin counts a command whatever becomes of it, since its request was sent in any case.
func (s *state) noteOrigin(c Command) {
	if !c.hasOrigin() {
		return
	}
	o := c.Fence.Origin
	if o.Attempt > 1 { // a first attempt supersedes nothing
		s.raiseRank(o.attemptPlace(), o.Attempt)
	}
	_, makes := c.Subjects()
	for _, p := range o.datePlaces(makes) {
		s.raiseRank(p, o.Signed)
	}
}

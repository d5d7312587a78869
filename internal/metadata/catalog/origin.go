package catalog

// How a write that its client has given up is recognised although its connection looks alive.
//
// The fence (fence.go) relies on asking the client. A proxy answers in its client's place, and so
// does a socket that a forked child keeps open. What is left to go by is the request itself:
//
//   - An SDK numbers the attempts of a call, and begins one only when it has given up those before.
//     So once the log has judged an attempt, it refuses the earlier ones.
//   - A signature has a date. The catalog keeps the latest for each signer and subject, and a gateway
//     refuses a request that arrives after a write which was signed clearly later (DatesSince).
//
// Both only ever refuse, with an error that makes the client send a new request. So no clock
// decides what a key holds.
//
// Nobody can tell when such a record is no longer needed, so the records are kept in two tables of
// fixed size, which forget what was noted longest ago. Dates outlast theirs for a while (spill.go).
// See journal/bugs/late-write-of-a-direct-client.md.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"mayfly/internal/metadata/catalog/codec"
)

// A table remembers about half a million names, in 7 MB. Its shape is part of the format.
const (
	tableSlots = 1 << 14
	slotDepth  = 32
)

// ClearlyLater is by how many seconds two dates must differ to show an order. Dates are
// whole seconds, so two that differ by one may be a millisecond apart.
const ClearlyLater = 2

// Origin is what a client's request says of itself. Zero fields say nothing.
type Origin struct {
	// Call is a hash of the SDK's id for the call, of its user and of its target.
	Call    uint64
	Attempt uint64 // at that call, from 1
	// Signer is a hash of who signed, and Signed is when, in Unix seconds. It is at most a second after the
	// request's arrival. If its date is clearly later than that, Lead has the rest.
	Signer uint64
	Signed uint64
	Lead   uint64
	// Guest means that only the bucket's ACL allows the request. Its gateway has read that after Wanted.
	Guest bool
}

func codeOrigin(c *codec.Coder, o *Origin) {
	codec.Number(c, &o.Call)
	codec.Number(c, &o.Attempt)
	codec.Number(c, &o.Signer)
	codec.Number(c, &o.Signed)
	c.Flagged(&o.Lead, &o.Guest) // where release 62376a93 reads only the flag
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

func codeSlot(c *codec.Coder, slot *[]ranked) {
	codec.List(c, slot, func(c *codec.Coder, r *ranked) {
		c.Fixed(r.name[:])
		codec.Number(c, &r.rank)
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

// latestPossibleIn returns the highest rank that the name can have had, in a slot whose ranks ascend. If a full slot
// lacks the name, it may have forgotten it. Its rank was then no higher than the lowest that the slot still has.
func (p place) latestPossibleIn(slot []ranked) uint64 {
	rank := p.rankIn(slot)
	if rank == 0 && len(slot) == slotDepth {
		return slot[0].rank
	}
	return rank
}

func slotsOf(places []place) (keys []string) {
	for _, p := range places {
		keys = append(keys, p.slot)
	}
	return keys
}

func parseSlot(key string, record []byte) ([]ranked, error) {
	if record == nil {
		return nil, nil
	}
	slot, err := codec.Decode(record, codeSlot)
	if err != nil {
		return nil, fmt.Errorf("catalog key %q: %w", key, err)
	}
	return slot, nil
}

func (c *Catalog) readSlots(ctx context.Context, places []place) ([][]ranked, error) {
	_, records, err := c.read(ctx, slotsOf(places)...)
	slots := make([][]ranked, len(places))
	for i := 0; i < len(records) && err == nil; i++ {
		slots[i], err = parseSlot(places[i].slot, records[i])
	}
	return slots, err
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
	s.put(p.slot, codec.Encode(slot[max(0, len(slot)-slotDepth):], codeSlot))
}

func (o Origin) attemptPlace() place { return placeOf(attemptKeys, o.Call, "") }

// dated is a date, and the place for it.
type dated struct {
	place
	date uint64
}

// whole is the origin of a fast clock with its whole date. That is kept a second time, as if another had signed, since
// it lies in the future and would hide the writes that follow it by a right clock.
func (o Origin) whole() Origin { return Origin{Signer: ^o.Signer, Signed: o.Signed + o.Lead} }

func (o Origin) datePlaces(subjects []string) (places []place) {
	if o.Signed == 0 {
		return nil
	}
	for _, subject := range subjects {
		places = append(places, placeOf(signedKeys, o.Signer, subject))
	}
	return places
}

// datesToNote returns what the table must keep of a write of some subjects.
func (o Origin) datesToNote(subjects []string) (dates []dated) {
	for _, p := range o.datePlaces(subjects) {
		dates = append(dates, dated{p, o.Signed})
	}
	if o.Lead > 0 {
		dates = append(dates, o.whole().datesToNote(subjects)...)
	}
	return dates
}

// isSuperseded reports whether a later attempt at the same call has been judged.
func (s *state) isSuperseded(o Origin) bool {
	if o.Attempt == 0 {
		return false
	}
	p := o.attemptPlace()
	return p.rankIn(s.slotOf(p)) > o.Attempt
}

// noteOrigin records a command's attempt and date. It does so even if the command is refused, since its request was
// sent all the same.
func (s *state) noteOrigin(c preparedCommand) {
	o := c.Fence.Origin
	if o.Attempt > 1 { // a first attempt supersedes nothing
		s.raiseRank(o.attemptPlace(), o.Attempt)
	}
	for _, d := range c.signed {
		s.noteDate(d.place, d.date, o.Signed)
	}
}

// Superseded is isSuperseded for a request that commits nothing before it acts.
func (c *Catalog) Superseded(ctx context.Context, o Origin) (bool, error) {
	if o.Attempt == 0 {
		return false, nil
	}
	p := o.attemptPlace()
	slots, err := c.readSlots(ctx, []place{p})
	return p.rankIn(slots[0]) > o.Attempt, err
}

// DatesSince returns the dates, from o's own on, of the writes that ops could undo and that the same signer has signed. There are two
// for each subject, of which the second is a fast clock's, and 0 stands for none. One that may have been forgotten is given as late as it may be.
func (c *Catalog) DatesSince(ctx context.Context, o Origin, ops []Op) ([]uint64, error) {
	var subjects []string
	for _, op := range ops {
		subjects = append(subjects, op.scope().undoes...)
	}
	slices.Sort(subjects)
	subjects = slices.Compact(subjects)
	return c.datesFrom(ctx, append(o.datePlaces(subjects), o.whole().datePlaces(subjects)...), o.Signed)
}

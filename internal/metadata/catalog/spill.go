package catalog

// How the table of signatures' dates (origin.go) stays exact in a busy store.
//
// A request is accepted for 15 minutes after its date, and many more keys may change in that time than the table holds.
// If their dates were just forgotten, every request that old would have to be refused, and so would each new connection
// of a client whose clock is slow. So a date that leaves its slot is spilled into a record of its own. Those are grouped
// by spans of time, and cleared once they are too old to matter.
//
// A leader of 505ead59 spills nothing. So a full slot begins with an extra name, its floor, whose rank is the latest date that
// may have left it unspilled. When such a leader trims the slot, the floor goes first, and with it the claim.

import (
	"cmp"
	"context"
	"slices"

	"mayfly/internal/metadata/catalog/codec"
)

// These are in seconds.
const (
	spillSpan = 512
	spillLife = 20 * 60
	// spillReach is more than two accepted dates can be apart. It bounds the spills that one name is looked for in.
	spillReach = 2 * spillLife
)

// No slot's number begins with these bytes.
const (
	spillStartKey = signedKeys + "\xfe" // the date before which spilled ones have been cleared
	spillKeys     = signedKeys + "\xff" // span, name; a slot of that one name
)

func spillsAround(date uint64) string { return spillKeys + ordered(date/spillSpan) }

func (p place) spilledAround(date uint64) place {
	return place{slot: spillsAround(date) + string(p.name[:]), name: p.name}
}

// splitFloor takes a slot of dates apart.
func splitFloor(slot []ranked) (floor uint64, dates []ranked) {
	if len(slot) < slotDepth {
		return 0, slot
	}
	return slot[0].rank, slot[len(slot)-slotDepth:]
}

// noteDate is raiseRank for the table of dates. A fast clock's date lies ahead, so it is also given one that has been reached.
func (s *state) noteDate(p place, date, reached uint64) {
	floor, dates := splitFloor(s.slotOf(p))
	if date <= p.rankIn(dates) {
		return
	}
	dates = slices.DeleteFunc(dates, func(r ranked) bool { return r.name == p.name })
	dates = append(dates, ranked{p.name, date})
	slices.SortStableFunc(dates, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) }) // they do not come in order
	if len(dates) > slotDepth {
		s.spill(dates[0], s.clearSpills(reached))
		dates = dates[1:]
	}
	if len(dates) == slotDepth {
		dates = slices.Insert(dates, 0, ranked{rank: floor})
	}
	s.put(p.slot, codec.Encode(dates, codeSlot))
}

func (s *state) spill(r ranked, start uint64) {
	if r.rank >= start {
		s.raiseRank(place{name: r.name}.spilledAround(r.rank), r.rank)
	}
}

// spillsOf lists most of the records that noteDate will read, once the commands' slots are known.
func (s *state) spillsOf(commands []preparedCommand) (keys []string) {
	for _, h := range commands {
		for _, p := range h.signed {
			if _, dates := splitFloor(s.slotOf(p.place)); len(dates) == slotDepth {
				keys = append(keys, spillStartKey, place{name: dates[0].name}.spilledAround(dates[0].rank).slot)
			}
		}
	}
	return keys
}

// clearSpills is given a date that has been reached, and returns the earliest that is still kept.
func (s *state) clearSpills(now uint64) (start uint64) {
	if known := load(s, spillStartKey, codec.Number[uint64]); known != nil {
		start = *known
	}
	if now >= start+spillSpan+spillLife {
		start = (now - spillLife) / spillSpan * spillSpan
		s.clear(Range{spillsAround(0), spillsAround(start)})
		s.put(spillStartKey, codec.Encode(start, codec.Number))
	}
	return start
}

// datesFrom returns, for each name, the latest date with which it may have been noted, or 0 if that is before the given one.
func (c *Catalog) datesFrom(ctx context.Context, places []place, from uint64) ([]uint64, error) {
	slots, err := c.readSlots(ctx, places)
	if err != nil {
		return nil, err
	}
	found := make([]uint64, len(places))
	var spills []place
	var spilledFrom []int // the index of each spill's place
	for i, p := range places {
		floor, dates := splitFloor(slots[i])
		found[i] = max(floor, p.rankIn(dates))
		latest := p.latestPossibleIn(dates)
		first := max(from, latest-min(latest, spillReach))
		if first > from { // it is not looked for before that
			found[i] = max(found[i], first)
		}
		for at := first; at <= latest && found[i] < latest; at += spillSpan - at%spillSpan {
			spills = append(spills, p.spilledAround(at))
			spilledFrom = append(spilledFrom, i)
		}
	}
	spilled, err := c.spilledDates(ctx, spills)
	for i, date := range spilled {
		found[spilledFrom[i]] = max(found[spilledFrom[i]], date)
	}
	for i, date := range found {
		if date < from {
			found[i] = 0
		}
	}
	return found, err
}

// spilledDates counts a name that may have been cleared as noted just before the spills that are kept.
func (c *Catalog) spilledDates(ctx context.Context, spills []place) (dates []uint64, _ error) {
	if len(spills) == 0 {
		return nil, nil
	}
	slots, err := c.readSlots(ctx, spills)
	if err != nil {
		return nil, err
	}
	var start uint64
	_, records, err := c.read(ctx, spillStartKey) // last, so that it covers whatever was cleared before the reads above
	if err == nil && records[0] != nil {
		start, err = codec.Decode(records[0], codec.Number[uint64])
	}
	for i, p := range spills {
		dates = append(dates, max(p.rankIn(slots[i]), max(start, 1)-1))
	}
	return dates, err
}

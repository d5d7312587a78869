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

// noteDate is raiseRank for the table of dates.
func (s *state) noteDate(p place, date uint64) {
	floor, dates := splitFloor(s.slotOf(p))
	if date <= p.rankIn(dates) {
		return
	}
	dates = slices.DeleteFunc(dates, func(r ranked) bool { return r.name == p.name })
	dates = append(dates, ranked{p.name, date})
	slices.SortStableFunc(dates, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) }) // they do not come in order
	if len(dates) > slotDepth {
		s.spill(dates[0], s.clearSpills(date))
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
			if _, dates := splitFloor(s.slotOf(p)); len(dates) == slotDepth {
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

// latestDateFrom returns 0 unless any of the names may have been noted with that date or a later one. It then returns the
// latest such date that it has found.
func (c *Catalog) latestDateFrom(ctx context.Context, places []place, date uint64) (found uint64, _ error) {
	slots, err := c.readSlots(ctx, places)
	if err != nil {
		return 0, err
	}
	var spills []place
	for i, p := range places {
		floor, dates := splitFloor(slots[i])
		found = max(found, floor, p.rankIn(dates))
		latest := p.latestPossibleIn(dates)
		if latest >= date+spillLife {
			found = max(found, latest)
			continue
		}
		for at := date; at <= latest; at += spillSpan - at%spillSpan {
			spills = append(spills, p.spilledAround(at))
		}
	}
	if found < date && len(spills) > 0 {
		found, err = c.latestSpill(ctx, spills)
	}
	if found < date {
		return 0, err
	}
	return found, err
}

// latestSpill counts a name that may have been cleared as noted just before the spills that are kept.
func (c *Catalog) latestSpill(ctx context.Context, spills []place) (found uint64, _ error) {
	slots, err := c.readSlots(ctx, spills)
	if err != nil {
		return 0, err
	}
	for i, p := range spills {
		found = max(found, p.rankIn(slots[i]))
	}
	_, records, err := c.read(ctx, spillStartKey) // last, so that it covers whatever was cleared before the reads above
	if err != nil || records[0] == nil {
		return found, err
	}
	start, err := codec.Decode(records[0], codec.Number[uint64])
	return max(found, max(start, 1)-1), err
}

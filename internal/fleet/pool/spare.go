package pool

import "mayfly/internal/stripe"

// A read begins when enough holders of its first stripe have woken, and the tenth
// of eighteen wakes much sooner than the tenth of fourteen. So the newest objects'
// first stripes get spare parity. It is a luxury: nothing waits or is evicted for
// it, and it is not rebuilt.

// spareShare is the part of a shard's largest size that spare parity may take. See journal/before-the-first-byte.md.
const spareShare = 0.05

// spares are the entries that were given spare parity, oldest first.
type spares struct {
	entries []*entry
	bytes   int64
}

// spareColumns lists up to room columns that a new stripe may have beyond its own.
func (p *Pool) spareColumns(s stripe.Stripe, room int) (columns []uint8) {
	if !s.ID.First() || s.Data < narrow {
		return nil
	}
	from := p.cfg.columns(s)
	for column := from; column < min(from+p.cfg.Spare, from+room, int(s.Data)+stripe.MaxParity); column++ {
		columns = append(columns, uint8(column))
	}
	return columns
}

func (p *Pool) isSpare(e *entry, column uint8) bool { return int(column) >= p.cfg.columns(e.stripe) }

// noteSpare counts a spare column of e.
func (p *Pool) noteSpare(e *entry) {
	if e.spare == 0 {
		p.spares.entries = append(p.spares.entries, e)
	}
	e.spare++
	p.spares.bytes += e.size
}

// shedSpares takes spare parity from the oldest stripes, until it is within its share.
func (p *Pool) shedSpares() {
	s := &p.spares
	for float64(s.bytes) > spareShare*float64(p.cfg.Capacity)*float64(p.cfg.Slots) {
		e := s.entries[0]
		s.entries[0] = nil
		s.entries = s.entries[1:]
		s.bytes -= int64(e.spare) * e.size
		e.spare = 0
		p.dropCopies(e, func(c chunkCopy) bool { return p.isSpare(e, c.column) })
	}
}

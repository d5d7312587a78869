package stripe

import (
	"encoding/binary"
	"hash/crc32"
)

// Deal spreads a span's object bytes over its data columns, adding checksums.
// Here and below, a column holds the span's rows only.
func (p Span) Deal(data []byte, columns [][]byte) {
	s := p.Stripe
	cell := s.cell()
	size := s.CellSize()
	sums := newSummer(s)
	for row := p.From; row < p.To; row++ {
		for column := range int(s.Data) {
			dst := columns[column][(row-p.From)*size:][:size]
			n := copy(dst[:cell], data)
			clear(dst[n:cell])
			data = data[n:]
			binary.LittleEndian.PutUint32(dst[cell:], sums.sum(column, row, dst[:cell]))
		}
	}
}

// Verify reports whether b is exactly what the writer dealt to these rows of
// this data column.
func (p Span) Verify(column int, b []byte) bool {
	if _, length := p.InChunk(); len(b) != length {
		return false
	}
	cell := p.Stripe.cell()
	sums := newSummer(p.Stripe)
	for row := p.From; row < p.To; row++ {
		if binary.LittleEndian.Uint32(b[cell:]) != sums.sum(column, row, b[:cell]) {
			return false
		}
		b = b[cell+sumSize:]
	}
	return true
}

// Cells is the inverse of Deal, without the copy: it appends to dst the slices of
// the columns that are bytes [from, to) of the span, in order.
func (p Span) Cells(dst, columns [][]byte, from, to int) [][]byte {
	cell := p.Stripe.cell()
	size := p.Stripe.CellSize()
	k := int(p.Stripe.Data)
	for from < to {
		index, skip := from/cell, from%cell
		n := min(cell-skip, to-from)
		dst = append(dst, columns[index%k][index/k*size+skip:][:n])
		from += n
	}
	return dst
}

// summer computes cell checksums: CRC-32C of the stripe's id and size, the
// cell's place, and its bytes.
type summer struct {
	table *crc32.Table
	name  []byte
}

func newSummer(s Stripe) summer {
	name := append(make([]byte, 0, 40), s.ID.Content[:]...)
	name = binary.BigEndian.AppendUint64(name, s.ID.Attempt)
	name = binary.BigEndian.AppendUint32(name, s.ID.Index)
	name = binary.BigEndian.AppendUint32(name, s.Size)
	return summer{table: crc32.MakeTable(crc32.Castagnoli), name: name}
}

func (s summer) sum(column, row int, cell []byte) uint32 {
	name := append(s.name, byte(column), byte(row>>8), byte(row))
	return crc32.Update(crc32.Update(0, s.table, name), s.table, cell)
}

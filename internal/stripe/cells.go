package stripe

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
)

// Deal spreads a span's object bytes over its data columns, as memory holds them. If the stripe
// has this key, so does the bucket. Here and below, a column holds the span's rows only.
func (k Key) Deal(p Span, data []byte, columns [][]byte) {
	s := p.Stripe
	cell := s.cell()
	size := s.CellSize()
	t := k.newTagger(s)
	for row := p.From; row < p.To; row++ {
		for column := range int(s.Data) {
			dst := columns[column][(row-p.From)*size:][:size]
			n := copy(dst[:cell], data)
			clear(dst[n:cell])
			data = data[n:]
			copy(dst[cell:], t.ending(column, row, dst[:cell]))
		}
	}
}

// Verify reports whether b, which came from the bucket, is exactly what the writer dealt to
// these rows of this data column. For what comes from memory, see Key.Authentic.
func (p Span) Verify(column int, b []byte) bool {
	if _, length := p.InChunk(); len(b) != length {
		return false
	}
	summed := p.Stripe.CellSize() - sumSize
	sums := newSummer(p.Stripe)
	for row, cell := range p.eachCell(b) {
		if binary.LittleEndian.Uint32(cell[summed:]) != sums.sum(column, row, cell[:summed]) {
			return false
		}
	}
	return true
}

// eachCell yields the rows of a column, each with its ending.
func (p Span) eachCell(column []byte) iter.Seq2[int, []byte] {
	size := p.Stripe.CellSize()
	return func(yield func(int, []byte) bool) {
		for row := p.From; row < p.To; row++ {
			if !yield(row, column[(row-p.From)*size:][:size]) {
				return
			}
		}
	}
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
// cell's place, its bytes, and its tag if it has one.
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

func (s summer) place(column, row int) []byte {
	return append(s.name, byte(column), byte(row>>8), byte(row))
}

func (s summer) sum(column, row int, runs ...[]byte) uint32 {
	sum := crc32.Update(0, s.table, s.place(column, row))
	for _, run := range runs {
		sum = crc32.Update(sum, s.table, run)
	}
	return sum
}

// VerifySegment reports whether data is exactly what the writer stored as one of the stripe's segments.
func (s Stripe) VerifySegment(segment Segment, data []byte) bool {
	if int64(len(data)) != segment.Size {
		return false
	}
	for column := segment.From; column < segment.To; column++ {
		if !s.Whole().Verify(column, data[:s.ChunkSize()]) {
			return false
		}
		data = data[s.ChunkSize():]
	}
	return true
}

// SegmentSum returns the CRC-32C that one of the stripe's segments has if it is sound, whatever its bytes are.
//
// Each cell ends in its own CRC-32C. CRCs are linear, so what a cell's bytes add to the sum
// of the whole, its checksum takes away again. Only the cells' places are left, so no byte need be read.
func (s Stripe) SegmentSum(segment Segment) (sum uint32) {
	sums := newSummer(s)
	const residue = 0x48674bc7 // the CRC-32C of any bytes that end in their own
	// shift is x to the power of a cell's bits. Multiplying by it is what a cell of zeros does to a sum.
	shift := ^crc32.Update(^uint32(1<<31), sums.table, make([]byte, s.CellSize()))
	for column := segment.From; column < segment.To; column++ {
		for row := range s.Rows() {
			sum = multiply(sum^sums.sum(column, row), shift) ^ residue
		}
	}
	return sum
}

// multiply multiplies two polynomials modulo that of CRC-32C.
func multiply(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b & -(a >> 31)
		b = b>>1 ^ crc32.Castagnoli&-(b&1)
	}
	return product
}

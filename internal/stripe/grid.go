package stripe

// PieceRows is the size of a piece. Readers cut stripes at the same rows, so they
// can share what they fetch. See journal/instance-processor-time.md.
const PieceRows = 16

// Piece returns the rows of the stripe's piece with that index. Past the last, it begins beyond the stripe's end.
func (s Stripe) Piece(i int) Span {
	return Span{Stripe: s, From: i * PieceRows, To: min((i+1)*PieceRows, s.Rows())}
}

// Cut splits a span at multiples of rows.
func (s Span) Cut(rows int) (spans []Span) {
	for from := s.From; from < s.To; {
		to := min((from/rows+1)*rows, s.To)
		spans = append(spans, Span{Stripe: s.Stripe, From: from, To: to})
		from = to
	}
	return spans
}

// Grid is a stripe in a gateway's memory: by piece, then by column. Reads, writes
// and restores all use buffers of this one size, so they can recycle each other's.
type Grid [][][]byte

// Columns lists the buffers of the columns [from, to), one whole column after another.
func (g Grid) Columns(from, to int) (buffers [][]byte) {
	for column := from; column < to; column++ {
		for _, piece := range g {
			buffers = append(buffers, piece[column])
		}
	}
	return buffers
}

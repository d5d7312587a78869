package stripe

// Dealer is Key.Deal for a stripe whose bytes come a few at a time. It ends each cell as soon as that is full,
// while its bytes are still in the processor's cache.
type Dealer struct {
	tagger *tagger
	dealt  int // object bytes, and at the end the padding too
}

// NewDealer returns a dealer at the start of a stripe.
func (k Key) NewDealer(s Stripe) *Dealer { return &Dealer{tagger: k.newTagger(s)} }

// Deal adds the stripe's next bytes to a grid, which must have the pieces that they lie in.
func (d *Dealer) Deal(g Grid, data []byte) {
	s := d.tagger.stripe
	d.add(g, data)
	if d.dealt == int(s.Size) {
		d.add(g, make([]byte, s.Rows()*s.RowSize()-d.dealt))
	}
}

// Rows is how many rows are complete.
func (d *Dealer) Rows() int { return d.dealt / d.tagger.stripe.RowSize() }

func (d *Dealer) add(g Grid, data []byte) {
	t := d.tagger
	columns, size := int(t.stripe.Data), t.stripe.CellSize()
	for len(data) > 0 {
		index, filled := d.dealt/t.cell, d.dealt%t.cell
		row, column := index/columns, index%columns
		cell := g[row/PieceRows][column][row%PieceRows*size:][:size]
		n := copy(cell[filled:t.cell], data)
		data = data[n:]
		d.dealt += n
		if filled+n == t.cell {
			copy(cell[t.cell:], t.ending(column, row, cell[:t.cell]))
		}
	}
}

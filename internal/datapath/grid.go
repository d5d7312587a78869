package datapath

import "mayfly/internal/stripe"

// grid is a stripe in a gateway's memory: by piece, then by column. Reads, writes
// and restores all use buffers of this one size, so they can recycle each other's.
type grid [][][]byte

// gridOf returns the columns of a stripe's pieces, all of which have arrived.
func gridOf(pieces []*piece) (g grid) {
	for _, p := range pieces {
		g = append(g, p.columns)
	}
	return g
}

// columns lists the buffers of the columns [from, to), one whole column after another.
func (g grid) columns(from, to int) (buffers [][]byte) {
	for column := from; column < to; column++ {
		for _, piece := range g {
			buffers = append(buffers, piece[column])
		}
	}
	return buffers
}

func (t *Tier) newColumns(span stripe.Span, n int) [][]byte {
	_, length := span.InChunk()
	columns := make([][]byte, n)
	for i := range columns {
		columns[i] = t.buffers.Get(length)
	}
	return columns
}

func (t *Tier) free(g grid) {
	for _, piece := range g {
		t.buffers.Put(piece...)
	}
}

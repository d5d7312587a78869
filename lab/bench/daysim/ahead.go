package daysim

import (
	"mayfly/internal/agent/blocks"
	"mayfly/internal/agent/ranges"
)

// A model of agent/ahead.go, around the product's own package ranges. It is kinder in one
// way: an agent always has the memory to read ahead.

// download is one client's read of one object, in one request or many.
type download struct {
	*object
	kind   readKind
	series ranges.Series
	// early is what its agent has read ahead, by the offset that it starts at. That ends at expected.
	early    map[int64]fetched
	expected int64
}

func (w *world) newDownload(o *object, kind readKind) *download {
	return &download{object: o, kind: kind}
}

// readAhead starts on the ranges that will probably follow [from, to).
func (w *world) readAhead(d *download, from, to int64) {
	step := to - from
	if !ranges.MayBeInSeries(from, step) {
		return
	}
	next, end := d.series.Note(asTime(w.now), from, step)
	for next = max(next, d.expected); next < min(end, d.size); next += step {
		w.fetchEarly(d, next, min(next+step, d.size))
		d.expected = next + step
	}
}

func (w *world) fetchEarly(d *download, from, to int64) {
	if d.early == nil {
		d.early = map[int64]fetched{}
	}
	first, end := d.stripesOf(from, to)
	for i := first; i < end; i++ {
		start, size := d.overlap(i, from, to)
		d.early[start] = w.fetchAtHome(d.stripes[i], size)
	}
}

// fetchForClient gets some bytes of the download's i-th stripe.
func (w *world) fetchForClient(d *download, i int, start, size int64) fetched {
	f, early := d.early[start]
	if !early || w.now >= f.lastPiece+blocks.Life {
		return w.fetchAtHome(d.stripes[i], size)
	}
	f.firstPiece = max(f.firstPiece, w.now)
	f.lastPiece = max(f.lastPiece, w.now)
	return f
}

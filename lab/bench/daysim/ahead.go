package daysim

import (
	"strconv"
	"time"

	"mayfly/internal/datapath"
	"mayfly/internal/datapath/downloads"
)

// A model of datapath/ahead.go, around the product's own package downloads. It is kinder in one
// way: a gateway always has the memory to read ahead.

// peerDelay is a question to a shard's owner or to another gateway.
const peerDelay = time.Millisecond

// download is one client's read of one object, in one request or many.
type download struct {
	*object
	kind   readKind
	client string
	// early is what gateways have read ahead for it, by the offset that it starts at.
	early map[int64]earlyFetch
}

type earlyFetch struct {
	fetched
	gateway gateway
	until   time.Duration
}

func (w *world) newDownload(o *object, kind readKind) *download {
	w.clients++
	return &download{object: o, kind: kind, client: strconv.Itoa(w.clients)}
}

// readAhead starts on the later ranges that a request for [from, to) vouches for.
func (w *world) readAhead(g gateway, d *download, from, to int64) {
	asked := downloads.Range{Client: d.client, ObjectSize: d.size, Offset: from, Length: to - from}
	for _, offset := range w.trackers[g].Note(asTime(w.now), asked) {
		w.after(overhead+peerDelay, func() { w.fetchEarly(g, d, offset, min(offset+asked.Length, d.size)) })
	}
}

// fetchEarly fetches those stripes of a range that memory lacks, unless a gateway has done so.
func (w *world) fetchEarly(g gateway, d *download, from, to int64) {
	first, end := d.stripesOf(from, to)
	for i := first; i < end; i++ {
		s := d.stripes[i]
		start, size := d.overlap(i, from, to)
		if w.now < d.early[start].until || w.poolOf(s).Holds(s) {
			continue
		}
		if d.early == nil {
			d.early = map[int64]earlyFetch{}
		}
		d.early[start] = earlyFetch{w.fetch(caller{gateway: g}, s, size), g, w.now + datapath.EarlyLife}
	}
}

// fetchForClient gets some bytes of the download's i-th stripe to the gateway that the client asked.
func (w *world) fetchForClient(g gateway, d *download, i int, start, size int64) fetched {
	early, s := d.early[start], d.stripes[i]
	if w.now >= early.until {
		return w.fetch(caller{gateway: g}, s, size)
	}
	f := early.fetched
	f.firstPiece = max(f.firstPiece, w.now)
	f.lastPiece = max(f.lastPiece, w.now)
	if early.gateway != g {
		// The pieces come from the other gateway, over one connection.
		rate := float64(w.StreamRate)
		piece := transfer(min(int64(pieceRows*s.RowSize()), size), rate)
		f.lastPiece = peerDelay + max(f.firstPiece+transfer(size, rate), f.lastPiece+piece)
		f.firstPiece += peerDelay + piece
	}
	return f
}

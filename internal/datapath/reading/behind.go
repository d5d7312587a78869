package reading

// This file is the part of the piece table that keeps a piece for downloads which have not reached it yet.
//
// The problem: tasks that start together read one file at different speeds, or in a different order.
// With no cache a piece goes as soon as it has been sent, and the instances are woken for it again a moment
// later. The busier the store, the further readers drift apart, so this adds most work during a burst.
//
// An agent's request for a block says which download it is for, and how much of that is left. So the table
// knows that the later stripes will be asked for, and a piece that it has already is read-ahead for them.
// For example, A reads 1 GB in ten ranges, and B in one stream:
//
//  1. B asks this gateway for part 3, and has parts up to 120 left.
//  2. A asks for part 61, the start of its sixth range. It is fetched and sent, and stays for B.
//  3. B asks for part 61 after 150 ms, and has it at once. Nobody else is behind, so the pieces go.
//
// A gateway knows only the downloads that have asked it for something. See journal/instances-bill.md.

import (
	"maps"
	"slices"
	"time"

	"mayfly/internal/stripe"
)

const (
	// keptLife is under the 2 s for which a gateway with no cache may keep bytes.
	keptLife = 1500 * time.Millisecond
	// Nothing is kept while readers use more than 1/keptShare of their budget.
	keptShare = 4
	// downloadPause is how long a download may ask nothing of this gateway before it is taken to have ended.
	downloadPause = 250 * time.Millisecond
	sweepEvery    = 50 * time.Millisecond
)

// behind is guarded by the piece table's lock.
type behind struct {
	downloads map[stripe.ContentID]map[string]*progress
	kept      map[*piece]struct{} // they have no reader
	sweeping  bool
}

// progress is how far one download has come, as this gateway has seen it.
type progress struct {
	next, last uint64 // the stripes that it has yet to get, by orderOf
	requests   int    // that are being answered
	seen       time.Time
}

// orderOf returns a number that sorts a content's stripes in the order of their bytes.
func orderOf(id stripe.ID) uint64 { return uint64(id.Part())<<32 | uint64(id.Index) }

// Follow notes that a download has asked for the block of the blobs that ends at one offset, and
// will go on to another. Call done once the block has been sent, whether from here or by an agent.
func (r *Reader) Follow(download string, blobs []stripe.Blob, blockEnd, end int64) (done func()) {
	if r.cfg.CacheSize > 0 {
		return func() {}
	}
	walk := stripeWalk{blobs: blobs}
	asked, _ := walk.locate(blockEnd - 1)
	last, _ := walk.locate(end - 1)
	return r.pieces.follow(download, asked.ID, last.ID)
}

func (pt *pieceTable) follow(download string, asked, last stripe.ID) (done func()) {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	b := &pt.behind
	if b.downloads[asked.Content] == nil {
		b.downloads[asked.Content] = map[string]*progress{}
	}
	p := b.downloads[asked.Content][download]
	if p == nil {
		p = &progress{last: orderOf(last)}
		b.downloads[asked.Content][download] = p
	}
	p.next = max(p.next, orderOf(asked))
	p.requests++
	if !b.sweeping {
		b.sweeping = true
		time.AfterFunc(sweepEvery, pt.sweepKept)
	}
	return func() {
		pt.mu.Lock()
		defer pt.mu.Unlock()
		p.requests--
		p.seen = time.Now()
		p.next = max(p.next, orderOf(asked)+1)
		pt.discardUnawaited(slices.Clone(pt.pieces[asked]))
	}
}

// isAwaited reports whether a piece that has no reader should stay for a download. The caller holds the table's lock.
func (pt *pieceTable) isAwaited(p *piece) bool {
	roomy := pt.used <= pt.budget.Load()/keptShare && pt.waiting.Len() == 0
	if p.private || !roomy || p.span != widen(p.span) || time.Since(p.origin.began) >= keptLife {
		return false
	}
	id := p.span.Stripe.ID
	for _, d := range pt.behind.downloads[id.Content] {
		if d.next <= orderOf(id) && orderOf(id) <= d.last {
			return true
		}
	}
	return false
}

// sweepKept runs on a timer for as long as any download is known.
func (pt *pieceTable) sweepKept() {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	b := &pt.behind
	for content, downloads := range b.downloads {
		maps.DeleteFunc(downloads, func(_ string, d *progress) bool { return d.requests == 0 && time.Since(d.seen) >= downloadPause })
		if len(downloads) == 0 {
			delete(b.downloads, content)
		}
	}
	pt.discardUnawaited(slices.Collect(maps.Keys(b.kept)))
	b.sweeping = len(b.downloads) > 0
	if b.sweeping {
		time.AfterFunc(sweepEvery, pt.sweepKept)
	}
}

func (pt *pieceTable) discardUnawaited(pieces []*piece) {
	for _, p := range pieces {
		if _, kept := pt.behind.kept[p]; kept && !pt.isAwaited(p) {
			pt.discard(p)
		}
	}
	pt.serveWaiting()
}

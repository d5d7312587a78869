package reading

// This file has a download in ranges read each cold stripe once.
//
// The bucket holds a stripe by columns, so any part of it takes a request for each column, just as all of it does.
// Ten ranges of one stripe would take four times the requests of one stream, and none could be thrifty (cold.go). And the first
// few ranges start the stripe's refill, which would take the other pieces and fetch them in no hurry. That holds for a link too.
//
// So when memory lacks a stripe of which a download wants a part, that fetch takes over the rest: the pieces of other
// fetches that have not begun, and those that nobody has asked for yet. See journal/cold-reads.md.

import (
	"slices"
	"sync"
	"time"

	"mayfly/internal/stripe"
)

// gathering says whether another job may still take over a job's pieces. The table's lock guards it.
type gathering int

const (
	apart      gathering = iota // it has begun, or is no ordinary fetch of whole pieces
	mayBeTaken                  // another job may take over its pieces
	taken
)

// isPartOfStripe reports whether a new job is an ordinary fetch at a stripe's home, of whole pieces, for a reader of part of it.
func (c *pieceRequest) isPartOfStripe(j *job) bool {
	s := c.spans[0].Stripe
	isCut := slices.ContainsFunc(j.pieces, func(p *piece) bool { return p.span != widen(p.span) })
	isSpecial := c.private || c.inTurn || c.guest || c.writer != "" || c.only != 0
	return !isCut && !isSpecial && (c.wantsRest || sizeOf(j.pieces) < int64(s.Size))
}

// isOpen reports whether a job can join another. One with a piece that has left the table cannot, since that piece may have a successor.
func (j *job) isOpen() bool {
	return j.gathering == mayBeTaken && j.wanted == len(j.pieces) && !slices.ContainsFunc(j.pieces, func(p *piece) bool { return p.private })
}

// gather begins a job that is for part of a stripe. It returns the pieces to fetch, which are none if another job has taken
// them. With all, it adds the rest of the stripe if there is room to read ahead. Call done after the fetch.
func (pt *pieceTable) gather(j *job, all bool) (pieces []*piece, done func()) {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	if j.gathering == taken {
		return nil, j.cancel
	}
	first := j.pieces[0]
	roomy := pt.used+int64(first.span.Stripe.Size) <= pt.aheadLimit() && pt.waiting.Len() == 0
	grows := all && roomy && j.isOpen()
	j.gathering = apart
	if !grows {
		return j.pieces, func() {}
	}

	var held []*piece
	for _, span := range first.span.Stripe.Whole().Cut(stripe.PieceRows) {
		p := pt.find(span, 0)
		switch {
		case p == nil:
			p = &piece{span: span, ready: make(chan struct{}), job: j, origin: j.origin, user: first.user, noted: time.Now()}
			pt.charge(p)
			pt.list(p)
			j.pieces = append(j.pieces, p)
			j.wanted++
		case p.job != nil && p.job.isOpen():
			j.takeOver(p.job)
		}
		pt.addReader(p)
		held = append(held, p)
	}
	pt.fit()
	slices.SortFunc(j.pieces, func(a, b *piece) int { return a.span.From - b.span.From })

	// A slow bucket must not keep their memory from others for long.
	release := sync.OnceFunc(func() { pt.release(held...) })
	time.AfterFunc(keptLife, release)
	if pt.cache.size > 0 {
		return j.pieces, release
	}
	return j.pieces, func() { time.AfterFunc(downloadPause, release) }
}

// takeOver moves another job's pieces to this one. The caller holds the table's lock.
func (j *job) takeOver(other *job) {
	for _, p := range other.pieces {
		p.job = j
	}
	j.pieces = append(j.pieces, other.pieces...)
	j.wanted += other.wanted
	other.gathering = taken
}

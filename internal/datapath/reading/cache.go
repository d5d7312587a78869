package reading

// This file is the part of the piece table that keeps pieces after their last reader.
//
// Whatever is written or read enters the cache, and the least recently used piece leaves it. Pieces whose
// home is another gateway are guests. They leave first once they have more than their share, or else clients
// without agents would fill every gateway's cache with the same bytes.
//
// The start of an object may stay idle startAdvantage times as long as its other pieces. A small download waits for a
// wake-up unless all of it is here, while a large one that finds its start here wakes the other holders meanwhile.
//
// Tails that were loaded from another zone have no copy in this zone's instances (see placing/load.go). They may
// take half of the cache. They leave last for tailLife, and first after that.

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

// tailLife is how long a new object should be in memory in every zone, whether or not it is read there.
const tailLife = 30 * time.Second

const (
	guestShare = 8 // guests get 1/guestShare of a full cache
	tailShare  = 2 // tails get at most 1/tailShare of the cache
	// With startAdvantage, starts have 85 % of a full cache under pipelines' traffic. See journal/starts-in-gateways.md.
	startAdvantage = 8
	// noteUseEvery is how often the directory hears that clients still read a cached piece.
	noteUseEvery = 2 * time.Second
)

// cache is guarded by the piece table's lock.
type cache struct {
	size                          int64 // as configured
	limit                         int64 // which is lower while memory is short: see memory.go
	starts, bodies, guests, tails cacheQueue
}

type cacheQueue struct {
	bytes int64     // with those that are being read
	idle  list.List // of *piece, most recently used first
}

// oldest returns the least recently used idle piece, or nil.
func (q *cacheQueue) oldest() *piece {
	if q.idle.Len() == 0 {
		return nil
	}
	return q.idle.Back().Value.(*piece)
}

func (c *cache) bytes() int64 {
	return c.starts.bytes + c.bodies.bytes + c.guests.bytes + c.tails.bytes
}

// excess is what the cache should give up, but cannot because it is being read.
func (c *cache) excess() int64 { return max(0, c.bytes()-c.limit) }

func (c *cache) queueOf(p *piece) *cacheQueue {
	switch {
	case !p.tailUntil.IsZero():
		return &c.tails
	case p.guest:
		return &c.guests
	case fleet.MayBeOfSmallFile(p.span.Stripe):
		return &c.starts
	}
	return &c.bodies
}

// victim returns the idle piece that should leave first, or nil.
func (c *cache) victim() *piece {
	if c.hasExpiredTail() {
		return c.tails.oldest()
	}
	if guest := c.guests.oldest(); guest != nil && c.guests.bytes > c.limit/guestShare {
		return guest
	}
	start, body := c.starts.oldest(), c.bodies.oldest()
	if start != nil && body != nil && time.Since(start.idleSince) > startAdvantage*time.Since(body.idleSince) {
		return start
	}
	return cmp.Or(body, start, c.guests.oldest(), c.tails.oldest())
}

func (c *cache) hasExpiredTail() bool {
	p := c.tails.oldest()
	return p != nil && time.Now().After(p.tailUntil)
}

// keepTail reports whether the cache will keep all of a stripe's pieces for tailLife. The caller is one of their readers.
func (pt *pieceTable) keepTail(pieces []*piece) bool {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	c := &pt.cache
	var size int64
	for _, p := range pieces {
		pt.admit(p)
		if !p.cached {
			return false
		}
		size += footprint(p.columns)
	}
	for c.tails.bytes+size > c.limit/tailShare {
		if !c.hasExpiredTail() {
			return false
		}
		pt.evict(c.tails.oldest())
	}
	for _, p := range pieces {
		c.setTailUntil(p, time.Now().Add(tailLife))
	}
	return true
}

// setTailUntil makes a piece a tail, or with the zero time an ordinary one. It must have a reader.
func (c *cache) setTailUntil(p *piece, until time.Time) {
	if p.cached {
		c.queueOf(p).bytes -= footprint(p.columns)
		p.tailUntil = until
		c.queueOf(p).bytes += footprint(p.columns)
	}
}

func (pt *pieceTable) tailBytes() int64 {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	return pt.cache.tails.bytes
}

// admit counts a piece that has arrived against the cache, if idle pieces can make room for it.
func (pt *pieceTable) admit(p *piece) {
	c := &pt.cache
	size := footprint(p.columns)
	if p.cached || p.private || size > c.size {
		return
	}
	pt.fit()
	if size > c.limit {
		return
	}
	if fits := pt.evictFor(size); fits {
		pt.setCached(p, true)
	}
}

// evictFor evicts idle pieces until the cache has room for so many bytes, and reports whether it has.
func (pt *pieceTable) evictFor(size int64) bool {
	for c := &pt.cache; c.bytes()+size > c.limit; {
		victim := c.victim()
		if victim == nil {
			return false
		}
		pt.evict(victim)
	}
	return true
}

func (pt *pieceTable) setCached(p *piece, cached bool) {
	pt.tally(p, -1)
	p.cached = cached
	pt.tally(p, 1)
}

// tally adds a piece to the sums of what is cached and what is young, or with a sign of -1 takes it out.
func (pt *pieceTable) tally(p *piece, sign int64) {
	size := sign * footprint(p.columns)
	if p.cached {
		pt.cache.queueOf(p).bytes += size
	}
	if p.young {
		pt.young += size
	}
	if p.young && p.cached {
		pt.youngCached += size
	}
}

// admitAll reports whether the cache has found room for all the pieces.
func (pt *pieceTable) admitAll(pieces []*piece) bool {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	all := true
	for _, p := range pieces {
		pt.admit(p)
		all = all && p.cached
	}
	return all
}

// evict takes a piece out of the table and the cache. Readers that have it keep it, out of their budget.
func (pt *pieceTable) evict(p *piece) {
	pt.setCached(p, false)
	p.private = true
	pt.unlist(p)
	if p.idle == nil {
		pt.chargeIfUncounted(p)
		return
	}
	pt.cache.queueOf(p).idle.Remove(p.idle)
	pt.discard(p)
}

// insert takes over the buffers of a stripe that was written here. The caller must release the pieces.
func (pt *pieceTable) insert(s stripe.Stripe, data stripe.Grid, guest bool) (pieces []*piece) {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	for i, span := range s.Whole().Cut(stripe.PieceRows) {
		p := &piece{span: span, ready: make(chan struct{}), columns: data[i], origin: &origin{}, guest: guest, readers: 1}
		close(p.ready)
		p.private = pt.find(span, 0) != nil
		pt.list(p)
		pt.admit(p)
		pieces = append(pieces, p)
	}
	return pieces
}

// setYoung moves pieces between the readers' budget and the young generation's.
func (pt *pieceTable) setYoung(pieces []*piece, young bool) {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	defer pt.serveWaiting()
	for _, p := range pieces {
		pt.refund(p)
		pt.cache.setTailUntil(p, time.Time{})
		p.noted = time.Now() // placing a stripe counts as a use
		pt.tally(p, -1)
		p.young = young
		pt.tally(p, 1)
		pt.chargeIfUncounted(p)
	}
}

// noteUse tells the directory that a client reads pieces which needed no fetch. Otherwise instances would
// let go of the hottest stripes. If they lack the stripe, this also has it sent to them. The caller holds the table's lock.
func (r *Reader) noteUse(pieces []*piece) {
	now := time.Now()
	if !slices.ContainsFunc(pieces, func(p *piece) bool { return p.unread || p.cached && now.Sub(p.noted) >= noteUseEvery }) {
		return
	}
	use := fleet.Use{Bytes: int(sizeOf(pieces))}
	for _, p := range pieces {
		use.Loaded = use.Loaded || p.unread
		p.noted = now
		p.unread = false
	}
	go r.locate(context.Background(), pieces[0].span.Stripe, use)
}

// Evict drops a stripe's pieces.
func (r *Reader) Evict(id stripe.ID) {
	r.pieces.mu.Lock()
	defer r.pieces.mu.Unlock()
	r.pieces.evictStripe(id)
}

// wereEvicted reports whether any of some shared pieces has been taken out of the table.
func (pt *pieceTable) wereEvicted(pieces []*piece) bool {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	return slices.ContainsFunc(pieces, func(p *piece) bool { return p.private })
}

// EmptyCache drops every piece. A gateway calls it if it may have missed evictions.
func (r *Reader) EmptyCache() {
	pt := r.pieces
	pt.mu.Lock()
	defer pt.mu.Unlock()
	for id := range pt.pieces {
		pt.evictStripe(id)
	}
}

// evictUnlessFresh drops a stripe's pieces, but for those so new that a gateway without a cache would keep them too.
func (pt *pieceTable) evictUnlessFresh(id stripe.ID) {
	for _, p := range slices.Clone(pt.pieces[id]) {
		if p.arrived() && time.Since(p.origin.began) >= keptLife {
			pt.evict(p)
		}
	}
}

func (pt *pieceTable) evictStripe(id stripe.ID) {
	for len(pt.pieces[id]) > 0 {
		pt.evict(pt.pieces[id][0])
	}
}

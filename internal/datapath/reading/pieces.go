package reading

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/base/buffer"
	"mayfly/internal/base/fair"
	"mayfly/internal/datapath/hedge"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/stripe"
)

const (
	// roomWait is how long a read waits for memory before it fails. To save running reads from that, new reads are
	// refused once their user's oldest request has waited for crowdedWait.
	roomWait    = 25 * time.Second
	crowdedWait = 8 * time.Second
)

// pieceTable holds all pieces, within a budget for readers and another for the cache.
type pieceTable struct {
	buffers *buffer.Pool
	budget  atomic.Int64
	written func() int64 // the bytes that writers hold

	mu      sync.Mutex
	pieces  map[stripe.ID][]*piece
	used    int64
	cache   cache
	behind  behind
	waiting fair.Queue[*pieceRequest]
	readers map[string]*account // by user; see readshares.go
	pruned  time.Time

	allowance          int64 // see memory.go
	young, youngCached int64 // the bytes of young pieces, and those of them that are in the cache
}

func newPieceTable(buffers *buffer.Pool, budget, cacheSize int64) *pieceTable {
	pt := &pieceTable{
		buffers: buffers, allowance: math.MaxInt64, written: func() int64 { return 0 },
		cache: cache{size: cacheSize, limit: cacheSize}, pieces: map[stripe.ID][]*piece{}, readers: map[string]*account{},
		behind: behind{downloads: map[stripe.ContentID]map[string]*progress{}, kept: map[*piece]struct{}{}},
	}
	pt.budget.Store(budget)
	return pt
}

// widen returns the smallest run of whole pieces that covers a span.
func widen(span stripe.Span) stripe.Span {
	span.From -= span.From % stripe.PieceRows
	span.To = min((span.To+stripe.PieceRows-1)/stripe.PieceRows*stripe.PieceRows, span.Stripe.Rows())
	return span
}

// pieceRequest is a reader's request for the pieces of some spans of one stripe.
type pieceRequest struct {
	spans []stripe.Span
	demand
	user    fair.User
	guest   bool
	start   func(context.Context, *job, demand)
	shorten func([]stripe.Span) []stripe.Span // if set, is applied when its turn in line comes
	pieces  []*piece                          // once granted
	granted chan struct{}
	since   time.Time // when it joined the line
}

// acquire returns pieces for spans of one stripe, and starts fetching those that
// nobody else is. A piece may have more rows than its span, and may then stand for several.
// If there is no room for read-ahead it returns none.
func (r *Reader) acquire(ctx context.Context, spans []stripe.Span, d demand) ([]*piece, error) {
	pt := r.pieces
	_, here := r.cfg.Directory.Home(spans[0].Stripe.ID)
	c := &pieceRequest{spans: spans, demand: d, user: fair.UserOf(ctx), guest: !here, start: r.fetch}
	mayMissEvictions := r.cfg.HearsEvictions != nil && !r.cfg.HearsEvictions()
	pt.mu.Lock()
	defer pt.mu.Unlock()
	if mayMissEvictions {
		pt.evictUnlessFresh(spans[0].Stripe.ID)
	}
	granted := pt.grant(c, pt.limitAtOnce(c))
	if granted && !d.peek {
		r.noteUse(c.pieces)
	}
	if granted || !d.wait {
		return c.pieces, nil
	}

	c.granted = make(chan struct{})
	c.since = time.Now()
	if d.divisible {
		c.shorten = func(spans []stripe.Span) []stripe.Span { return r.fairTurn(spans, d.firstRow) }
	}
	pt.waiting.Push(c.user, c, c.due, int64(spans[len(spans)-1].To-spans[0].From)*int64(spans[0].Stripe.RowSize()))
	pt.serveWaiting()
	pt.mu.Unlock()
	select {
	case <-c.granted:
	case <-time.After(roomWait):
	case <-ctx.Done():
	}
	trace.FromContext(ctx).Since(c.since, trace.Queue)
	pt.mu.Lock()
	if c.pieces == nil {
		pt.waiting.Remove(c)
		pt.serveWaiting()
		return nil, cmp.Or(context.Cause(ctx), limits.ErrBusy)
	}
	return c.pieces, nil
}

func (pt *pieceTable) serveWaiting() {
	for pt.waiting.Len() > 0 {
		c := pt.waiting.Peek()
		if c.shorten != nil {
			c.spans = c.shorten(c.spans)
		}
		_, standing := pt.shareOf(pt.accountOf(c.user))
		granted := pt.grant(c, pt.limitInLine(standing))
		if !granted {
			return
		}
		pt.waiting.Pop()
		close(c.granted)
	}
}

// scarce reports whether streams should give back the memory that they can spare.
func (pt *pieceTable) scarce() bool {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	return pt.used > pt.budget.Load()/2 || pt.cache.excess() > 0 || pt.waiting.Len() > 0
}

// longestWait is how long the first of a user's requests for memory has been waiting.
func (pt *pieceTable) longestWait(u fair.User) time.Duration {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	first, waits := pt.waiting.Head(u)
	if !waits {
		return 0
	}
	return time.Since(first.since)
}

// grant gives a request its pieces, unless that would take the readers past limit.
func (pt *pieceTable) grant(c *pieceRequest, limit int64) bool {
	spans := c.spans
	pieces := make([]*piece, len(spans))
	need := int64(0)
	for i, span := range spans {
		if !c.private {
			pieces[i] = pt.find(span, c.only)
		}
		if pieces[i] == nil {
			need += int64(span.Size())
		}
	}
	if need > 0 && pt.used > 0 && pt.used+pt.cache.excess()+need > limit {
		return false
	}

	isJustBefore := func(p *piece) bool { return p.cached && p.span.From <= spans[0].From && spans[0].From <= p.span.To }
	if !c.inTurn && slices.ContainsFunc(pt.pieces[spans[0].Stripe.ID], isJustBefore) {
		c.only = 0 // a reader of consecutive small ranges would otherwise miss at every cell
	}

	_, standing := pt.shareOf(pt.accountOf(c.user))
	j := &job{standing: standing, origin: &origin{began: time.Now(), located: make(chan struct{})}}
	for i, p := range pieces {
		if p == nil {
			p = &piece{span: spans[i], ready: make(chan struct{}), job: j, origin: j.origin, user: c.user}
			pt.charge(p)
			pieces[i] = p
			p.private = c.private
			p.only = c.only
			p.guest = c.guest
			p.unread = c.load
			if !c.peek {
				p.noted = time.Now() // by its fetch
			}
			pt.list(p)
			j.pieces = append(j.pieces, p)
		} else {
			p.shared = true
		}
		pt.addReader(p)
	}
	j.wanted = len(j.pieces)
	if j.wanted > 0 {
		pt.fit()
		if c.gathers = c.isPartOfStripe(j); c.gathers {
			j.gathering = mayBeTaken
		}
		var ctx context.Context
		ctx, j.cancel = context.WithCancel(fair.WithUser(context.Background(), c.user))
		go c.start(ctx, j, c.demand)
	}
	c.pieces = pieces
	return true
}

func (pt *pieceTable) addReader(p *piece) {
	if p.idle != nil {
		pt.cache.queueOf(p).idle.Remove(p.idle)
		p.idle = nil
	}
	delete(pt.behind.kept, p)
	p.readers++
}

// aheadLimit keeps read-ahead from starving a reader that has nothing.
func (pt *pieceTable) aheadLimit() int64 { return pt.budget.Load() * 3 / 4 }

// finish ends a piece's fetch, with its columns or an error.
func (pt *pieceTable) finish(p *piece, columns [][]byte, err error) {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	defer pt.serveWaiting()
	j := p.job
	p.columns = columns
	p.err = err
	p.job = nil
	close(p.ready)
	if err != nil {
		pt.unlist(p)
		pt.refund(p)
	}
	if p.readers == 0 {
		pt.discard(p)
	} else {
		j.drop()
	}
}

// release ends a reader's use of pieces. A fetch that nobody wants stops at once.
func (pt *pieceTable) release(pieces ...*piece) {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	defer pt.serveWaiting()
	for _, p := range pieces {
		p.readers--
		if p.readers > 0 {
			pt.chargeIfUncounted(p) // its writer may have left
			continue
		}
		if p.job == nil && p.err == nil {
			pt.refund(p) // first, or it would need room twice
			pt.admit(p)
		}
		switch {
		case p.job != nil:
			pt.unlist(p)
			p.job.drop()
		case p.err == nil && p.cached:
			p.idle, p.idleSince = pt.cache.queueOf(p).idle.PushFront(p), time.Now()
		case p.err == nil && pt.isAwaited(p):
			pt.behind.kept[p] = struct{}{}
			pt.charge(p)
		default:
			pt.discard(p)
		}
	}
}

func (j *job) drop() {
	j.wanted--
	if j.wanted == 0 {
		j.cancel()
	}
}

func (pt *pieceTable) discard(p *piece) {
	delete(pt.behind.kept, p)
	pt.unlist(p)
	pt.refund(p)
	pt.buffers.Put(p.columns...)
	p.columns = nil
}

// find returns the piece that readers of a span share, or nil. A young or cached piece takes
// none of their budget, so it also serves those who want only some of its rows.
func (pt *pieceTable) find(span stripe.Span, only hedge.Columns) *piece {
	for _, p := range pt.pieces[span.Stripe.ID] {
		if !wantedOf(p.span.Stripe, p.only).Covers(wantedOf(span.Stripe, only)) {
			continue
		}
		covers := p.span.Stripe == span.Stripe && p.span.From <= span.From && span.To <= p.span.To
		if p.span == span || covers && p.charge == 0 {
			return p
		}
	}
	return nil
}

func (pt *pieceTable) list(p *piece) {
	if id := p.span.Stripe.ID; !p.private {
		pt.pieces[id] = append(pt.pieces[id], p)
	}
}

func (pt *pieceTable) unlist(p *piece) {
	id := p.span.Stripe.ID
	if others := slices.DeleteFunc(pt.pieces[id], func(other *piece) bool { return other == p }); len(others) > 0 {
		pt.pieces[id] = others
	} else {
		delete(pt.pieces, id)
	}
}

func (pt *pieceTable) usage() (used, cached int64) {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	return pt.used, pt.cache.bytes()
}

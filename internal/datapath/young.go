package datapath

// This file keeps new stripes until they are in instances, so that no write waits for an instance.
//
// A stripe is young from when it is durable until its chunks have landed. Its pieces are in the piece table
// of its home meanwhile, where readers find them. Young stripes leave in batches. The pool puts several chunks
// of one batch on the same instance, so they share an invocation. A stripe that is deleted before its batch
// leaves takes none.
//
// For example, a gateway is home to 30 new parts a second. When the oldest has waited for BatchAge, all 21
// are placed together. Their 150 chunks go to about 55 instances, which are woken one after another until
// the next batch is due. So chunks leave as steadily as parts arrive, and never fill the link that reads need.
//
// Nothing here is needed for a right answer. If a stripe finds no room or runs out of time, the
// directory's recovery loads it later. See journal/young-generation.md.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/base/bydue"
	"mayfly/internal/base/fair"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/link"
	"mayfly/internal/stripe"
)

// See journal/young-generation.md.
const (
	// YoungLife is the longest that a stripe is young. A gateway with no cache may keep bytes for 2 s at most.
	YoungLife = 1900 * time.Millisecond
	// BatchAge is the longest that a stripe waits for its batch. The batch takes as long again to leave.
	BatchAge = 700 * time.Millisecond
	// chunkSlack lets small reads pass chunks on the link. With more, a burst of large reads would outlast YoungLife.
	chunkSlack = 200 * time.Millisecond
	// cacheGrace is added to YoungLife and chunkSlack if the cache is large enough to hold the young stripes. Every
	// read then goes ahead of their chunks.
	cacheGrace = maxSlack
	// youngBatches fit in the young generation. A batch leaves early once it has that share of the room.
	youngBatches = 3
)

// youngGeneration is the young stripes of one gateway.
type youngGeneration struct {
	limit atomic.Int64
	// uncachedLimit is the lower one for stripes that find no room in the cache.
	uncachedLimit atomic.Int64
	grace         time.Duration

	mu           sync.Mutex
	stripes      map[stripe.ID]*youngStripe
	bytes        int64
	waiting      []*youngStripe // for their batch, oldest first
	waitingBytes int64
	timer        *time.Timer
	draining     bool // nothing waits for a batch any more
}

// setLimits sets the limits, given how many bytes may be young outside the cache, and how many in it.
func (g *youngGeneration) setLimits(uncached, cached int64) {
	g.uncachedLimit.Store(uncached)
	g.limit.Store(max(uncached, cached))
}

// youngStripe holds a stripe's pieces, as a reader would.
type youngStripe struct {
	stripe stripe.Stripe
	pieces []*piece
	why    fleet.Reason
	born   time.Time
	ctx    context.Context // ends after YoungLife
	cancel context.CancelFunc
	ended  chan struct{}
}

// keep adds a stripe that this gateway has just made durable to the young generation. It takes over the buffers, and
// does not block.
func (t *Tier) keep(ctx context.Context, s stripe.Stripe, data grid) {
	t.tellOtherZones(s, fair.UserOf(ctx))
	home, here := t.cfg.Directory.Home(s.ID)
	pieces := t.pieces.insert(s, data, !here)
	if !t.cfg.Directory.Expect(s) {
		t.pieces.release(pieces...)
		return
	}
	switch y := t.beginYoung(context.WithoutCancel(ctx), pieces, fleet.Written); {
	case y == nil:
		t.leftToRecovery.Add(1)
		t.cfg.Directory.Unplaced(s)
	case here:
		t.enqueue(y)
	default:
		go t.handOver(y, home)
	}
}

// beginYoung takes over all the pieces of a stripe. If there is no room, it releases them and returns nil.
func (t *Tier) beginYoung(ctx context.Context, pieces []*piece, why fleet.Reason) *youngStripe {
	s := pieces[0].span.Stripe
	g := &t.young
	g.mu.Lock()
	defer g.mu.Unlock()
	limit := g.limit.Load()
	if cached := t.pieces.admitAll(pieces); !cached {
		limit = g.uncachedLimit.Load()
	}
	evicted := why == fleet.Loaded && t.pieces.wereEvicted(pieces)
	if evicted || g.stripes[s.ID] != nil || g.bytes > 0 && g.bytes+weight(s) > limit {
		t.pieces.release(pieces...)
		return nil
	}
	y := &youngStripe{stripe: s, pieces: pieces, why: why, born: time.Now(), ended: make(chan struct{})}
	y.ctx, y.cancel = context.WithTimeout(ctx, YoungLife+g.grace)
	g.stripes[s.ID] = y
	g.bytes += weight(s)
	t.pieces.setYoung(pieces, true)
	return y
}

// weight is the memory that a young stripe counts for. A tiny one has goroutines and buffers far beyond its bytes.
func weight(s stripe.Stripe) int64 { return int64(s.Size) + 32<<10 }

func (t *Tier) endYoung(y *youngStripe) {
	y.cancel()
	t.pieces.setYoung(y.pieces, false)
	t.pieces.release(y.pieces...)
	g := &t.young
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.stripes, y.stripe.ID)
	g.bytes -= weight(y.stripe)
	close(y.ended)
}

// enqueue has a young stripe wait for a batch.
func (t *Tier) enqueue(y *youngStripe) {
	g := &t.young
	g.mu.Lock()
	g.waiting = bydue.Insert(g.waiting, y, func(y *youngStripe) time.Time { return y.born })
	g.waitingBytes += weight(y.stripe)
	g.mu.Unlock()
	t.sendDueBatch()
}

// sendDueBatch starts a batch if one is due, and sets the timer for the next.
func (t *Tier) sendDueBatch() {
	hurry := t.cfg.Hub.PlatformIsSlow() // waking then needs all of YoungLife
	g := &t.young
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.waiting) == 0 {
		return
	}
	now := time.Now()
	waited := now.Sub(g.waiting[0].born)
	if waited < BatchAge && !hurry && !g.draining && g.waitingBytes < g.limit.Load()/youngBatches {
		g.timer.Reset(BatchAge - waited)
		return
	}
	b := batch{start: now, spread: spreadOf(waited, hurry || g.draining), slack: chunkSlack + g.grace}
	for _, y := range g.waiting {
		go t.promote(y, b)
	}
	g.waiting = nil
	g.waitingBytes = 0
}

// promote puts a young stripe into instances.
func (t *Tier) promote(y *youngStripe, b batch) {
	defer t.endYoung(y)
	if y.ctx.Err() == context.Canceled {
		return // it was evicted
	}
	if !t.cfg.Hub.Affords(link.Placing) {
		return
	}
	_ = t.distribute(y.ctx, y.stripe, gridOf(y.pieces), y.why, b) // the directory has heard of whatever failed
	if y.ctx.Err() != nil {
		t.leftToRecovery.Add(1)
	}
}

// Drain sends young stripes to instances at once, from now on. It returns when those that are young now have gone.
func (t *Tier) Drain() {
	g := &t.young
	g.mu.Lock()
	g.draining = true
	young := slices.Collect(maps.Values(g.stripes))
	g.mu.Unlock()
	t.sendDueBatch()
	for _, y := range young {
		<-y.ended
	}
}

// abandonYoung returns once a stripe is not young here, and sends no more of its chunks.
func (t *Tier) abandonYoung(id stripe.ID) {
	g := &t.young
	g.mu.Lock()
	y := g.stripes[id]
	g.mu.Unlock()
	if y != nil {
		y.cancel()
		<-y.ended
	}
}

func (g *youngGeneration) usage() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.bytes
}

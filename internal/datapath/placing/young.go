package placing

// This file keeps new stripes until they are in instances, so that no write waits for an instance.
//
// A stripe is young from when it is durable until its chunks have landed. Its pieces are in the piece table
// of its home meanwhile, where readers find them. Young stripes leave in batches. The pool puts several chunks
// of one batch on the same instance, so they share an invocation. A stripe that is deleted before its batch
// leaves costs no invocation.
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
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/reading"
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
	cacheGrace = limits.MaxSlack
	// youngBatches is how many batches fit in the young generation's memory. A batch leaves early once it has filled its share.
	youngBatches = 3
)

// youngGeneration is the young stripes of one gateway.
type youngGeneration struct {
	limit atomic.Int64
	// uncachedLimit is a lower limit, for stripes that find no room in the cache.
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

// youngStripe holds a stripe's pieces, as a reader would.
type youngStripe struct {
	stripe stripe.Stripe
	whole  reading.Whole
	why    fleet.Reason
	born   time.Time
	ctx    context.Context // ends after YoungLife and the generation's grace
	cancel context.CancelFunc
	ended  chan struct{}
}

// Keep adds a stripe that this gateway has just made durable to the young generation. It takes over the buffers, and
// does not block.
func (p *Placer) Keep(ctx context.Context, s stripe.Stripe, data stripe.Grid) {
	p.tellOtherZones(s, fair.UserOf(ctx))
	home, here := p.cfg.Directory.Home(s.ID)
	whole := p.table.Insert(s, data, !here)
	if !p.cfg.Directory.Expect(s) {
		whole.Release()
		return
	}
	switch y := p.beginYoung(context.WithoutCancel(ctx), whole, fleet.Written); {
	case y == nil:
		p.leaveToRecovery(s)
	case p.givesWay(y):
		p.endYoung(y)
		p.leaveToRecovery(s)
	case here:
		p.enqueue(y)
	default:
		go p.handOver(y, home)
	}
}

// givesWay reports whether a stripe should leave the gateway's cores and link to clients.
func (p *Placer) givesWay(y *youngStripe) bool {
	return p.cfg.Shedder.PutsOffPlacing(fair.UserOf(y.ctx).Name, !fleet.MayBeOfSmallFile(y.stripe))
}

func (p *Placer) leaveToRecovery(s stripe.Stripe) {
	p.leftToRecovery.Add(1)
	p.cfg.Directory.Unplaced(s)
}

// beginYoung takes over a stripe. If there is no room, it releases the stripe and returns nil.
func (p *Placer) beginYoung(ctx context.Context, whole reading.Whole, why fleet.Reason) *youngStripe {
	s := whole.Stripe()
	g := &p.young
	g.mu.Lock()
	defer g.mu.Unlock()
	limit := g.limit.Load()
	if cached := whole.Cache(); !cached {
		limit = g.uncachedLimit.Load()
	}
	evicted := why == fleet.Loaded && whole.Evicted()
	if evicted || g.stripes[s.ID] != nil || g.bytes > 0 && g.bytes+weight(s) > limit {
		whole.Release()
		return nil
	}
	y := &youngStripe{stripe: s, whole: whole, why: why, born: time.Now(), ended: make(chan struct{})}
	y.ctx, y.cancel = context.WithTimeout(ctx, YoungLife+g.grace)
	g.stripes[s.ID] = y
	g.bytes += weight(s)
	whole.SetYoung(true)
	return y
}

// weight is the memory that a young stripe counts for. A tiny one has goroutines and buffers far beyond its bytes.
func weight(s stripe.Stripe) int64 { return int64(s.Size) + 32<<10 }

func (p *Placer) endYoung(y *youngStripe) {
	y.cancel()
	y.whole.SetYoung(false)
	y.whole.Release()
	g := &p.young
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.stripes, y.stripe.ID)
	g.bytes -= weight(y.stripe)
	close(y.ended)
}

// enqueue has a young stripe wait for a batch.
func (p *Placer) enqueue(y *youngStripe) {
	g := &p.young
	g.mu.Lock()
	g.waiting = bydue.Insert(g.waiting, y, func(y *youngStripe) time.Time { return y.born })
	g.waitingBytes += weight(y.stripe)
	g.mu.Unlock()
	p.sendDueBatch()
}

// sendDueBatch starts a batch if one is due, and sets the timer for the next.
func (p *Placer) sendDueBatch() {
	hurry := p.cfg.Hub.PlatformIsSlow() // waking then needs all of YoungLife
	g := &p.young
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
		go p.promote(y, b)
	}
	g.waiting = nil
	g.waitingBytes = 0
}

// promote puts a young stripe into instances.
func (p *Placer) promote(y *youngStripe, b batch) {
	defer p.endYoung(y)
	if y.ctx.Err() == context.Canceled {
		return // it was evicted
	}
	if !p.cfg.Hub.Affords(link.Placing) {
		return
	}
	if p.givesWay(y) {
		p.leaveToRecovery(y.stripe)
		return
	}
	_ = p.distribute(y.ctx, y.stripe, y.whole.Grid(), y.why, b) // the directory has heard of whatever failed
	if y.ctx.Err() != nil {
		p.leftToRecovery.Add(1)
	}
}

// Drain sends young stripes to instances at once, from now on. It returns when those that are young now have gone.
func (p *Placer) Drain() {
	g := &p.young
	g.mu.Lock()
	g.draining = true
	young := slices.Collect(maps.Values(g.stripes))
	g.mu.Unlock()
	p.sendDueBatch()
	for _, y := range young {
		<-y.ended
	}
}

func (g *youngGeneration) usage() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.bytes
}

package pool

import (
	"slices"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

// See journal/recovery-source.md for fillsPerInstance and fillBytes.
const (
	// fillsPerInstance hides the bucket's latency. An instance that has fillBytes on
	// their way gets no more, so that the work goes to those whose links are free.
	fillsPerInstance = 6
	fillBytes        = 16 << 20
	// maxRestores bounds the stripes that a gateway holds for this shard at once.
	// Restores that only relieve the budget get half.
	maxRestores = 8
	// Urgencies run from 0, unreadable, through one for each column to spare, to
	// leisure: nothing is lost, and copies are only being moved or added.
	leisure = stripe.MaxParity + 1
	// shortLine is how much of the budget's time the stripes in line may need, and still wait for fills. See journal/instances-bill.md.
	shortLine = 500 * time.Millisecond
	// yieldFor bridges the gaps between the uploads of a backlog. See journal/recovery-source.md.
	yieldFor = 2 * time.Second
)

// repair is a stripe's place in recovery.
type repair struct {
	queued    bool
	urgency   uint8 // of the line that it is queued in
	deferred  bool
	restoring bool
	// After a failure the other way is tried: a restore can do without the bucket,
	// and a fill without a gateway.
	fillFailed, restoreFailed bool
	retry                     backoff
}

// backlog is the stripes that lack chunks. An entry that moves to a more urgent
// line leaves a stale place behind, which is skipped.
type backlog struct {
	lines    [leisure + 1][]*entry
	queued   int
	deferred []*entry // until their retry time

	fills, restores int           // under way
	yieldUntil      time.Duration // the bucket is left to writers until then
	strainedUntil   time.Duration // see YieldGateway
}

// YieldBucket says that writers are waiting for the bucket. For a while, recovery then
// rebuilds only what it can decode from memory. The rest is durable, and can wait.
func (p *Pool) YieldBucket(now time.Duration) { p.backlog.yieldUntil = now + yieldFor }

// YieldGateway says that the gateway is overloaded. For a while, recovery then loads no stripe that is out of memory,
// which would take the gateway's link just as placing it would have. It still mends the others.
func (p *Pool) YieldGateway(now time.Duration) { p.backlog.strainedUntil = now + yieldFor }

// Recovering reports whether the shard has use for the recovery budget.
func (p *Pool) Recovering() bool { return p.backlog.queued > 0 }

// worthRepair leaves out what is deleted, on probation or nearly out of the window.
func (p *Pool) worthRepair(e *entry) bool {
	readable := e.held() >= int(e.stripe.Data)
	switch {
	case e.queue < probation || p.aboutToExpire(e):
		return false
	case e.queue == probation:
		// It was asked for just now and found no room, or it is whole enough to keep.
		return readable || p.now-e.lastUse < 4*refillTurn
	}
	return readable || !e.fromInventory
}

func (p *Pool) urgency(e *entry) uint8 {
	held := e.held()
	if held >= p.cfg.columns(e.stripe) {
		return leisure
	}
	return uint8(max(0, held-int(e.stripe.Data)+1))
}

// repairAfter puts a stripe in line if it lacks anything.
func (p *Pool) repairAfter(e *entry, delay time.Duration) {
	r := &e.repair
	b := &p.backlog
	if len(e.copies) > p.cfg.columns(e.stripe) {
		p.trim(e)
	}
	if e.queue < probation || r.restoring {
		return
	}
	if len(e.lacking(p.cfg.columns(e.stripe))) == 0 {
		if e.stored() == e.held() {
			r.retry = backoff{}
			r.fillFailed = false
			r.restoreFailed = false
		}
		return
	}
	if !p.worthRepair(e) {
		return
	}
	if !r.queued && !r.deferred {
		r.retry.until = max(r.retry.until, p.now+delay)
	}
	if p.now < r.retry.until && !r.queued {
		if !r.deferred {
			r.deferred = true
			b.deferred = append(b.deferred, e)
		}
		return
	}
	u := p.urgency(e)
	if r.queued && r.urgency <= u {
		return
	}
	if !r.queued {
		b.queued++
	}
	r.queued = true
	r.urgency = u
	b.lines[u] = append(b.lines[u], e)
}

// wake puts back in line the stripes whose wait is over.
func (b *backlog) wake(p *Pool) {
	waiting := b.deferred
	b.deferred = nil
	for _, e := range waiting {
		if p.now < e.repair.retry.until && e.queue >= probation {
			b.deferred = append(b.deferred, e)
			continue
		}
		e.repair.deferred = false
		p.repairAfter(e, 0)
	}
}

// recover starts as many rebuilds as the limits allow, the most endangered first.
func (p *Pool) recover() {
	b := &p.backlog
	if b.queued == 0 || p.repairsHeld || p.deposed || p.platform.failures > 0 || p.Inheriting() {
		return
	}
	for u := range b.lines {
		for len(b.lines[u]) > 0 {
			e := b.lines[u][0]
			current := e.repair.queued && int(e.repair.urgency) == u
			if current {
				proceed := p.rebuild(e)
				if !proceed {
					return
				}
			}
			b.lines[u][0] = nil
			b.lines[u] = b.lines[u][1:]
			if current {
				// Whatever it still lacks cannot be had now.
				e.repair.queued = false
				e.repair.retry.until = max(e.repair.retry.until, p.now+time.Second)
				b.queued--
				p.repairAfter(e, 0)
			}
		}
	}
}

// HoldRepairs keeps repairs from starting, or lets them again.
func (p *Pool) HoldRepairs(held bool) { p.repairsHeld = held }

// rebuild starts what can be started for one stripe. It returns false if the stripe
// should keep its place at the head of the line.
func (p *Pool) rebuild(e *entry) bool {
	columns := e.lacking(p.cfg.columns(e.stripe))
	if len(columns) == 0 || !p.worthRepair(e) || p.now < e.refillUntil && e.held() < int(e.stripe.Data) {
		return true
	}
	if p.now < p.backlog.strainedUntil && e.held() < int(e.stripe.Data) {
		return true
	}
	open := p.candidates(e)
	if len(open) < len(columns) && p.growing() {
		return false
	}
	open, noneColder := p.makeRoom(e, open, len(columns))
	if len(open) == 0 || e.held()+len(open) < int(e.stripe.Data) {
		if noneColder && e.queue == e.protectedQueue() {
			// It is the coldest stripe of a full pool, and would wait for room until it expired.
			p.counters.Evicted++
			p.remove(e)
		}
		return true
	}
	columns = columns[:min(len(columns), len(open))]
	readable := e.stored() >= int(e.stripe.Data)
	requests := fillRequests(e, columns)
	yielding := p.now < p.backlog.yieldUntil
	// Only gateways can read a linked bucket, or tag the cells of a stripe that was stored under another key.
	neverFilled := e.stripe.ID.Linked() || e.stripe.Key != p.cfg.Key
	switch {
	case yielding && e.onHealthyInstances() < int(e.stripe.Data):
		return true
	case yielding:
		return p.restore(e, 0, maxRestores/2)
	case !readable && (neverFilled || !e.repair.restoreFailed):
		return p.restore(e, int(e.stripe.Data), maxRestores)
	case readable && (neverFilled || p.cfg.RecoverySource == FromParity):
		return p.restore(e, 0, maxRestores)
	case readable && p.prefersRestore(e, columns):
		begun := p.restore(e, 0, maxRestores)
		if begun {
			return true
		}
	}
	if p.budget.has(p.now, requests) {
		return p.fill(e, columns, open)
	}
	if readable && p.cfg.RecoverySource == FromBoth && p.cannotWait(e) && p.hasCallsToSpare() {
		return p.restore(e, 0, maxRestores/2)
	}
	return false
}

// cannotWait reports whether a stripe is worth a restore, which costs several times as much as a fill. It is
// if it has no column to spare, or if the budget will not get through the line soon.
func (p *Pool) cannotWait(e *entry) bool {
	return e.held() <= int(e.stripe.Data) || float64(p.backlog.queued) > p.budget.rate()*shortLine.Seconds()
}

// hasCallsToSpare reports whether the shard is a quarter below the platform's limit. A fill
// wakes one instance and a restore a whole stripe's, which users at a peak need more.
func (p *Pool) hasCallsToSpare() bool {
	p.calls.advance(p.now)
	return p.calls.total < p.cfg.Calls*3/4
}

// noteCalls counts instances that someone is about to wake.
func (p *Pool) noteCalls(n int) {
	p.calls.advance(p.now)
	p.calls.add(n)
}

// prefersRestore reports whether reading the stripe once from memory is the better
// way. A fill of a parity column reads the whole stripe too, from the bucket.
func (p *Pool) prefersRestore(e *entry, columns []uint8) bool {
	if p.cfg.RecoverySource == FromBucket || e.repair.restoreFailed {
		return false
	}
	moved := 0
	for _, column := range columns {
		moved++
		if column >= e.stripe.Data {
			moved += int(e.stripe.Data) - 1
		}
	}
	return e.repair.fillFailed || moved > int(e.stripe.Data)+len(columns)
}

func fillRequests(e *entry, columns []uint8) (n int) {
	for _, column := range columns {
		if column < e.stripe.Data {
			n++
		} else {
			n += e.stripe.SegmentCount()
		}
	}
	return n
}

func bytesToFill(c stripe.Chunk) int {
	if c.IsParity() {
		return c.Stripe.ChunkSize() * int(c.Stripe.Data)
	}
	return c.Stripe.ChunkSize()
}

func (p *Pool) fill(e *entry, columns []uint8, open []*instance) bool {
	busy := func(in *instance) bool { return in.fills >= fillsPerInstance || in.filling >= fillBytes }
	// Fills that go together share the wait for the bucket.
	inBatch := func(open []*instance, n int) []*instance { return p.dealInBatch(e, open, n) }
	chosen := p.acrossHosts(e, open, len(columns), busy, inBatch)
	for i, in := range chosen {
		p.addCopy(e, columns[i], in, false)
		p.budget.spend(fillRequests(e, columns[i:i+1]))
		in.fills++
		in.filling += bytesToFill(e.chunk(columns[i]))
		p.backlog.fills++
		p.do(Action{Kind: Fill, Instance: in.id, Chunk: e.chunk(columns[i]), Drop: in.takeDrops()})
	}
	return len(chosen) >= len(columns)
}

// filled takes in the result of an instance's try at rebuilding a chunk from the bucket.
func (p *Pool) filled(a Action, r Result) {
	p.backlog.fills--
	in := p.lookup(a.Instance)
	e := p.stripes[a.Chunk.Stripe.ID]
	if r.Outcome == Throttled {
		p.counters.Throttled++
		p.budget.slowDown(p.now)
	}
	if in == nil || in.id != a.Instance {
		return
	}
	in.fills--
	in.filling -= bytesToFill(a.Chunk)
	switch r.Outcome {
	case OK:
		p.counters.Filled++
		p.putStored(a.Chunk.Stripe, fleet.Holder{Column: a.Chunk.Column, Instance: a.Instance})
	case Throttled, Failed:
		if e != nil {
			p.dropCopies(e, func(c chunkCopy) bool { return c.on == in && !c.stored })
			e.repair.fillFailed = true
			e.repair.restoreFailed = false
			if p.now >= e.repair.retry.until { // fills that fail together count once
				e.repair.retry.fail(p.now, 100*time.Millisecond, 5*time.Minute)
			}
		}
	default:
		p.putFailed(e, in)
	}
	if e != nil {
		p.repairAfter(e, 0)
	}
}

func (p *Pool) restore(e *entry, requests, limit int) bool {
	if p.backlog.restores >= limit || requests > 0 && !p.budget.has(p.now, requests) {
		return false
	}
	p.budget.spend(requests)
	p.backlog.restores++
	e.repair.restoring = true
	p.do(Action{Kind: Restore, Chunk: e.chunk(0), started: p.now})
	return true
}

func (p *Pool) restored(a Action, r Result) {
	p.backlog.restores--
	switch r.Outcome {
	case OK:
		p.counters.Restored++
	case Throttled:
		p.counters.Throttled++
		p.budget.slowDown(p.now)
	}
	e := p.stripes[a.Chunk.Stripe.ID]
	if e == nil {
		return
	}
	e.repair.restoring = false
	e.repair.fillFailed = false
	e.repair.restoreFailed = r.Outcome != OK
	// The backoff also covers restores that succeed without getting anywhere.
	if slices.ContainsFunc(e.copies, func(c chunkCopy) bool { return c.stored && c.since >= a.started }) {
		e.repair.retry = backoff{}
	}
	e.repair.retry.fail(p.now, 100*time.Millisecond, 5*time.Minute)
	p.repairAfter(e, 0)
}

package admission

// This file keeps slow senders from holding the memory that others wait for.
//
// The problem: a stripe is given all its memory before it is received, and there is
// memory for about thirty. So thirty senders that stall would stop all writes.
//
// A pass that is being received is in one of three states:
//
//  1. On time. It has its memory.
//  2. Overdue. Its sender has kept it waiting for longer than receiveLimit. It keeps its
//     memory only for as long as nobody waits for any.
//  3. Evicted. Its writer keeps the stripe on disk. When all of it has arrived, the pass
//     waits for memory again.
//
// Eviction alone is too slow for a crowd: 1,000 stalled senders would each have to hold
// memory for receiveLimit, thirty at a time, with everyone else in line behind them. So
// while overdue stripes amount to a quarter of the memory, a stripe that would have to
// wait is evicted before it starts. A fast sender then pays for one copy through the
// disk's cache, and waits only behind stripes that have arrived in full.
//
// Those can be many seconds' worth too: a crowd may all finish at once, or each send one whole
// stripe and stop in the next. So such stripes go to the back of both lines; see penalty.
// A few at a time are boosted, so that prompt writers cannot keep them there for ever.
//
// See journal/slow-clients.md.

import (
	"cmp"
	"slices"
	"time"
)

// receiveLimit is how long a stripe may wait for its sender before it is overdue.
// See journal/slow-clients.md.
const receiveLimit = 500 * time.Millisecond

// markOverdue notes that a pass has reached receiveLimit, unless it has just arrived.
func (q *queue) markOverdue(p *Pass) {
	if p.received {
		return
	}
	p.slow = true
	q.reserve(p.writer.job, 0)
	q.overdueBytes += p.size
	if p.held > 0 {
		q.evictable[p] = true
	}
}

// markReceived notes that no more of a pass will arrive. It may be called again.
func (q *queue) markReceived(p *Pass) {
	if p.slow && !p.received {
		q.overdueBytes -= p.size
	}
	p.received = true
	delete(q.evictable, p)
}

// heldUpBySenders reports whether some stripes are overdue, and none waits for a turn.
func (q *queue) heldUpBySenders() bool { return q.overdueBytes > 0 && len(q.turns.waiting) == 0 }

// backedUp reports whether it is the bucket that writers wait for. That it seems slow is not
// enough, since one upload that hangs makes it seem so.
func (q *queue) backedUp(now time.Time) bool { return q.limiter.slow(now) && !q.heldUpBySenders() }

// crowded reports whether slow senders are what other writers would wait for. If it
// is the bucket, writers must be slowed rather than received.
func (q *queue) crowded(now time.Time) bool {
	return q.overdueBytes >= q.memory/4 && !q.backedUp(now)
}

// conditions is what a pass's penalty depends on.
type conditions struct{ backedUp, crowded, diskHasRoom bool }

func (q *queue) conditions(now time.Time) conditions {
	return conditions{backedUp: q.backedUp(now), crowded: q.crowded(now), diskHasRoom: q.diskHasRoom}
}

// penalty counts the reasons to serve a pass after others:
//
//  1. It was overdue.
//  2. There is a crowd of slow senders, and this may be one of them. Either it is the first of several
//     stripes: its sender may well stop in the next, and uploading it gives no client an answer. Or
//     nothing of it has arrived, and there is no disk on which to find out.
//
// When the bucket is slow neither counts, since the usual order is what turns its bandwidth
// into whole objects.
func (p *Pass) penalty(c conditions) (count int) {
	if p.boosted {
		return 0
	}
	if p.slow && !c.backedUp {
		count++
	}
	firstOfSeveral := p.writer.left > p.size
	untried := !p.received && !c.diskHasRoom
	if c.crowded && !p.writer.job.begun && (firstOfSeveral || untried) {
		count++
	}
	return count
}

// boostStarved lifts the penalty of the oldest stripes that have arrived and have waited long, until
// those have a quarter of the limit.
func (q *queue) boostStarved(now time.Time) {
	c := q.conditions(now)
	passedOver := func(p *Pass) bool { return p.received && p.waitedLong && p.penalty(c) > 0 }
	for q.boostedBytes < q.limit(now)/4 {
		var oldest *Pass
		for _, l := range []*line{&q.room, &q.turns} {
			for _, p := range l.waiting {
				if passedOver(p) && (oldest == nil || p.since.Before(oldest.since)) {
					oldest = p
				}
			}
		}
		if oldest == nil {
			return
		}
		oldest.boosted = true
		q.boostedBytes += oldest.size
	}
}

// endBoost makes room for the next. It may be called for any pass, and again.
func (q *queue) endBoost(p *Pass) {
	if p.boosted {
		p.boosted = false
		q.boostedBytes -= p.size
	}
}

// choose returns the eligible pass that is next in a line, or nil.
//
// The usual order is work that has begun, and then the oldest. While the bucket keeps up, those
// that have waited long come before both. Passes with a penalty come
// after all others, and among them the newest is first: it is the least likely to belong
// to the crowd.
func (q *queue) choose(now time.Time, l *line, eligible func(*Pass) bool) *Pass {
	keepingUp := q.limiter.keepingUp(now)
	c := q.conditions(now)
	order := func(a, b *Pass) int {
		aPenalty, bPenalty := a.penalty(c), b.penalty(c)
		switch {
		case aPenalty > 0 || bPenalty > 0:
			return cmp.Or(cmp.Compare(aPenalty, bPenalty), cmp.Compare(b.writer.job.number, a.writer.job.number))
		case !keepingUp || !a.waitedLong && !b.waitedLong:
			return a.writer.job.compare(b.writer.job)
		case a.waitedLong && b.waitedLong:
			return a.since.Compare(b.since)
		case a.waitedLong:
			return -1
		}
		return 1
	}
	p := l.next(eligible, order)
	if p == nil || p.penalty(c) == 0 {
		return p
	}
	// A crowd's small stripes must not keep slipping past a larger one that does not fit
	// yet. Work that has begun still may, since the larger one may be waiting for it to end.
	first := l.next(func(*Pass) bool { return true }, order)
	if p == first {
		return p
	}
	return l.next(func(p *Pass) bool { return p.writer.job.begun && eligible(p) }, order)
}

// evict returns the passes that must give their memory to those in line, and the passes
// in line that must start without any, which it takes out of the line.
func (q *queue) evict(now time.Time) (holders, waiters []*Pass) {
	if len(q.room.waiting) == 0 {
		return nil, nil
	}
	for p := range q.evictable {
		holders = append(holders, p)
	}
	clear(q.evictable)

	if !q.crowded(now) || !q.diskHasRoom {
		return holders, nil
	}
	q.room.waiting = slices.DeleteFunc(q.room.waiting, func(p *Pass) bool {
		if !p.received {
			waiters = append(waiters, p)
		}
		return !p.received
	})
	return holders, waiters
}

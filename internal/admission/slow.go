package admission

// This file keeps slow senders from holding the memory that others wait for.
//
// The problem: a stripe is given all its memory before it is received, and there is
// memory for about thirty. So thirty senders that stall would stop all writes.
//
// A pass that is being received is in one of three states:
//
//  1. On time. It has its memory.
//  2. Overdue. It has been receiving for longer than receiveLimit. It keeps its memory
//     only for as long as nobody waits for any.
//  3. Evicted. Its writer keeps the stripe on disk. When all of it has arrived, the pass
//     waits for memory again.
//
// Eviction alone is too slow for a crowd: 1,000 stalled senders would each have to hold
// memory for receiveLimit, thirty at a time, with everyone else in line behind them. So
// while overdue stripes amount to a quarter of the memory, a stripe that would have to
// wait is evicted before it starts. A fast sender then pays for one copy through the
// disk's cache, and waits only behind stripes that have arrived in full.
//
// See journal/slow-clients.md.

import (
	"slices"
	"time"
)

// receiveLimit is how long a stripe may take to arrive before it is overdue.
const receiveLimit = 500 * time.Millisecond

// markOverdue notes that a pass has reached receiveLimit, unless it has just arrived.
func (q *queue) markOverdue(p *Pass) {
	if p.received {
		return
	}
	p.slow = true
	p.writer.job.appetite = 0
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

func (p *Pass) onTime() bool { return !p.slow }

// yields reports whether a pass lets those that were on time go first, in either line. Slow
// senders may all finish at once, and would be older than everyone else. But when the bucket
// is slow, the usual order is what turns its bandwidth into whole objects.
func (q *queue) yields(now time.Time, p *Pass) bool { return p.slow && !q.window.slow(now) }

// evict returns the passes that must give their memory to those in line, and the passes
// in line that must start without any, which it takes out of the line.
func (q *queue) evict(now time.Time, diskHasRoom bool) (holders, waiters []*Pass) {
	if len(q.room.waiting) == 0 {
		return nil, nil
	}
	for p := range q.evictable {
		holders = append(holders, p)
	}
	clear(q.evictable)

	// When the bucket is what writers wait for, they must be slowed and not received.
	if q.overdueBytes < q.memory/4 || q.window.slow(now) || !diskHasRoom {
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

// Package pace decides the order in which bytes use one direction of a machine's link.
// A gateway has a Link for each direction, and an agent has one for what it receives.
//
// The problem: TCP shares a full link equally among connections, so a read of 10 MB that
// meets a hundred connections of large reads and writes gets a hundredth of it. The queue
// is in the kernel and the switch, where nothing knows which bytes are urgent.
//
// So everything that is about to move bytes first waits for its turn here, and turns are
// given no faster than the link carries them. The queue then forms in this package, which
// shares the link between users, and serves each user's earliest due first.
// For example, on a link of 3 GB/s:
//
//  1. A hundred senders wait, each with 1 MB that is due in 400 ms. They pass one every 0.3 ms.
//  2. A sender comes with 1 MB that is due now. It passes next, within 0.3 ms.
//  3. After 400 ms the first senders are overdue, and newer ones cannot pass them any more.
//
// A turn is over as soon as it is given. So a sender that then blocks on a slow client
// holds up nobody, and does not ask again until its client has caught up.
//
// The package guarantees that nobody waits while the link is idle, and that nobody starves.
// It serves speed alone: with too high a rate, the link is shared as if it were not there.
// See journal/the-peak.md.
package pace

import (
	"context"
	"sync"
	"time"

	"mayfly/internal/base/fair"
)

// countedShare is the most of a link's time that is set aside for bytes which take no turns.
// Those are uploads, which leave a gateway more than twice over, so only a flood of uploads
// that are never stored can sustain more. Counted in full, it would stop all turns. See journal/runs/fourth-review.md.
const countedShare = 0.5

// mostOverdue is the most lateness that counts for a turn. Readers who are seconds behind would
// otherwise hold up everybody else until all of them had finished. See journal/runs/fourth-review.md.
const mostOverdue = 500 * time.Millisecond

// lateBulkShare is the least of the link that is left to bulk transfers which are more than mostOverdue behind. See WaitPromptly.
const lateBulkShare = 1.0 / 8

// Link is one direction of a link. It is safe for concurrent use. A nil Link has no limit.
type Link struct {
	rate    float64
	burst   time.Duration
	counted float64 // see countedShare

	mu           sync.Mutex
	busyUntil    time.Time // when all the bytes that have had their turn will have passed
	countedUntil time.Time // the same for those that took no turn, had they only countedShare of the link
	waiting      fair.Queue[*turn]
	lateBulk     int64 // bytes of the waiting turns of Wait that came more than mostOverdue late
	timer        *time.Timer
}

type turn struct {
	due   time.Time
	bytes int64
	given chan struct{}
	// lateBulk is its part of Link.lateBulk.
	lateBulk int64
}

// New returns a link that carries rate bytes a second, or nil if rate is 0. Turns are given
// up to burst ahead of the link.
func New(rate float64, burst time.Duration) *Link {
	if rate == 0 {
		return nil
	}
	l := &Link{rate: rate, burst: burst, counted: countedShare, busyUntil: time.Now()}
	l.timer = time.AfterFunc(time.Hour, func() { l.update(func() {}) })
	l.timer.Stop()
	return l
}

// CountingUpTo replaces the countedShare of a new link, and returns that link.
func (l *Link) CountingUpTo(share float64) *Link {
	if l != nil {
		l.counted = share
	}
	return l
}

// Wait returns when it is the turn of so many bytes, or when ctx ends.
func (l *Link) Wait(ctx context.Context, due time.Time, bytes int64) { l.wait(ctx, due, bytes, false) }

// WaitPromptly is Wait for a turn of a small download.
//
// Transfers that are more than mostOverdue behind all count as equally late, and so take turns in rotation. A small
// download among hundreds of large ones would wait a whole round for each of its ten turns. So more of its
// lateness counts: as much as such a round can take. See journal/overload.md.
func (l *Link) WaitPromptly(ctx context.Context, due time.Time, bytes int64) {
	l.wait(ctx, due, bytes, true)
}

func (l *Link) wait(ctx context.Context, due time.Time, bytes int64, prompt bool) {
	if l == nil {
		return
	}
	t := &turn{due: due, bytes: bytes, given: make(chan struct{})}
	user := fair.UserOf(ctx)
	l.update(func() { l.enqueue(user, t, prompt) })
	select {
	case <-t.given:
	case <-ctx.Done():
		l.update(func() {
			removed := l.waiting.Remove(t)
			if removed {
				l.lateBulk -= t.lateBulk
			}
		})
	}
}

func (l *Link) enqueue(user fair.User, t *turn, prompt bool) {
	earliest := time.Now().Add(-mostOverdue)
	if prompt {
		earliest = earliest.Add(-timeFor(l.lateBulk, lateBulkShare*l.rate))
	}
	if !t.due.Before(earliest) {
		l.waiting.Push(user, t, t.due, t.bytes)
		return
	}
	if !prompt {
		t.lateBulk = t.bytes
		l.lateBulk += t.bytes
	}
	l.waiting.Push(user, t, earliest, t.bytes)
}

func timeFor(bytes int64, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// Backlog is how long the link needs for the turns that are waiting.
func (l *Link) Backlog() time.Duration {
	if l == nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return timeFor(l.waiting.Cost(), l.rate)
}

// AddWaits adds the turns that are waiting. A download takes many turns, one after another,
// so one that is overdue counts from when it was due.
func (l *Link) AddWaits(to fair.Waits) {
	if l != nil {
		l.update(func() { l.waiting.AddWaits(to) })
	}
	l.AddLateness(to)
}

// AddLateness is AddWaits without the time before a turn is due, in which any more urgent one would pass it.
func (l *Link) AddLateness(to fair.Waits) {
	if l != nil {
		l.update(func() {
			for user, next := range l.waiting.Heads() {
				to.Add(user.Name, next.due)
			}
		})
	}
}

// Count takes note of bytes that use the link without waiting for a turn, up to countedShare of it.
func (l *Link) Count(bytes int64) {
	if l == nil {
		return
	}
	l.update(func() {
		now := time.Now()
		if l.countedUntil.Sub(now) <= l.burst {
			l.countedUntil = extend(l.countedUntil, now, bytes, l.counted*l.rate)
			l.busyUntil = extend(l.busyUntil, now, bytes, l.rate)
		}
	})
}

// extend returns when bytes will have passed at a rate, if they come now to a link that is busy until then.
func extend(until, now time.Time, bytes int64, rate float64) time.Time {
	if until.Before(now) {
		until = now
	}
	return until.Add(timeFor(bytes, rate))
}

// update makes a change, and then gives all the turns that the link has room for.
func (l *Link) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	now := time.Now()
	for l.waiting.Len() > 0 {
		if early := l.busyUntil.Sub(now) - l.burst; early > 0 {
			l.timer.Reset(early)
			return
		}
		next := l.waiting.Pop()
		l.lateBulk -= next.lateBulk
		l.busyUntil = extend(l.busyUntil, now, next.bytes, l.rate)
		close(next.given)
	}
}

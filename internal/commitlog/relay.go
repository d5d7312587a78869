package commitlog

import (
	"context"
	"errors"
	"slices"
	"time"

	"mayfly/internal/catalog"
	"mayfly/internal/sleep"
)

// Two gateways that cannot reach each other both append, and a busy streak claims
// numbers sooner than its rival can learn that they are next. But every appender
// reaches the catalog. So the loser posts its commands there, the winner appends them
// with its own, and the loser finds their receipts.

const (
	pollEvery = 30 * time.Millisecond
	// A log that stands still for between one and two times quiet has no appender.
	quiet = 250 * time.Millisecond
	// A command is posted again after repostAfter, since the inbox may lose it.
	repostAfter = 500 * time.Millisecond
	// tenure is how long an appender serves the inbox after its last commit that did not come
	// from there. Without that limit, a relay would outlive the fault that began it.
	tenure = 2 * time.Second
	// An appender that wins maxUnread entries without managing to read the inbox may be
	// starving a rival, and stands back long enough for one to take over.
	maxUnread = 50
	standBack = 4 * quiet
)

var errUnread = errors.New("the inbox cannot be read")

// relay has a rival append the queue, for as long as the log moves. It reports
// whether it ended because nothing has been queued for a while.
func (a *appender) relay(ctx context.Context) (done bool) {
	a.wonAt.Store(nil)
	var last catalog.Head
	moved, needed, limit := time.Now(), time.Now(), quiet+jitter(quiet)
	for time.Since(moved) < limit {
		if !a.idle() {
			needed = time.Now()
		} else if time.Since(needed) > tenure {
			return true
		}
		if a.post(ctx) != nil || !sleep.For(ctx, pollEvery) || a.collectReceipts(ctx) != nil {
			return false
		}
		if head, err := a.Catalog.Head(ctx); err == nil && head != last {
			last, moved = head, time.Now()
		}
	}
	return false
}

// post puts the oldest requests that are due in the inbox, as many as fit an entry.
// Those that came from there are left to their senders.
func (a *appender) post(ctx context.Context) error {
	requests := a.take(maxQueued, maxQueuedBytes)
	var due []catalog.Command
	for i, size := 0, 0; i < len(requests) && len(due) < maxBatch && size < maxBatchBytes; i++ {
		if r := &requests[i]; !r.relayed && time.Since(r.posted) >= repostAfter {
			r.posted, due, size = time.Now(), append(due, r.Command), size+r.size
		}
	}
	if a.putBack(requests); len(due) == 0 {
		return nil
	}
	return a.Catalog.Post(ctx, due)
}

// noteWin keeps the inbox served after an entry of this appender's has been applied.
func (a *appender) noteWin(requests []request) {
	if slices.ContainsFunc(requests, func(r request) bool { return !r.relayed }) {
		a.wonAt.Store(new(time.Now()))
		a.unread.Add(1)
		signal(a.won)
	}
}

// serveInbox queues what rivals post, whenever this appender is the one that wins.
func (a *appender) serveInbox(ctx context.Context) {
	// What it finds after a break is thrown away: the sender may have given up long
	// ago, and its client gone on to change the same key. One that still waits posts again.
	for emptied := false; sleep.For(ctx, pollEvery); {
		if won := a.wonAt.Load(); won == nil || time.Since(*won) > tenure {
			emptied = false
			select {
			case <-a.won:
			case <-ctx.Done():
			}
			continue
		}
		expires := time.Now().Add(commitLimit)
		commands, more, err := a.Catalog.TakePosted(ctx)
		if emptied && len(commands) > 0 {
			go a.adopt(ctx, commands, expires)
		}
		if err == nil {
			emptied = emptied || !more
			a.unread.Store(0)
		}
	}
}

// adopt appends a rival's commands. It will find their receipts, or post them again.
func (a *appender) adopt(ctx context.Context, commands []catalog.Command, expires time.Time) {
	ctx, cancel := context.WithDeadline(ctx, expires)
	defer cancel()
	_, _ = a.submit(ctx, commands, true)
}

package commitlog

import (
	"context"
	"errors"
	"sync"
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
	// An appender that goes on winning for standBack, and maxUnread times, without managing to
	// read the inbox may be starving a rival. It stands back long enough for one to take over.
	standBack = 4 * quiet
	maxUnread = 5
)

var errUnread = errors.New("the inbox cannot be read")

// wins records when entries of this appender's, with commands that were not relayed, were applied.
type wins struct {
	news chan struct{}

	mu          sync.Mutex
	last        time.Time
	unread      int // since the inbox was last read
	firstUnread time.Time
}

func (w *wins) note() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.last = time.Now(); w.unread == 0 {
		w.firstUnread = w.last
	}
	w.unread++
	signal(w.news)
}

func (w *wins) recent() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.last) <= tenure
}

func (w *wins) deaf() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.unread > maxUnread && w.last.Sub(w.firstUnread) > standBack
}

func (w *wins) inboxRead() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unread = 0
}

func (w *wins) forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.last, w.unread = time.Time{}, 0
}

// relay has a rival append the queue, for as long as the log moves. It reports
// whether it ended because nothing has been queued for a while.
func (a *appender) relay(ctx context.Context) (done bool) {
	a.wins.forget()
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

// serveInbox queues what rivals post, whenever this appender is the one that wins.
func (a *appender) serveInbox(ctx context.Context) {
	// What it finds after a break is thrown away: the sender may have given up long
	// ago, and its client gone on to change the same key. One that still waits posts again.
	for emptied := false; sleep.For(ctx, pollEvery); {
		if !a.wins.recent() {
			emptied = false
			select {
			case <-a.wins.news:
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
			a.wins.inboxRead()
		}
	}
}

// adopt appends a rival's commands. It will find their receipts, or post them again.
func (a *appender) adopt(ctx context.Context, commands []catalog.Command, expires time.Time) {
	ctx, cancel := context.WithDeadline(ctx, expires)
	defer cancel()
	_, _ = a.submit(ctx, commands, true)
}

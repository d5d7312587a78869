package admission

import (
	"context"
	"sync"
	"time"
)

// SenderClock adds up the time for which a sender has kept the gateway waiting. A stripe is overdue
// by this clock, so that a gateway whose cores are full does not take its own slowness for that of
// its senders. The zero value is ready, and it is safe for concurrent use.
type SenderClock struct {
	mu    sync.Mutex
	total time.Duration
	since time.Time // zero while it is stopped
}

// Start says that the gateway begins to wait for the sender.
func (c *SenderClock) Start() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.since = time.Now()
}

// Stop ends that wait.
func (c *SenderClock) Stop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.total += time.Since(c.since)
	c.since = time.Time{}
}

func (c *SenderClock) elapsed() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.since.IsZero() {
		return c.total
	}
	return c.total + time.Since(c.since)
}

type senderKey struct{}

// WithSenderClock returns a context for a write whose sender is timed by clock. Without one, all the
// time that a stripe takes to arrive is the sender's.
func WithSenderClock(ctx context.Context, clock *SenderClock) context.Context {
	return context.WithValue(ctx, senderKey{}, clock)
}

func senderClock(ctx context.Context) *SenderClock {
	clock, ok := ctx.Value(senderKey{}).(*SenderClock)
	if !ok {
		clock = &SenderClock{}
		clock.Start()
	}
	return clock
}

// watchSender marks the pass as overdue once its sender has used up receiveLimit.
func (p *Pass) watchSender(clock *SenderClock) {
	limit := clock.elapsed() + receiveLimit
	gate := p.writer.gate
	gate.mu.Lock()
	defer gate.mu.Unlock()
	p.overdue = time.AfterFunc(receiveLimit, func() {
		gate.update(func(q *queue) {
			left := limit - clock.elapsed()
			if left <= receiveLimit/10 { // near enough, and it spares many short timers
				q.markOverdue(p)
			} else if !p.received {
				p.overdue.Reset(left)
			}
		})
	})
}

package agent

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"mayfly/internal/agent/crowdline"
	"mayfly/internal/protocol"
)

// crowdOfRequests is the number of requests, of any kind, above which nothing is read ahead. So many keep the link busy
// anyway, and their connections need the memory. With read-ahead on top, the garbage collector would run without a
// pause. See journal/runs/four-failed-runs.md.
const crowdOfRequests = 256

// lineAbove is the number of requests above which short downloads take turns. So many want twice the usual table, which a link of
// 25 Gbit/s takes a third of a second to carry.
const lineAbove = 128

// crowd counts what the requests under way hold.
type crowd struct {
	requests atomic.Int64
	tickets  atomic.Int64 // the bytes of large ones
	memory   allowances
	line     *crowdline.Line
}

// crowded reports whether there are too many requests, or tickets, for any to read ahead.
func (c *crowd) crowded() bool {
	return c.requests.Load() > crowdOfRequests || c.tickets.Load() > c.memory.tickets
}

// holdTicket counts a large ticket until release is called.
func (c *crowd) holdTicket(size int64) (release func(), fits bool) {
	held := c.tickets.Add(size)
	return func() { c.tickets.Add(-size) }, held <= c.memory.tickets+c.memory.spare
}

// A turn is a download's place in the crowd's line. It is nil if the download has needed none. It is for one goroutine.
type turn struct {
	leave func() // nil once it has ended
}

// awaitTurn returns when a download of the bytes [from, to) of a path may start. A long one needs no turn, since it would
// outlast that, and neither does one that is too short for a plan.
func (c *crowd) awaitTurn(ctx context.Context, path string, from, to int64) *turn {
	if length := to - from; c.requests.Load() <= lineAbove || length < protocol.LeastPlanned || length > protocol.LongestShort {
		return nil
	}
	return &turn{c.line.Enter(ctx, crowdline.Download{Object: path, From: from, To: to})}
}

func (t *turn) lasts() bool { return t != nil && t.leave != nil }

func (t *turn) end() {
	if t.lasts() {
		t.leave()
		t.leave = nil
	}
}

// awaitClientInCrowd puts off the rest of a narrowed download until its client takes more. A gateway would fetch a stripe or
// more for it, and a crowd of clients that have stopped would so double the work.
func (d *download) awaitClientInCrowd(client net.Conn) error {
	if !d.crowd.crowded() {
		return nil
	}
	began := time.Now()
	defer func() { d.waited += time.Since(began) }()
	return awaitRoom(client)
}

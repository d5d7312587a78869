package agent

import "sync/atomic"

// crowdOfRequests is the number of requests, of any kind, above which nothing is read ahead. So many keep the link busy
// anyway, and their connections need the memory. With read-ahead on top, the garbage collector would run without a
// pause. See journal/runs/four-failed-runs.md.
const crowdOfRequests = 256

// crowd counts what the requests under way hold.
type crowd struct {
	requests atomic.Int64
	tickets  atomic.Int64 // the bytes of large ones
	memory   allowances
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

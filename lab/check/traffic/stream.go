package traffic

import (
	"context"

	"mayfly/lab/check/history"
)

// streamSize is over twice what an agent asks for at once.
const streamSize = 256 * miB

// startStream starts the client of Config.Stream. It writes one long object, and then reads it
// without a break, through the first agent if there is one.
//
// On loopback a block takes milliseconds, so a fault hardly ever meets one of the other clients'
// half way. With gateways whose links are slow, it always meets some of this one's.
func (t *Traffic) startStream(ctx context.Context) {
	c, op, written := t.newClient(0), history.Op{Key: history.StreamKey}, false
	t.repeat(func() history.Op {
		if written {
			return c.get(ctx, op, span{}, nil)
		}
		put := c.put(ctx, op, streamSize)
		written = put.Outcome == history.Done
		return put
	})
}

package agent

// This file shares the link on which this machine sends.
//
// The problem: a few relays or uploads fill the queue in front of that link. The requests and acknowledgements
// of this machine's own downloads wait in the same queue, or are dropped from it, so a small download crawls
// although nothing else comes in. And a small block that is being relayed gets only one connection's share.
//
// So relays and uploads wait for turns, which are given just under the link's speed, and that queue stays
// empty. Small downloads' blocks go first, then uploads, and then the larger downloads'. See journal/relays.md.

import (
	"context"
	"time"

	"mayfly/internal/base/pace"
)

const (
	sendShare   = 0.93
	sendBurst   = time.Millisecond // it covers a timer that is late
	uploadSlack = 50 * time.Millisecond
)

func newOutlet(gbit float64) *pace.Link { return pace.New(sendShare*gbit*1e9/8, sendBurst) }

// pacedBody is a gateway's connection, for the body of an upload.
type pacedBody struct {
	ctx    context.Context
	outlet *pace.Link
	conn   *conn
}

func (b pacedBody) Write(p []byte) (int, error) {
	if !b.conn.local {
		b.outlet.Wait(b.ctx, time.Now().Add(uploadSlack), int64(len(p)))
	}
	return b.conn.Write(p)
}

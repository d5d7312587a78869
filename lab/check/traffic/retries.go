package traffic

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mayfly/lab/check/history"
)

const (
	retriersPerEndpoint = 8
	// readTimeout is when a retrier gives up on a gateway. It waits for an agent, which gives up for it.
	readTimeout = 2 * time.Second
	retrierRest = 50 * time.Millisecond

	quittersPerEndpoint = 4
	// One in hastyOdds of a quitter's writes is given up within hastyTimeout, which is about as
	// long as a write takes. So writes are abandoned at every step, also while nothing is at fault.
	hastyOdds    = 32
	hastyTimeout = 150 * time.Millisecond
)

var errGaveUp = errors.New("the client's own timeout")

// retrier is a caller whose SDK repeats a write until it succeeds, so that it sees no errors.
// It is the only writer of its key.
type retrier struct {
	*client
	prefix string // of its keys
	keys   int    // that it has left behind
	exists bool
}

func (t *Traffic) startRetriers(ctx context.Context) {
	t.startRetriersUnder(ctx, "")
	if t.config.Linked {
		t.startRetriersUnder(ctx, t.linkedPrefix())
	}
}

func (t *Traffic) startRetriersUnder(ctx context.Context, prefix string) {
	for i := range retriersPerEndpoint * len(t.gateways) {
		r := &retrier{client: t.newClient(i), prefix: prefix}
		t.repeat(func() history.Op { return r.turn(ctx) })
	}
	for i := range quittersPerEndpoint * len(t.gateways) {
		r := &retrier{client: t.newClient(i), prefix: prefix}
		t.repeat(func() history.Op { return r.quittersTurn(ctx) })
	}
}

// turn puts the key or deletes it. If that had to be repeated, an abandoned copy may still be on
// its way. The retrier then does the opposite and leaves the key for good, so that the audit
// finds whatever that copy has done.
func (r *retrier) turn(ctx context.Context) history.Op {
	sleep(r.running, retrierRest)
	last := r.toggle(ctx)
	if last.Try == 1 || last.Outcome != history.Done {
		return last
	}
	defer r.leaveKey()
	return r.toggle(ctx)
}

// quittersTurn is the turn of a caller that does not repeat a failed write. It at once sends a
// different one by any way in, repeats that until it succeeds, and leaves the key to the audit.
// While the log stands still, both writes wait for it together, and the later one must win.
func (r *retrier) quittersTurn(ctx context.Context) history.Op {
	sleep(r.running, retrierRest)
	first := ctx
	if r.random.IntN(hastyOdds) == 0 {
		var cancel context.CancelFunc
		first, cancel = context.WithTimeoutCause(ctx, time.Duration(r.random.Int64N(int64(hastyTimeout))), errGaveUp)
		defer cancel()
	}
	if last := r.try(first, r.send, r.nextWrite()); last.Outcome == history.Done {
		return last
	}
	home := r.gateway
	defer r.moveTo(home)
	defer r.leaveKey()
	r.moveTo(r.random.IntN(len(r.gateways)))
	r.exists = r.exists && r.random.IntN(2) == 0 // a PUT is followed by a DELETE, or by another PUT
	op := r.nextWrite()
	op.Instead = true
	return r.insist(ctx, r.send, op)
}

func (r *retrier) leaveKey() {
	r.keys++
	r.exists = false
}

func (c *client) moveTo(gateway int) { c.gateway, c.s3 = gateway, c.gateways[gateway] }

// nextWrite is the first try of a DELETE if the last write was a PUT, and else of a PUT.
func (r *retrier) nextWrite() history.Op {
	op := history.Op{Key: fmt.Sprintf("%sretried/%d/%d", r.prefix, r.id, r.keys), Try: 1}
	if !r.exists {
		op.Version = r.contents.fresh(r.between(16, 200*kiB), false)
	}
	r.exists = !r.exists
	return op
}

func (r *retrier) toggle(ctx context.Context) history.Op { return r.insist(ctx, r.send, r.nextWrite()) }

// sender makes one request for a call.
type sender func(context.Context, history.Op) history.Op

func (r *retrier) insist(ctx context.Context, send sender, op history.Op) history.Op {
	for ; ; op.Try++ {
		last := r.try(ctx, send, op)
		if last.Outcome.Succeeded() || r.running.Err() != nil {
			return last
		}
		sleep(r.running, backoff)
	}
}

func (r *retrier) send(ctx context.Context, op history.Op) history.Op {
	if op.Version.Exists() {
		return r.putVersion(ctx, op)
	}
	return r.delete(ctx, op)
}

// try sends one request. After a failure without an agent, it moves to the next gateway, as DNS might have it.
func (r *retrier) try(ctx context.Context, send sender, op history.Op) history.Op {
	if r.gateway < r.agents {
		return send(ctx, op)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, readTimeout, errGaveUp)
	defer cancel()
	op = send(ctx, op)
	if !op.Outcome.Succeeded() {
		r.moveTo(max((r.gateway+1)%len(r.gateways), r.agents))
	}
	return op
}

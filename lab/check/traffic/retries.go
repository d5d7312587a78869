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
)

var errGaveUp = errors.New("the client's own timeout")

// retrier is a caller whose SDK repeats a write until it succeeds, so that it sees no errors.
// It is the only writer of its key.
type retrier struct {
	*client
	keys   int // that it has left behind
	exists bool
}

func (t *Traffic) startRetriers(ctx context.Context) {
	for i := range retriersPerEndpoint * len(t.gateways) {
		r := &retrier{client: t.newClient(i)}
		t.repeat(func() history.Op { return r.turn(ctx) })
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
	last = r.toggle(ctx)
	r.keys++
	r.exists = false
	return last
}

func (r *retrier) toggle(ctx context.Context) history.Op {
	op := history.Op{Key: fmt.Sprintf("retried/%d/%d", r.id, r.keys)}
	send := r.delete
	if !r.exists {
		op.Version = r.contents.fresh(r.between(16, 200*kiB), false)
		send = r.putVersion
	}
	r.exists = !r.exists
	for op.Try = 1; ; op.Try++ {
		last := r.try(ctx, op, send)
		if last.Outcome == history.Done || r.running.Err() != nil {
			return last
		}
		sleep(r.running, backoff)
	}
}

// try sends one request. After a failure without an agent, it moves to the next gateway, as DNS might have it.
func (r *retrier) try(ctx context.Context, op history.Op, send func(context.Context, history.Op) history.Op) history.Op {
	if r.gateway < r.agents {
		return send(ctx, op)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, readTimeout, errGaveUp)
	defer cancel()
	op = send(ctx, op)
	if op.Outcome != history.Done {
		r.gateway = max((r.gateway+1)%len(r.gateways), r.agents)
		r.s3 = r.gateways[r.gateway]
	}
	return op
}

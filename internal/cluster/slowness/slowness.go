// Package slowness lets a node find out that it is far slower than its peers.
//
// A dead node is soon replaced. One that runs for a tenth of the time, or sits behind a bad
// link, still answers every probe, and delays everybody who depends on it. So each node
// keeps making small calls to another, and notes the longest delay of each second. That
// is measured from when a call was due, so it includes time in which the process did not run.
// A node whose delay is long asks its peers for theirs, and compares. If they are late too, as
// under overload, it is not slow.
//
// A node judges only itself, so nodes cannot evict each other. No answer to a client depends
// on the verdict. See journal/slow-nodes.md.
package slowness

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"mayfly/internal/base/sleep"
)

const (
	round = time.Second
	// meanGap is the pause between two pings. It varies, so that it cannot keep in step with periodic stalls.
	meanGap = 50 * time.Millisecond
	// callLimit bounds a ping, and the question to the peers.
	callLimit = time.Second
	mostPings = 3
)

// Node is what a Watch needs of the node that it watches.
type Node interface {
	// Ping makes a small call to one of the other nodes. The watch raises choice after a ping that was
	// late or failed, and the node must then call another.
	Ping(ctx context.Context, choice int) error
	// PeerDelays returns the Delay of some nodes of the same kind, leaving out those that do not answer.
	PeerDelays(ctx context.Context) []time.Duration
	// Saturated reports whether the node's own work fills its machine. Such a node is overloaded and not
	// slow: it would be quick as soon as it gave its work away, and slow again when that came back.
	Saturated() bool
	// Starved reports whether the node got far less of the processor time that it wanted than its peers did. See Steal.
	Starved(ctx context.Context) bool
	// SetSlow is called when the verdict changes.
	SetSlow(slow bool)
}

// Watch measures one node. The zero value is ready.
type Watch struct{ delay atomic.Int64 }

// Delay is the longest that a ping was late in the last second or two.
func (w *Watch) Delay() time.Duration { return time.Duration(w.delay.Load()) }

// Run judges the node once a second, until ctx ends.
func (w *Watch) Run(ctx context.Context, node Node, logger *slog.Logger) {
	var v verdict
	for choice := 0; ; {
		own := w.measureRound(ctx, node, &choice)
		if ctx.Err() != nil {
			return
		}
		starved := withinLimit(ctx, node.Starved)
		late := starved || own > harmless && !node.Saturated() && standsOut(own, withinLimit(ctx, node.PeerDelays))
		wasSlow := v.slow
		v.note(late)
		if v.slow == wasSlow {
			continue
		}
		node.SetSlow(v.slow)
		if v.slow {
			logger.Warn("this node is far slower than its peers, and leaves its work to them", "delay", own, "starved_by_hypervisor", starved)
		} else {
			logger.Info("this node is as quick as its peers again")
		}
	}
}

func (w *Watch) measureRound(ctx context.Context, node Node, choice *int) (worst time.Duration) {
	for began := time.Now(); time.Since(began) < round && ctx.Err() == nil; {
		due := time.Now().Add(meanGap/2 + rand.N(meanGap))
		sleep.For(ctx, time.Until(due))
		overslept := time.Since(due)
		delay := overslept + roundTrip(ctx, node, choice)
		worst = max(worst, delay)
		w.delay.Store(int64(max(worst, w.Delay())))
	}
	w.delay.Store(int64(worst))
	return worst
}

// roundTrip times a ping. If that is late or fails, it may be the other node's fault, so the
// quickest of a few counts, each to another node. The last of those is the first choice next time.
func roundTrip(ctx context.Context, node Node, choice *int) time.Duration {
	quickest := callLimit
	for range mostPings {
		began := time.Now()
		call, cancel := context.WithTimeout(ctx, callLimit)
		err := node.Ping(call, *choice)
		cancel()
		if err == nil {
			quickest = min(quickest, time.Since(began))
		}
		if quickest <= harmless/peerFactor {
			break
		}
		*choice++
	}
	return quickest
}

func withinLimit[T any](ctx context.Context, askPeers func(context.Context) T) T {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	return askPeers(ctx)
}

package slowness

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/sleep"
)

// trouble says how long a node holds up a call that meets it so long after the start.
type trouble func(at time.Duration) time.Duration

func none(time.Duration) time.Duration { return time.Millisecond }

// delayed holds up every call at the times for which during holds. A process that is stopped cannot be
// played on a fake clock, so the end-to-end tests have that.
func delayed(during func(at time.Duration) bool) trouble {
	return func(at time.Duration) time.Duration {
		if !during(at) {
			return none(at)
		}
		return 100*time.Millisecond + rand.N(100*time.Millisecond)
	}
}

func between(from, to time.Duration) func(time.Duration) bool {
	return func(at time.Duration) bool { return at >= from && at < to }
}

type node struct {
	watch     Watch
	trouble   trouble
	saturated bool
	starved   bool
	start     time.Time
	peers     []*node
	changes   []time.Duration // the first is to slow
}

func (n *node) Ping(ctx context.Context, choice int) error {
	sleep.For(ctx, n.trouble(time.Since(n.start)))
	if i := choice % (len(n.peers) + 1); i < len(n.peers) { // or else a node of another kind
		sleep.For(ctx, n.peers[i].trouble(time.Since(n.start)))
	}
	return ctx.Err()
}

func (n *node) PeerDelays(context.Context) (delays []time.Duration) {
	for _, peer := range n.peers {
		delays = append(delays, peer.watch.Delay())
	}
	return delays
}

func (n *node) Starved(context.Context) bool { return n.starved }

func (n *node) Saturated() bool { return n.saturated }
func (n *node) SetSlow(bool)    { n.changes = append(n.changes, time.Since(n.start)) }

// play watches the nodes for three minutes of a fake clock.
func play(t *testing.T, nodes ...*node) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		var watches sync.WaitGroup
		for i, n := range nodes {
			n.start = time.Now()
			n.peers = slices.Concat(nodes[i+1:], nodes[:i])
			watches.Go(func() { n.watch.Run(ctx, n, slog.New(slog.DiscardHandler)) })
		}
		watches.Wait()
	})
}

func expectNoVerdict(t *testing.T, nodes ...*node) {
	t.Helper()
	for i, n := range nodes {
		if len(n.changes) > 0 {
			t.Errorf("the verdict on node %d of %d changed at %v", i, len(nodes), n.changes)
		}
	}
}

func TestOnlyTheSlowNodeIsJudgedSlowAndItComesBack(t *testing.T) {
	const from, to = 20 * time.Second, 80 * time.Second
	for size := 2; size <= 5; size++ {
		nodes := []*node{{trouble: delayed(between(from, to))}}
		for len(nodes) < size {
			nodes = append(nodes, &node{trouble: none})
		}
		play(t, nodes...)
		if c := nodes[0].changes; len(c) != 2 || !between(from, from+6*time.Second)(c[0]) || !between(to, to+15*time.Second)(c[1]) {
			t.Errorf("of %d nodes, the verdict on the slow one changed at %v", size, c)
		}
		expectNoVerdict(t, nodes[1:]...)
	}
}

func TestNobodyIsSlowIf(t *testing.T) {
	always := delayed(between(0, time.Hour))
	overloaded := func(time.Duration) time.Duration { return 20*time.Millisecond + rand.N(100*time.Millisecond) }
	pausedOnce := func(at time.Duration) time.Duration {
		if between(time.Minute, time.Minute+time.Second)(at) {
			return time.Second
		}
		return none(at)
	}
	for name, nodes := range map[string][]*node{
		"all are overloaded":         {{trouble: overloaded}, {trouble: overloaded}, {trouble: overloaded}},
		"most are slow":              {{trouble: always}, {trouble: always}, {trouble: none}},
		"it has no peer":             {{trouble: always}},
		"its own work fills it":      {{trouble: always, saturated: true}, {trouble: none}},
		"it was only paused a while": {{trouble: pausedOnce}, {trouble: none}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodes...)
			expectNoVerdict(t, nodes...)
		})
	}
}

func TestANodeThatKeepsTurningSlowStaysOut(t *testing.T) {
	fickle := &node{trouble: delayed(func(at time.Duration) bool { return at%(24*time.Second) < 8*time.Second })}
	play(t, fickle, &node{trouble: none}, &node{trouble: none})
	if len(fickle.changes) != 3 {
		t.Errorf("in eight spells of slowness it should leave, come back once, and leave for good, but the verdict changed at %v", fickle.changes)
	}
}

func TestASlowNodeDoesNotMakeItsBusyPeersLookSlowToo(t *testing.T) {
	busy := func(time.Duration) time.Duration { return rand.N(15 * time.Millisecond) }
	slow := &node{trouble: delayed(between(0, time.Hour))}
	play(t, slow, &node{trouble: busy}, &node{trouble: busy})
	if len(slow.changes) != 1 || slow.changes[0] > 6*time.Second {
		t.Errorf("the verdict changed at %v", slow.changes)
	}
}

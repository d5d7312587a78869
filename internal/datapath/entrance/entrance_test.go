package entrance

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/fair"
)

// gateway has one core, which serves in order of arrival.
type gateway struct {
	*Entrance
	cost          time.Duration
	writes        bool
	core          chan struct{}
	ready, served atomic.Int64
}

func newGateway(cost time.Duration) *gateway {
	g := &gateway{cost: cost, core: make(chan struct{}, 1)}
	g.Entrance = New(func() int { return 1 }, func() int { return int(g.ready.Load()) })
	return g
}

func (g *gateway) request(ctx context.Context, user string) time.Duration {
	began := time.Now()
	if !g.Allows(user) {
		g.Wait(fair.WithUser(ctx, fair.User{Name: user}), g.writes)
	}
	g.ready.Add(1)
	g.core <- struct{}{}
	g.ready.Add(-1)
	time.Sleep(g.cost)
	<-g.core
	g.served.Add(1)
	return time.Since(began)
}

func (g *gateway) flood(t *testing.T, clients int) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for range clients {
		running.Go(func() {
			for t.Context().Err() == nil {
				g.request(t.Context(), "greedy")
			}
		})
	}
}

func TestAFloodWaitsAtTheEntranceAndStillFillsTheCore(t *testing.T) {
	for _, cost := range []time.Duration{200 * time.Microsecond, 2 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(cost)
			g.request(t.Context(), "quiet")
			began := time.Now()
			g.flood(t, 1000)
			var longest time.Duration
			for time.Since(began) < 8*time.Second {
				time.Sleep(20 * time.Millisecond)
				longest = max(longest, g.request(t.Context(), "quiet"))
			}
			used := float64(g.served.Load()) * cost.Seconds() / time.Since(began).Seconds()
			if longest > 70*cost || used < 0.85 {
				t.Errorf("at %v each, the quiet user waited behind %d requests, and %.0f %% of the core was used", cost, longest/cost, 100*used)
			}
			waits := fair.Waits{}
			if g.AddWaits(waits); waits["greedy"] < 500*cost || waits["quiet"] > 0 {
				t.Errorf("the waits at the entrance are %v", waits)
			}
		})
	}
}

func TestAUserWhoIsAloneIsHeldOnlyOnceThousandsWait(t *testing.T) {
	for clients, held := range map[int]bool{200: false, 5000: true} {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(200 * time.Microsecond)
			g.request(t.Context(), "gone")
			time.Sleep(2 * userMemory)
			g.flood(t, clients)
			time.Sleep(3 * time.Second)
			waits := fair.Waits{}
			if g.AddWaits(waits); len(waits) > 0 != held {
				t.Errorf("%d clients wait %v", clients, waits)
			}
		})
	}
}

func TestNoRequestPassesItsUsersLineOnTheAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, cost = 200, 5 * time.Millisecond
		g := newGateway(cost)
		g.request(t.Context(), "quiet")
		g.flood(t, clients)
		time.Sleep(3 * time.Second)
		for range 3 {
			if took := g.request(t.Context(), "greedy"); took > clients*cost*3/2 {
				t.Fatalf("a request took %v, where all in turn take %v", took, clients*cost)
			}
		}
	})
}

func TestAFloodOfWritesWaitsAtTheEntranceThoughEachIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(4 * time.Millisecond)
		g.writes = true
		g.flood(t, 3000)
		time.Sleep(40 * time.Second)
		if inside := g.ready.Load(); inside > 750 {
			t.Errorf("%d writes wait inside, which is over 3 s of work", inside)
		}
	})
}

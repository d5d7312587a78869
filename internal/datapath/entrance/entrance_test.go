package entrance

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/sleep"
	"mayfly/internal/datapath/overload"
)

// gateway has one core, which serves in order of arrival. A read takes one step on it, and a write four.
type gateway struct {
	*Entrance
	cost                   time.Duration // of a step
	core                   chan struct{}
	ready, served, refused atomic.Int64
}

// newGateway returns one whose process gets that share of its core.
func newGateway(t *testing.T, cost time.Duration, share float64) *gateway {
	g := &gateway{cost: cost, core: make(chan struct{}, 1)}
	g.Entrance = New(func() int { return 1 }, func() int { return int(g.ready.Load()) })
	go func() {
		for sleep.For(t.Context(), overload.Period) {
			g.Look(overload.Period, time.Duration(share*float64(overload.Period)))
		}
	}()
	time.Sleep(time.Second)
	return g
}

func (g *gateway) request(ctx context.Context, user string, steps int) time.Duration {
	began := time.Now()
	leave := g.Enter(fair.WithUser(ctx, fair.User{Name: user}), steps > 1, false)
	if leave == nil {
		g.refused.Add(1)
		sleep.For(ctx, time.Second)
		return 0
	}
	defer leave()
	for range steps {
		g.ready.Add(1)
		g.core <- struct{}{}
		g.ready.Add(-1)
		time.Sleep(g.cost)
		<-g.core
	}
	g.served.Add(1)
	return time.Since(began)
}

// flood starts so many clients within a second.
func (g *gateway) flood(t *testing.T, clients, steps int) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i := range clients {
		running.Go(func() {
			time.Sleep(time.Second * time.Duration(i) / time.Duration(clients))
			for t.Context().Err() == nil {
				g.request(t.Context(), "greedy", steps)
			}
		})
	}
}

func TestAFloodWaitsAtTheEntranceAndStillFillsTheCore(t *testing.T) {
	for _, cost := range []time.Duration{200 * time.Microsecond, 2 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(t, cost, 1)
			began := time.Now()
			g.flood(t, 1000, 1)
			var longest time.Duration
			for time.Since(began) < 8*time.Second {
				time.Sleep(20 * time.Millisecond)
				longest = max(longest, g.request(t.Context(), "quiet", 1))
			}
			used := float64(g.served.Load()) * cost.Seconds() / time.Since(began).Seconds()
			if longest > 70*cost || used < 0.85 {
				t.Errorf("at %v each, the quiet user waited behind %d requests, and %.0f %% of the core was used", cost, longest/cost, 100*used)
			}
		})
	}
}

func TestNoRequestPassesItsUsersLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, cost = 150, 5 * time.Millisecond
		g := newGateway(t, cost, 1)
		g.request(t.Context(), "quiet", 1)
		g.flood(t, clients, 1)
		time.Sleep(3 * time.Second)
		for range 3 {
			if took := g.request(t.Context(), "greedy", 1); took < clients*cost*9/10 || took > clients*cost*11/10 {
				t.Fatalf("a request took %v, where all in turn take %v", took, clients*cost)
			}
		}
	})
}

func TestAFloodOfWritesIsRefusedAndWhatEntersIsQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t, time.Millisecond, 1)
		g.flood(t, 3000, 4)
		time.Sleep(10 * time.Second)
		if inside := g.ready.Load(); inside > 30 || g.refused.Load() == 0 || g.served.Load() < 2400 {
			t.Errorf("%d writes wait inside, %d were refused, and %d served", inside, g.refused.Load(), g.served.Load())
		}
	})
}

func TestOnAStarvedMachineNobodyIsRefusedAndAWriteIsNoLaterThanARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t, 7*time.Millisecond, 0.2)
		g.flood(t, 200, 1)
		time.Sleep(10 * time.Second)
		read, write := g.request(t.Context(), "greedy", 1), g.request(t.Context(), "greedy", 4)
		if g.refused.Load() > 0 || read < time.Second || write > read {
			t.Errorf("%d were refused; a read took %v, and a write %v", g.refused.Load(), read, write)
		}
	})
}

func TestOnAStarvedMachineNobodyWaitsLongForAPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t, 0, 0.2)
		g.ready.Store(1000)
		time.Sleep(time.Second)
		began := time.Now()
		for range 200 {
			go func() { g.Enter(t.Context(), false, false) }()
		}
		synctest.Wait()
		if g.Enter(t.Context(), false, false) == nil || time.Since(began) > patience+overload.Period {
			t.Errorf("it was answered after %v", time.Since(began))
		}
	})
}

func TestRequestsThatWaitForSomethingElseHoldNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t, time.Millisecond, 1)
		g.request(t.Context(), "quiet", 1)
		for range 1000 {
			g.Enter(fair.WithUser(t.Context(), fair.User{Name: "ada"}), true, false) // and its client stalls
		}
		g.ready.Store(1000) // bulk work fills the core
		time.Sleep(longestStay + overload.Period)
		for range leastPlaces {
			if began := time.Now(); g.Enter(fair.WithUser(t.Context(), fair.User{Name: "ada"}), false, false) == nil || time.Since(began) > 0 {
				t.Fatal("a request waited for stalled ones")
			}
		}
		gone, leave := context.WithTimeout(fair.WithUser(t.Context(), fair.User{Name: "ada"}), period)
		defer leave()
		if g.Enter(gone, false, false) != nil {
			t.Error("a request whose client has left was let in")
		}
	})
}

func TestWhoeverJoinsTheLineOfASheddingGatewayIsNotRefusedWhenItsRateDips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t, time.Millisecond, 1)
		g.flood(t, 3000, 1)
		time.Sleep(10 * time.Second)
		var late sync.WaitGroup
		var accepted atomic.Int64
		for range 100 {
			late.Go(func() {
				began := time.Now()
				leave := g.Enter(fair.WithUser(t.Context(), fair.User{Name: "greedy"}), false, false)
				if leave != nil {
					accepted.Add(1)
					leave()
				} else if waited := time.Since(began); waited > 0 {
					t.Errorf("a request was refused after %v", waited)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		g.core <- struct{}{}
		time.Sleep(1700 * time.Millisecond)
		<-g.core
		late.Wait()
		if accepted.Load() == 0 {
			t.Error("none joined the line")
		}
	})
}

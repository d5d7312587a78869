package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/simulation/replay"
	"mayfly/internal/object"
)

// These tests time commits on the fake clock: a bucket request takes 30 to 80 ms,
// a catalog write 2 to 8, and computing nothing.

// extra is what the witnessed way adds to a commit: its gateway reads the entry back.
func (w way) extra() time.Duration {
	if w == direct {
		return 0
	}
	return 80 * time.Millisecond
}

type waits struct {
	sorted []time.Duration
	failed int
}

func (w waits) quantile(q float64) time.Duration {
	return w.sorted[int(q*float64(len(w.sorted)-1))].Round(time.Millisecond)
}

func (w waits) String() string {
	return fmt.Sprintf("p50 %v, p99 %v, max %v, %d of %d failed", w.quantile(.5), w.quantile(.99), w.quantile(1), w.failed, len(w.sorted))
}

// load commits at random moments through the gateways from first on, while disturb runs.
func load(t *testing.T, tuning settings, perSecond, seconds, first int, disturb func(*world)) (w waits) {
	replay.Run(t, func(*testing.T) {
		h, dice := newHistory(newWorld(1, tuning)), rand.New(rand.NewPCG(1, 1))
		defer h.close()
		var mu sync.Mutex
		var running sync.WaitGroup
		running.Go(func() { disturb(h.world) })
		for range perSecond * seconds {
			time.Sleep(time.Duration(dice.ExpFloat64() * float64(time.Second) / float64(perSecond)))
			p := h.gateway(first + dice.IntN(gateways-first))
			running.Go(func() {
				start := time.Now()
				err := p.store.Delete(h.ctx, h.ref, "k", object.Condition{})
				mu.Lock()
				defer mu.Unlock()
				if w.sorted = append(w.sorted, time.Since(start)); err != nil {
					w.failed++
				}
			})
		}
		running.Wait()
	})
	slices.Sort(w.sorted)
	return w
}

func TestACommitWaitsForOneTripToTheBucketOrForTwoIfItIsWitnessed(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{5, 50, 1000} {
		for _, way := range []way{direct, witnessed} {
			w := load(t, settings{Way: way}, rate, max(3, 1000/rate), 0, func(*world) {})
			t.Logf("%4d a second, %v: %v", rate, way, w)
			if w.failed > 0 || w.quantile(.99) > 120*time.Millisecond+way.extra() {
				t.Errorf("at %d a second, %v: %v", rate, way, w)
			}
		}
	}
}

func entriesInThreeSeconds(t *testing.T, perSecond int) (entries uint64) {
	load(t, settings{Way: direct}, perSecond, 4, 0, func(w *world) {
		time.Sleep(3 * time.Second)
		kv, _ := w.catalogNow()
		head, _ := catalog.New(kv).Head(w.ctx)
		entries = head.Number
	})
	return entries
}

// The bill at the peak rests on this. About 130 of the peak's commands a second are urgent.
func TestABusyLogMakesFiftyEntriesASecond(t *testing.T) {
	t.Parallel()
	if entries := entriesInThreeSeconds(t, 200); entries < 140 || entries > 155 {
		t.Errorf("it made %d in 3 s", entries)
	}
}

// The lives of receipts and fences, which are counted in entries, rest on the upper limit.
func TestACrowdGetsAHundredEntriesASecond(t *testing.T) {
	t.Parallel()
	if entries := entriesInThreeSeconds(t, 2000); entries < 280 || entries > 300 {
		t.Errorf("it made %d in 3 s", entries)
	}
}

// One bucket request in a hundred takes 200 to 1,000 ms longer. Unhedged, each would delay
// all the commits behind it.
func TestASlowRequestDelaysTheCommitsBehindItLittle(t *testing.T) {
	t.Parallel()
	if !thorough {
		t.Skip("times 96,000 commits, so it runs without the race detector only")
	}
	for i, slow := range []float64{0, 0.01, 0.01} { // so that each rate meets slow requests in both ways
		for j, rate := range []int{5, 50, 150, 1000} {
			way := inTurn(i + j)
			var creates atomic.Int64
			var entries uint64
			seconds := max(20, 4000/rate)
			w := load(t, settings{Way: way}, rate, seconds, 0, func(w *world) {
				w.inject(func(_ *process, call string, dice *rand.Rand) fault {
					if strings.HasPrefix(call, "bucket create log/") {
						creates.Add(1)
					}
					if strings.HasPrefix(call, "bucket") && dice.Float64() < slow {
						time.Sleep(between(dice, 200*time.Millisecond, time.Second))
					}
					return none
				})
				time.Sleep(time.Duration(2*seconds) * time.Second)
				kv, _ := w.catalogNow()
				head, _ := catalog.New(kv).Head(w.ctx)
				entries = head.Number
			})
			price := float64(creates.Load()) / float64(entries)
			t.Logf("%v, %v slow, %4d a second: %v; %.1f PUTs a second, %.2f for each entry", way, slow, rate, w, float64(creates.Load())/float64(seconds), price)
			if w.failed > 0 || w.quantile(.99) > 180*time.Millisecond+way.extra() || price > 1.08 {
				t.Errorf("%v slow, %d a second: too slow or too dear", slow, rate)
			}
		}
	}
}

// only has the calls of one kind from one process meet a fault, for 6 s. They first hang for a time.
func only(from, call string, hang time.Duration) func(*world) {
	return func(w *world) {
		w.inject(func(p *process, name string, _ *rand.Rand) fault {
			if p.name == from && strings.HasPrefix(name, call) {
				time.Sleep(hang)
				return loseRequest
			}
			return none
		})
		time.Sleep(6 * time.Second)
		w.heal()
	}
}

// stallsUnderThreeSeconds times the commits of the gateways from first on, through each disturbance.
func stallsUnderThreeSeconds(t *testing.T, first int, disturbances map[string]func(*world)) {
	elections := 4 // they differ in length
	if !thorough {
		elections = 1
	}
	for name, disturb := range disturbances {
		var worst waits
		for i := range elections {
			w := load(t, settings{Way: inTurn(i)}, 200, 12, first, func(w *world) {
				time.Sleep(time.Second + time.Duration(i)*7*time.Millisecond)
				disturb(w)
			})
			if w.failed > 0 || w.quantile(1) > 3*time.Second {
				t.Errorf("%s: too slow: %v", name, w)
			}
			if i == 0 || w.quantile(1) > worst.quantile(1) {
				worst = w
			}
		}
		t.Logf("%s: %v", name, worst)
	}
}

func TestAFaultOfTheAppenderStallsTheOthersUnderThreeSeconds(t *testing.T) {
	t.Parallel()
	stallsUnderThreeSeconds(t, 0, map[string]func(*world){
		"killed": func(w *world) { w.leader().crash() },
		"paused": func(w *world) { w.leader().pause(6 * time.Second) },
		"paused briefly, and again": func(w *world) {
			w.leader().pause(850 * time.Millisecond)
			time.Sleep(time.Second)
			w.leader().pause(6 * time.Second)
		},
		"refused by the bucket":      only("member-0", "bucket", 0),
		"cut from the bucket":        only("member-0", "bucket", 10*time.Second),
		"refused only the log":       only("member-0", "bucket create log/", 0),
		"cut from the log alone":     only("member-0", "bucket create log/", 10*time.Second),
		"refused only the copies":    only("member-0", "bucket create log-copies/", 0),
		"cut from the other members": func(w *world) { w.leader().estrange(6 * time.Second) },
	})
}

func TestAFaultOfAFollowerOrAGatewayStallsTheOthersUnderThreeSeconds(t *testing.T) {
	t.Parallel()
	stallsUnderThreeSeconds(t, 1, map[string]func(*world){
		"a follower killed":        func(w *world) { w.member(1).crash() },
		"a follower paused":        func(w *world) { w.member(1).pause(6 * time.Second) },
		"a follower cut off":       func(w *world) { w.member(1).estrange(6 * time.Second) },
		"the first gateway killed": func(w *world) { w.gateway(0).crash() },
		"the first gateway paused": func(w *world) { w.gateway(0).pause(6 * time.Second) },
	})
}

// The catalog stalls for the length of an election, and the same member leads afterwards.
func TestAnElectionInTheCatalogStallsNobodyForThreeSeconds(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, 10 * time.Millisecond, 40 * time.Millisecond} { // of every call, on a busy machine
		for i, election := range []time.Duration{900 * time.Millisecond, 1200 * time.Millisecond} {
			w := load(t, settings{Way: inTurn(i)}, 300, 8, 0, func(w *world) {
				begins := time.Now().Add(time.Second)
				w.inject(func(_ *process, call string, dice *rand.Rand) fault {
					if since := time.Since(begins); since > 0 && strings.HasPrefix(call, "catalog") {
						time.Sleep(election - since)
					}
					time.Sleep(between(dice, 0, lag+1))
					return none
				})
			})
			if t.Logf("election %v, lag %v: %v", election, lag, w); w.failed > 0 || w.quantile(1) > 3*time.Second {
				t.Errorf("election %v, lag %v: too slow", election, lag)
			}
		}
	}
}

func TestABucketThatErrsNowAndThenFailsNoCommit(t *testing.T) {
	t.Parallel()
	for _, way := range []way{direct, witnessed} {
		w := load(t, settings{Way: way}, 200, 10, 0, func(w *world) {
			w.inject(func(_ *process, call string, dice *rand.Rand) fault {
				if strings.HasPrefix(call, "bucket") && dice.IntN(10) == 0 {
					return []fault{loseRequest, loseReply, landLate, stall}[dice.IntN(4)]
				}
				return none
			})
		})
		if t.Log(way, w); w.failed > 0 {
			t.Fail()
		}
	}
}

// An election ends with another leader, which must find out what the old one left in the log.
func TestAnElectionStallsEveryGatewayUnderThreeSeconds(t *testing.T) {
	t.Parallel()
	for election := 600 * time.Millisecond; election <= 1800*time.Millisecond; election += 100 * time.Millisecond {
		w := load(t, settings{Way: inTurn(int(election.Milliseconds() / 100))}, 200, 10, 0, func(w *world) {
			time.Sleep(time.Second)
			elected := time.Now().Add(election)
			w.inject(func(_ *process, call string, _ *rand.Rand) fault {
				if strings.HasPrefix(call, "catalog") {
					time.Sleep(time.Until(elected)) // the catalog's client waits it out
				}
				return none
			})
			time.Sleep(election)
			w.replace(w.leader(), noticeLimit)
		})
		if t.Logf("election of %v: %v", election, w); w.failed > 0 || w.quantile(1) > 3*time.Second {
			t.Errorf("election of %v: too slow", election)
		}
	}
}

// On a starved machine every call is slow.
func TestASlowAppenderFailsNoCommit(t *testing.T) {
	t.Parallel()
	for i, most := range []map[string]time.Duration{ // that is added to a call
		{"catalog": 500 * time.Millisecond},
		{"catalog": 800 * time.Millisecond},
		{"bucket": 1500 * time.Millisecond},
		{"catalog": 600 * time.Millisecond, "bucket": 600 * time.Millisecond, "forward": 600 * time.Millisecond},
		{"catalog": 300 * time.Millisecond, "bucket": 300 * time.Millisecond, "forward": 600 * time.Millisecond},
	} {
		w := load(t, settings{Way: inTurn(i + 1)}, 100, 30, 0, func(w *world) {
			time.Sleep(time.Second)
			w.inject(func(_ *process, call string, dice *rand.Rand) fault {
				callee, _, _ := strings.Cut(call, " ")
				time.Sleep(between(dice, 0, most[callee]+1))
				return none
			})
		})
		if t.Logf("%v: %v", most, w); w.failed > 0 {
			t.Errorf("%v: commits failed", most)
		}
	}
}

// An election must leave time for a slow commit before the fault, and another after it.
func stopAStarvedAppender(t *testing.T, way way, stops time.Duration) error {
	most := map[string]time.Duration{"catalog": 150 * time.Millisecond, "bucket": 150 * time.Millisecond, "forward": 250 * time.Millisecond}
	w := load(t, settings{Way: way}, 100, 8, 0, func(w *world) {
		w.inject(func(_ *process, call string, dice *rand.Rand) fault {
			callee, _, _ := strings.Cut(call, " ")
			time.Sleep(between(dice, 0, most[callee]+1))
			return none
		})
		time.Sleep(stops)
		w.leader().pause(6 * time.Second)
	})
	if t.Logf("%v, after %v: %v", way, stops, w); w.failed > 0 {
		t.Errorf("%v, after %v: commits failed", way, stops)
	}
	if w.quantile(1) > 3*time.Second {
		return fmt.Errorf("%v, after %v: too slow", way, stops)
	}
	return nil
}

// Every timing runs in both ways, since they differ by more than the margin.
func TestAStarvedAppenderThatStopsStallsTheOthersUnderThreeSeconds(t *testing.T) {
	t.Parallel()
	for _, way := range []way{witnessed, direct} {
		t.Run(way.String(), func(t *testing.T) {
			t.Parallel()
			for stops := 3 * time.Second; stops < 4*time.Second; stops += 125 * time.Millisecond {
				if err := stopAStarvedAppender(t, way, stops); err != nil {
					t.Error(err)
				}
			}
		})
	}
}

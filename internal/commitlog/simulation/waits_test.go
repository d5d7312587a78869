package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/commitlog"
	"mayfly/internal/object"
)

// These tests time commits on the fake clock: a bucket request takes 30 to 80 ms,
// a catalog write 2 to 8, and computing nothing.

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
func load(t *testing.T, tuning commitlog.Config, perSecond, seconds, first int, disturb func(*world)) (w waits) {
	synctest.Test(t, func(*testing.T) {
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

func TestACommitWaitsForOneTripToTheBucket(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{5, 50, 1000} {
		seconds := max(3, 1000/rate)
		serial := load(t, commitlog.Config{Depth: 1}, rate, seconds, 0, func(*world) {})
		piped := load(t, commitlog.Config{}, rate, seconds, 0, func(*world) {})
		t.Logf("%4d a second, one entry at a time: %v", rate, serial)
		t.Logf("%4d a second, pipelined:           %v", rate, piped)
		if piped.failed > 0 || piped.quantile(.99) > 120*time.Millisecond {
			t.Errorf("at %d a second: %v", rate, piped)
		}
	}
}

func TestAFaultOfTheAppenderStallsTheOthersUnderThreeSeconds(t *testing.T) {
	t.Parallel()
	only := func(from, call string, f fault) func(*world) {
		return func(w *world) {
			w.inject(func(p *process, name string, _ *rand.Rand) fault {
				if p.name == from && strings.HasPrefix(name, call) {
					return f
				}
				return none
			})
			time.Sleep(6 * time.Second)
			w.heal()
		}
	}
	for name, disturb := range map[string]func(*world){
		"killed": func(w *world) { w.gateway(0).crash() },
		"paused": func(w *world) { w.gateway(0).pause(6 * time.Second) },
		"paused briefly, and again": func(w *world) { // the first makes it look starved
			w.gateway(0).pause(850 * time.Millisecond)
			time.Sleep(time.Second)
			w.gateway(0).pause(6 * time.Second)
		},
		"cut from the bucket":  only("gateway-0", "bucket", loseRequest),
		"cut from the catalog": only("gateway-0", "catalog", loseRequest),
		"cut from one gateway": only("gateway-1", "forward", loseRequest),
	} {
		w := load(t, commitlog.Config{}, 200, 12, 1, func(w *world) {
			time.Sleep(time.Second)
			disturb(w)
		})
		if t.Logf("%s: %v", name, w); w.failed > 0 || w.quantile(1) > 3*time.Second {
			t.Errorf("%s: too slow", name)
		}
	}
}

// An election stalls the appender, which is alive. If the others take over
// from it, it must still get its own commits through.
func TestAnElectionInTheCatalogStallsNobodyForThreeSeconds(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, 10 * time.Millisecond, 40 * time.Millisecond} { // of every call, on a busy machine
		for _, election := range []time.Duration{900 * time.Millisecond, 1200 * time.Millisecond} {
			w := load(t, commitlog.Config{}, 300, 8, 0, func(w *world) {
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
	w := load(t, commitlog.Config{}, 200, 10, 0, func(w *world) {
		w.inject(func(_ *process, call string, dice *rand.Rand) fault {
			if strings.HasPrefix(call, "bucket") && dice.IntN(10) == 0 {
				return []fault{loseRequest, loseReply, landLate, stall}[dice.IntN(4)]
			}
			return none
		})
	})
	if t.Log(w); w.failed > 0 {
		t.Fail()
	}
}

// An election makes the appender look slow, so another gateway starts to append
// too. The first has nobody to pass its own commits to, and must not starve.
func TestAnElectionStallsEveryGatewayUnderThreeSeconds(t *testing.T) {
	t.Parallel()
	for election := 600 * time.Millisecond; election <= 1800*time.Millisecond; election += 100 * time.Millisecond {
		w := load(t, commitlog.Config{}, 200, 10, 0, func(w *world) {
			time.Sleep(time.Second)
			elected := time.Now().Add(election)
			w.inject(func(_ *process, call string, _ *rand.Rand) fault {
				if strings.HasPrefix(call, "catalog") {
					time.Sleep(time.Until(elected)) // the catalog's client waits it out
				}
				return none
			})
		})
		if t.Logf("election of %v: %v", election, w); w.failed > 0 || w.quantile(1) > 3*time.Second {
			t.Errorf("election of %v: too slow", election)
		}
	}
}

// On a starved machine the appender is slow, but a rival would be no faster, and
// each would undo the other's work.
func TestASlowAppenderFailsNoCommit(t *testing.T) {
	t.Parallel()
	for _, most := range []map[string]time.Duration{ // that is added to a call
		{"catalog": 500 * time.Millisecond},
		{"catalog": 800 * time.Millisecond},
		{"bucket": 1500 * time.Millisecond},
		{"catalog": 600 * time.Millisecond, "bucket": 600 * time.Millisecond, "forward": 600 * time.Millisecond},
		{"catalog": 300 * time.Millisecond, "bucket": 300 * time.Millisecond, "forward": 600 * time.Millisecond},
	} {
		w := load(t, commitlog.Config{}, 100, 30, 0, func(w *world) {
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

// The patience that a starved appender has earned must leave time for a commit before its
// fault and another after it, which are as slow.
func TestAStarvedAppenderThatStopsStallsTheOthersUnderThreeSeconds(t *testing.T) {
	t.Parallel()
	most := map[string]time.Duration{"catalog": 150 * time.Millisecond, "bucket": 150 * time.Millisecond, "forward": 250 * time.Millisecond}
	for stops := 3 * time.Second; stops < 4*time.Second; stops += 125 * time.Millisecond {
		w := load(t, commitlog.Config{}, 100, 8, 1, func(w *world) {
			w.inject(func(_ *process, call string, dice *rand.Rand) fault {
				callee, _, _ := strings.Cut(call, " ")
				time.Sleep(between(dice, 0, most[callee]+1))
				return none
			})
			time.Sleep(stops)
			w.gateway(0).pause(6 * time.Second)
		})
		if t.Logf("after %v: %v", stops, w); w.failed > 0 || w.quantile(1) > 3*time.Second {
			t.Errorf("after %v: too slow", stops)
		}
	}
}

// A gateway that cannot reach the others appends by itself for as long as that
// lasts, so there are two appenders.
func TestRivalAppendersStallNobodyForLong(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{30, 60, 150, 500} {
		w := load(t, commitlog.Config{}, rate, 12000/rate, 0, func(w *world) {
			w.inject(func(p *process, call string, dice *rand.Rand) fault {
				if p.name == "gateway-2" && strings.HasPrefix(call, "forward") {
					return loseRequest
				}
				time.Sleep(between(dice, 0, 10*time.Millisecond)) // separate, busy machines
				return none
			})
		})
		if t.Logf("%d a second: %v", rate, w); w.failed > 0 || w.quantile(1) > 2*time.Second { // the rest of 3 s is for segments
			t.Errorf("%d a second: too slow", rate)
		}
	}
}

func TestARivalBehindASlowCatalogStallsNobodyForThreeSeconds(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{60, 150} {
		w := load(t, commitlog.Config{}, rate, 6000/rate, 0, func(w *world) {
			w.inject(func(p *process, call string, dice *rand.Rand) fault {
				if p.name == "gateway-2" && strings.HasPrefix(call, "forward") {
					return loseRequest
				}
				if p.name == "gateway-0" && strings.HasPrefix(call, "catalog") {
					time.Sleep(between(dice, 0, 60*time.Millisecond))
				}
				return none
			})
		})
		if t.Logf("%d a second: %v", rate, w); w.failed > 0 || w.quantile(1) > 3*time.Second {
			t.Errorf("%d a second: too slow", rate)
		}
	}
}

// Its slow commits must not buy the silent gateways ahead of it more patience.
func TestAGatewayThatHearsNothingFromTheOthersFailsNoCommit(t *testing.T) {
	t.Parallel()
	w := load(t, commitlog.Config{}, 150, 60, 0, func(w *world) {
		w.inject(func(p *process, call string, dice *rand.Rand) fault {
			if p.name == "gateway-2" && strings.HasPrefix(call, "forward") {
				time.Sleep(10 * time.Second)
				return loseRequest
			}
			time.Sleep(between(dice, 0, 10*time.Millisecond))
			return none
		})
	})
	if t.Log("cut off silently:", w); w.failed > 0 || w.quantile(1) > 4*time.Second {
		t.Fail()
	}
}

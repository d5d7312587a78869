package simulation

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/catalog"
	"mayfly/internal/commitlog"
)

func forwardsAreLost(_ *process, call string, _ *rand.Rand) fault {
	if strings.HasPrefix(call, "forward") {
		return loseRequest
	}
	return none
}

func TestThreeRivalsStallNobodyForLong(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{3, 10, 60, 500} {
		w := load(t, commitlog.Config{}, rate, max(8, 1500/rate), 0, func(w *world) { w.inject(forwardsAreLost) })
		if t.Logf("%d a second: %v", rate, w); w.failed > 0 || w.quantile(1) > 2*time.Second {
			t.Errorf("%d a second: too slow", rate)
		}
	}
}

func TestAGatewayCutOffFromManyDoesNotWaitForEach(t *testing.T) {
	t.Parallel()
	w := load(t, commitlog.Config{}, 150, 20, 0, func(w *world) {
		w.inject(func(p *process, call string, _ *rand.Rand) fault {
			if p.name == "gateway-2" && strings.HasPrefix(call, "forward") {
				time.Sleep(10 * time.Second)
				return loseRequest
			}
			return none
		})
		w.strangers.Store(13)
	})
	if t.Log(w); w.failed > 0 || w.quantile(1) > 3*time.Second {
		t.Fail()
	}
}

// The first gateway joins a log that another is busy with, so it is the one that relays.
func TestARelayEndsWithTheFault(t *testing.T) {
	t.Parallel()
	var healed atomic.Bool
	var byOthers, byFirst atomic.Int64
	w := load(t, commitlog.Config{}, 200, 12, 0, func(w *world) {
		w.gateway(0).pause(2 * time.Second)
		w.inject(func(p *process, call string, _ *rand.Rand) fault {
			switch {
			case call == "forward 0" && !healed.Load():
				return loseRequest
			case strings.HasPrefix(call, "bucket create") && p.name == "gateway-0":
				byFirst.Add(1)
			case strings.HasPrefix(call, "bucket create"):
				byOthers.Add(1)
			}
			return none
		})
		time.Sleep(4 * time.Second)
		if byFirst.Load() > byOthers.Load()/4 {
			t.Errorf("the first gateway did not relay: it claimed %d numbers, and the others %d", byFirst.Load(), byOthers.Load())
		}
		healed.Store(true)
		time.Sleep(6 * time.Second)
		byOthers.Store(0)
	})
	if t.Log(w); w.failed > 0 || byOthers.Load() > 0 {
		t.Errorf("6 s after the fault, the others still claimed %d numbers", byOthers.Load())
	}
}

// A sender dies after posting, and its client goes on elsewhere.
func TestAnOldLetterIsThrownAway(t *testing.T) {
	h, err := inBubble(t, func() (*history, error) {
		h := newHistory(newWorld(1, commitlog.Config{}))
		defer h.close()
		h.do(0, request{put, 0, 1})
		time.Sleep(5 * time.Second)
		kv, _ := h.catalogNow()
		stale := catalog.Command{ID: catalog.CommandID{Nonce: [12]byte{1}}, Op: catalog.Delete{Bucket: h.ref, Key: "0"}}
		if err := catalog.New(kv).Post(h.ctx, []catalog.Command{stale}); err != nil {
			return h, err
		}
		h.do(0, request{put, 0, 2})
		time.Sleep(time.Second)
		return h, h.finish()
	})
	if err != nil {
		t.Fatalf("%v\n%v", err, h)
	}
}

// The first gateway is busy and cut from the others, whose commits alone are timed.
func TestAWinnerWithASecondFaultStallsNobodyForThreeSeconds(t *testing.T) {
	t.Parallel()
	oneIn := func(n int, prefix string, f fault) func(string, *rand.Rand) fault {
		return func(call string, dice *rand.Rand) fault {
			if strings.HasPrefix(call, prefix) && dice.IntN(n) == 0 {
				return f
			}
			return none
		}
	}
	for name, second := range map[string]func(string, *rand.Rand) fault{
		"its scans are lost":     oneIn(1, "catalog scan", loseRequest),
		"its scans stall":        oneIn(10, "catalog scan", stall),
		"it loses the bucket":    oneIn(1, "bucket", loseRequest),
		"it loses the catalog":   oneIn(1, "catalog", loseRequest),
		"the cut comes and goes": nil,
	} {
		for _, rates := range [][2]int{{20, 40}, {100, 40}, {10, 5}, {15, 5}, {25, 5}, {30, 5}, {35, 40}} {
			own, others := rates[0], rates[1]
			w := load(t, commitlog.Config{}, others, 30, 1, func(w *world) { cutAndBusy(w, own, second) })
			if t.Logf("%s, at %d a second: %v", name, own, w); w.failed > 0 || w.quantile(1) > 3*time.Second {
				t.Errorf("%s: too slow", name)
			}
		}
	}
}

// cutAndBusy commits through the first gateway for 30 s. Its second fault begins after
// 5 s; without one, the cut flickers.
func cutAndBusy(w *world, perSecond int, second func(string, *rand.Rand) fault) {
	var mended atomic.Bool
	begins := time.Now().Add(5 * time.Second)
	w.inject(func(p *process, call string, dice *rand.Rand) fault {
		switch {
		case call == "forward 0" && !mended.Load():
			time.Sleep(10 * time.Second)
			return loseRequest
		case p.name == "gateway-0" && second != nil && time.Now().After(begins):
			return second(call, dice)
		}
		return none
	})
	dice := rand.New(rand.NewPCG(2, 2))
	for range 30 * perSecond {
		time.Sleep(time.Duration(dice.ExpFloat64() * float64(time.Second) / float64(perSecond)))
		if second == nil && dice.IntN(2*perSecond) == 0 {
			mended.Store(!mended.Load())
		}
		first := w.gateway(0)
		go first.log.Commit(first.ctx, catalog.Delete{Key: "x"})
	}
}

// The first entries of a gateway that passes over a healthy appender must not stop both.
func TestANewRivalLeavesTheLogMoving(t *testing.T) {
	t.Parallel()
	for i := range 60 {
		w := load(t, commitlog.Config{}, 25+i, 6, 0, func(w *world) {
			cut := time.Now().Add(time.Second + time.Duration(i)*7*time.Millisecond)
			w.inject(func(p *process, call string, dice *rand.Rand) fault {
				if time.Now().After(cut) && p.name == "gateway-1" && strings.HasPrefix(call, "forward") {
					time.Sleep(7 * time.Second)
					return loseRequest
				}
				if strings.HasPrefix(call, "bucket") { // busy with uploads
					time.Sleep(between(dice, 0, 150*time.Millisecond+1))
				}
				return none
			})
		})
		if w.failed > 0 || w.quantile(1) > 2500*time.Millisecond { // the rest of 3 s is for segments
			t.Errorf("%d a second: %v", 25+i, w)
		}
	}
}

package simulation

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/stripe"
)

// A leader that is cut from the other members still reaches the bucket, and sends entries
// beside those of its successor.
func TestRivalAppendersStallNobodyForLong(t *testing.T) {
	t.Parallel()
	for i, c := range [][2]int{{3, 500}, {10, 150}, {30, 400}, {60, 200}, {150, 80}, {500, 24}} {
		rate, seconds := c[0], c[1]
		w := load(t, settings{Way: inTurn(i)}, rate, seconds, 0, func(w *world) {
			w.inject(func(_ *process, _ string, dice *rand.Rand) fault {
				time.Sleep(between(dice, 0, 10*time.Millisecond)) // separate, busy machines
				return none
			})
			estrangeEachLeader(w, 5*time.Second, seconds)
		})
		if t.Logf("%d a second: %v", rate, w); w.failed > 0 || w.quantile(1) > 2*time.Second { // the rest of 3 s is for segments
			t.Errorf("%d a second: too slow", rate)
		}
	}
}

// estrangeEachLeader cuts one leader after another from the other members, for so many seconds in all.
func estrangeEachLeader(w *world, cut time.Duration, seconds int) {
	for range time.Duration(seconds) * time.Second / (cut + 2*time.Second) {
		time.Sleep(time.Second)
		w.leader().estrange(cut)
		time.Sleep(cut + time.Second)
	}
}

func TestARivalBehindASlowCatalogStallsNobodyForThreeSeconds(t *testing.T) {
	t.Parallel()
	for i, rate := range []int{60, 150} {
		seconds := 6000 / rate
		w := load(t, settings{Way: inTurn(i)}, rate, seconds, 0, func(w *world) {
			w.inject(func(p *process, call string, dice *rand.Rand) fault {
				if p.host != nil && strings.HasPrefix(call, "catalog") {
					time.Sleep(between(dice, 0, 60*time.Millisecond))
				}
				return none
			})
			estrangeEachLeader(w, 6*time.Second, seconds)
		})
		if t.Logf("%d a second: %v", rate, w); w.failed > 0 || w.quantile(1) > 3*time.Second {
			t.Errorf("%d a second: too slow", rate)
		}
	}
}

// The leader is cut from the other members, and its successor has lost the bucket for 6 s. Only one member is then left
// to witness a write, so witnessed writes wait until the bucket is back.
func TestAWinnerWithASecondFaultStallsNobodyForThreeSeconds(t *testing.T) {
	t.Parallel()
	for name, hang := range map[string]time.Duration{"refused by the bucket": 0, "cut from the bucket": 10 * time.Second} {
		for _, rate := range []int{15, 20, 30, 35, 60, 75, 140} {
			for _, way := range []way{direct, witnessed} {
				w := load(t, settings{Way: way}, rate, 12, 0, func(w *world) {
					time.Sleep(time.Second)
					w.leader().estrange(10 * time.Second)
					only("member-1", "bucket", hang)(w)
				})
				limit, mayFail := 3*time.Second, 0
				if way == witnessed {
					limit += 6 * time.Second
					mayFail = 2 * rate // those of the fault's first seconds, for which it outlasts a commit's own limit
				}
				if t.Logf("%s, %v, at %d a second: %v", name, way, rate, w); w.failed > mayFail || w.quantile(1) > limit {
					t.Errorf("%s: too slow", name)
				}
			}
		}
	}
}

// The first entries of a new leader must not stop both it and the old one.
func TestANewRivalLeavesTheLogMoving(t *testing.T) {
	t.Parallel()
	var longest time.Duration
	for i := range 60 {
		w := load(t, settings{Way: inTurn(i)}, 25+i, 6, 0, func(w *world) {
			w.inject(func(_ *process, call string, dice *rand.Rand) fault {
				if strings.HasPrefix(call, "bucket") { // busy with uploads
					time.Sleep(between(dice, 0, 150*time.Millisecond+1))
				}
				return none
			})
			time.Sleep(time.Second + time.Duration(i)*7*time.Millisecond)
			w.leader().estrange(7 * time.Second)
		})
		longest = max(longest, w.quantile(1))
		if w.failed > 0 || w.quantile(1) > 2500*time.Millisecond { // the rest of 3 s is for segments
			t.Errorf("%d a second: %v", 25+i, w)
		}
	}
	t.Log("longest:", longest)
}

// The leader is cut off for about as long as an election takes, again and again.
func TestACutThatComesAndGoesStallsNobodyForThreeSeconds(t *testing.T) {
	t.Parallel()
	for i, rate := range []int{5, 15, 40, 140} {
		w := load(t, settings{Way: inTurn(i)}, rate, 30, 0, func(w *world) {
			dice := rand.New(rand.NewPCG(2, uint64(rate)))
			for range 8 {
				cut := between(dice, 300*time.Millisecond, 2*time.Second)
				w.leader().estrange(cut)
				time.Sleep(cut + between(dice, time.Second, 3*time.Second))
			}
		})
		if t.Logf("%d a second: %v", rate, w); w.failed > 0 || w.quantile(1) > 3*time.Second {
			t.Errorf("%d a second: too slow", rate)
		}
	}
}

func TestAnOldLeaderStopsAppending(t *testing.T) {
	t.Parallel()
	var byOld, byOthers atomic.Int64
	w := load(t, settings{Way: direct}, 200, 12, 0, func(w *world) {
		time.Sleep(time.Second)
		w.leader().pause(2 * time.Second)
		time.Sleep(3 * time.Second)
		w.inject(func(p *process, call string, _ *rand.Rand) fault {
			switch {
			case call == "catalog write" && p.name == "member-0":
				byOld.Add(1)
			case call == "catalog write":
				byOthers.Add(1)
			}
			return none
		})
	})
	if t.Log(w); w.failed > 0 || byOld.Load() > 0 || byOthers.Load() == 0 {
		t.Errorf("a second after it woke, the old leader made %d writes, and the others %d", byOld.Load(), byOthers.Load())
	}
}

// Only gateways can free the memory of instances, but it is the leader that applies entries.
func TestAGatewayHearsOfEachReleasedBlobOnce(t *testing.T) {
	var heard atomic.Int64
	h, err := inBubble(t, func() (*history, error) {
		h := newHistory(newWorld(1, settings{OnRelease: func(blobs []stripe.Blob) { heard.Add(int64(len(blobs))) }}))
		defer h.close()
		for gateway := range gateways {
			h.do(gateway, request{put, 0, byte(1 + 3*gateway)})
		}
		h.do(1, request{remove, 0, 0})
		return h, h.finish()
	})
	if err != nil || heard.Load() != gateways {
		t.Fatalf("heard of %d blobs, want %d: %v\n%v", heard.Load(), gateways, err, h)
	}
}

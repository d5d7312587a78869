package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/metadata/commitlog/simulation/replay"
)

var (
	seeds    = flag.Uint64("seeds", defaultSeeds, "how many seeds to run")
	onlySeed = flag.Uint64("seed", 0, "run this seed alone, and print its history")
)

func TestMain(m *testing.M) {
	if !thorough {
		// This keeps the race detector from crashing. In Go 1.26 all timers of one fake clock
		// share a context of the detector's, which two threads may then use at once (golang/go#78156).
		// One thread finds the same races, because the detector judges the order of events by their
		// synchronisation and not by their timing.
		runtime.GOMAXPROCS(1)
	}
	debug.SetGCPercent(1000) // runs are short and their heaps tiny; this halves the time
	m.Run()
}

// eager checkpoints and truncates at every chance, so that old numbers are free to be won again.
var eager = settings{CheckpointEvery: 1}

func (s settings) in(w way) settings {
	s.Way = w
	return s
}

// randomRun has clients race on two keys, under a mix of faults that the seed picks.
func randomRun(seed uint64) (*history, error) { return randomRunOf(seed, sendOnce) }

func randomRunOf(seed uint64, send sender) (*history, error) {
	const clients, requests = 4, 6
	dice := rand.New(rand.NewPCG(seed, 0))
	tuning := settings{Depth: 1 + dice.IntN(4), CheckpointEvery: 1 + dice.Uint64N(40), Way: wayOf(seed)}
	rate, kinds := dice.Float64()*0.12, dice.Perm(int(faultKinds))[:2+dice.IntN(4)]
	think := between(dice, 10*time.Millisecond, 2*time.Second)

	h := newHistory(newWorld(seed, tuning))
	h.send = send
	defer h.close()
	h.inject(func(p *process, _ string, dice *rand.Rand) fault {
		f := fault(kinds[dice.IntN(len(kinds))])
		if dice.Float64() >= rate || f == loseCatalog && (p.log.Log == nil && p.host == nil || dice.IntN(4) > 0) {
			return none // a catalog lost as often as a packet would never be rebuilt
		}
		return f
	})
	var running sync.WaitGroup
	for c := range clients {
		dice := rand.New(rand.NewPCG(seed, uint64(1+c)))
		running.Go(func() {
			// Each write of unknown fate doubles the checker's work, so a client stops after two.
			for i, unknown := 0, 0; i < requests && unknown < 2; i++ {
				time.Sleep(between(dice, 0, think))
				key := dice.IntN(keys)
				if !h.do(dice.IntN(gateways), request{verb(1 + dice.IntN(int(verbs)-1)), key, byte(1 + c*requests + i)}) {
					unknown++
					time.Sleep(time.Second)
				}
				h.do(dice.IntN(gateways), request{verb: get, key: key})
			}
		})
	}
	running.Wait()
	return h, h.finish()
}

func inBubble(t *testing.T, run func() (*history, error)) (h *history, err error) {
	replay.Run(t, func(*testing.T) { h, err = run() })
	return h, err
}

// tally guards against a pass in which nothing happened.
type tally struct {
	mu                sync.Mutex
	bitten            [faultKinds]int
	answered, unknown int
}

func (c *tally) add(h *history) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for f, n := range h.bitten {
		c.bitten[f] += n
	}
	for _, op := range h.operations {
		if op.Output.(reply).unknown {
			c.unknown++
		} else if op.Input.(request).verb != get {
			c.answered++
		}
	}
}

func TestSeeds(t *testing.T) {
	if *onlySeed != 0 {
		h, err := inBubble(t, func() (*history, error) { return randomRun(*onlySeed) })
		if t.Logf("\n%v", h); err != nil {
			t.Fatal(err)
		}
		return
	}
	var next atomic.Uint64
	var total tally
	passed := t.Run("workers", func(all *testing.T) {
		for w := range min(runtime.GOMAXPROCS(0), 8) {
			all.Run(fmt.Sprint(w), func(t *testing.T) {
				t.Parallel()
				for seed := next.Add(1); seed <= *seeds && !all.Failed(); seed = next.Add(1) {
					h, err := inBubble(t, func() (*history, error) { return randomRun(seed) })
					if total.add(h); err != nil {
						t.Fatalf("violation at seed %d: %v\n%v", seed, err, h)
					}
				}
			})
		}
	})
	t.Logf("%d writes answered, %d of unknown fate; calls by fault: %v", total.answered, total.unknown, total.bitten)
	if passed && (slices.Min(total.bitten[:]) == 0 || total.unknown == 0 || total.answered < 2*total.unknown) {
		t.Fatal("the runs were too tame, or too wild, to show anything")
	}
}

// TestEveryStepOfAWrite tries each fault at each call that one write causes,
// while another client overwrites and deletes the key behind it.
func TestEveryStepOfAWrite(t *testing.T) {
	t.Parallel()
	writes := []request{{put, 0, 10}, {put, 0, 12}, {create, 1, 10}, {remove, 0, 0}, {copyOver, 1, 0}}
	if !thorough {
		writes = writes[:1]
	}
	for i, write := range writes {
		// Gateway 0 uses the leader, and gateway 1 a follower.
		for via := range 2 {
			try := func(at nthCall, f fault) (made []nthCall) {
				h, err := inBubble(t, func() (*history, error) { return faultAt(at, f, inTurn(i+via), via, write, &made) })
				if err != nil {
					t.Fatalf("violation in %v through gateway %d, with fault %d at %v: %v\n%v", write, via, f, at, err, h)
				}
				return made
			}
			steps := try(nthCall{}, none)
			if all := fmt.Sprint(steps); !strings.Contains(all, "bucket create") || !strings.Contains(all, "catalog write") {
				t.Fatalf("%v took only these steps: %s", write, all)
			}
			for _, at := range steps {
				for f := loseRequest; f < faultKinds; f++ {
					if made := try(at, f); !slices.Contains(made, at) {
						t.Fatalf("%v never came to %v, only to %v", write, at, made)
					}
				}
			}
			t.Logf("%v through gateway %d: %d steps", write, via, len(steps))
		}
	}
}

// nthCall counts a process's calls of one kind. Its place among all calls would not
// name it, since those made in the same instant come in any order.
type nthCall struct {
	process, call string
	nth           int
}

func faultAt(at nthCall, f fault, way way, via int, write request, made *[]nthCall) (*history, error) {
	h := newHistory(newWorld(1, eager.in(way)))
	defer h.close()
	h.do(0, request{put, 0, 1})
	var mu sync.Mutex
	var writing sync.WaitGroup
	h.inject(func(p *process, call string, _ *rand.Rand) fault {
		mu.Lock()
		defer mu.Unlock()
		this := nthCall{p.name, call, 1}
		for slices.Contains(*made, this) {
			this.nth++
		}
		if *made = append(*made, this); this != at {
			return none
		}
		return f
	})
	writing.Go(func() { h.do(via, write) })
	time.Sleep(500 * time.Millisecond) // longer than an undisturbed write
	h.heal()
	for _, next := range []request{{get, write.key, 0}, {put, write.key, 2}, {get, write.key, 0}, {remove, write.key, 0}, {put, 1 - write.key, 4}} {
		h.do(2, next)
	}
	writing.Wait()
	return h, h.finish()
}

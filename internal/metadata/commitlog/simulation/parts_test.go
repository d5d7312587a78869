package simulation

import (
	"fmt"
	"math/rand/v2"
	"runtime"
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

// A part is staged, and its gateway dies before it sends the segment. The client lists it, completes the upload
// with it all the same, and then sends it again. Random runs seldom come to the second step.
func TestAStagedPartNeverArrives(t *testing.T) {
	replay.Run(t, func(t *testing.T) {
		h := newUploadHistory(newWorld(1, eager), 1)
		defer h.close()
		h.inject(func(p *process, call string, _ *rand.Rand) fault {
			if call == "bucket put " && p.log.Log != nil {
				time.Sleep(time.Second)
				return crashBefore
			}
			return none
		})
		h.request(1, partRequest{sendPart, 0, 1, 1})
		h.heal()
		kv, _ := h.catalogNow()
		if intents, _, _ := kv.Scan(h.ctx, catalog.Query{Range: catalog.Range{From: "i", To: "j"}, Limit: 1}); len(intents) == 0 {
			t.Fatal("the part was not staged")
		}
		h.request(2, partRequest{verb: listPart})
		h.request(2, partRequest{complete, 0, 1, 1})
		h.request(2, partRequest{sendPart, 0, 1, 2})
		if err := h.finishUploads(); err != nil {
			t.Fatalf("violation after the lost segment: %v\n%v", err, h)
		}
	})
}

// randomUploads has clients race on the parts of a few uploads, one upload after another, while
// garbage is collected and under a mix of faults that the seed picks.
func randomUploads(seed uint64, noPanel bool) (*uploadHistory, error) {
	const clients, uploads, requests = 3, 3, 3
	dice := rand.New(rand.NewPCG(seed, 0))
	tuning := settings{Depth: 1 + dice.IntN(4), CheckpointEvery: 1 + dice.Uint64N(40), Way: wayOf(seed), NoPanel: noPanel}
	rate, kinds := dice.Float64()*0.12, dice.Perm(int(faultKinds))[:2+dice.IntN(4)]
	think := between(dice, time.Millisecond, 300*time.Millisecond)

	h := newUploadHistory(newWorld(seed, tuning), uploads)
	defer h.close()
	stopCollecting := h.collectGarbage(between(dice, 50*time.Millisecond, time.Second), between(dice, time.Second, 5*time.Second))
	h.inject(func(p *process, call string, dice *rand.Rand) fault {
		f, likelihood := fault(kinds[dice.IntN(len(kinds))]), rate
		if call == "bucket put " || call == "bucket get " || call == "bucket head " { // a segment, which is what these runs are about
			likelihood *= 4
		}
		if dice.Float64() >= likelihood || f == loseCatalog && (p.log.Log == nil || dice.IntN(4) > 0) {
			return none
		}
		return f
	})
	for upload := range uploads {
		var running sync.WaitGroup
		for c := range clients {
			dice := rand.New(rand.NewPCG(seed, uint64(1+upload*clients+c)))
			running.Go(func() {
				for i := range requests {
					time.Sleep(between(dice, 0, think))
					h.act(dice, partRequest{sendPart, upload, 1 + dice.IntN(partNumbers), byte(1 + c*requests + i)})
				}
			})
		}
		running.Wait()
	}
	stopCollecting()
	return h, h.finishUploads()
}

// act sends a part and then does one more thing at once, whatever became of the part.
func (h *uploadHistory) act(dice *rand.Rand, in partRequest) {
	if dice.IntN(6) == 0 {
		in.verb = sendBadPart
	}
	h.request(dice.IntN(gateways), in)
	switch luck := dice.IntN(24); {
	case luck < 3:
		in.verb = complete
	case luck < 4:
		in.verb = abort
	default:
		in.verb = listPart
	}
	h.request(dice.IntN(gateways), in)
}

// uploadTally guards against a pass in which nothing happened.
type uploadTally struct {
	mu                                                 sync.Mutex
	acknowledged, unknown, unread, completed, rejected int
}

func (c *uploadTally) add(h *uploadHistory) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unread += h.unread
	for _, op := range slices.Concat(h.byUpload...) {
		switch verb, out := op.Input.(partRequest).verb, op.Output.(partReply); {
		case verb == sendPart && out.unknown:
			c.unknown++
		case verb == sendPart && out.refusal == 0:
			c.acknowledged++
		case verb == complete && out.refusal == object.ErrInvalidPart:
			c.rejected++
		case verb == complete && out == partReply{}:
			c.completed++
		}
	}
}

func TestUploadSeeds(t *testing.T) {
	run := func(t *testing.T, seed uint64) (h *uploadHistory) {
		var err error
		replay.Run(t, func(*testing.T) { h, err = randomUploads(seed, true) })
		if err != nil {
			t.Fatalf("violation at seed %d: %v\n%v", seed, err, h)
		}
		return h
	}
	if *onlySeed != 0 {
		t.Logf("\n%v", run(t, *onlySeed))
		return
	}
	var next atomic.Uint64
	var total uploadTally
	last := *seeds / 3 // each run has three uploads, and takes longer than one of TestSeeds
	passed := t.Run("workers", func(all *testing.T) {
		for w := range min(runtime.GOMAXPROCS(0), 8) {
			all.Run(fmt.Sprint(w), func(t *testing.T) {
				t.Parallel()
				for seed := next.Add(1); seed <= last && !all.Failed(); seed = next.Add(1) {
					total.add(run(t, seed))
				}
			})
		}
	})
	t.Logf("%d parts acknowledged, %d of unknown fate, %d failed unread; %d Completes done, %d rejected",
		total.acknowledged, total.unknown, total.unread, total.completed, total.rejected)
	failed := total.unknown
	if thorough { // in the few seeds of the race detector, chance outweighs the margin
		failed += total.unread
	}
	// Under these faults about four parts succeed for five that fail.
	if passed && (min(total.unknown, total.completed, total.rejected) == 0 || 4*total.acknowledged < 3*failed) {
		t.Fatal("the runs were too tame, or too wild, to show anything")
	}
}

// TestEveryStepOfAPart tries each fault at each call that a part causes: as the first attempt
// and as a later one, and followed at once by a listing or by Complete.
func TestEveryStepOfAPart(t *testing.T) {
	t.Parallel()
	scripts := []partScript{
		{1, false, complete, direct}, {0, false, complete, witnessed}, {1, false, listPart, witnessed}, {1, true, listPart, direct}, {1, true, complete, witnessed},
	}
	if !thorough {
		scripts = scripts[:1]
	}
	for _, script := range scripts {
		try := func(at nthCall, f fault) (made []nthCall) {
			var h *uploadHistory
			var err error
			replay.Run(t, func(*testing.T) { h, err = script.run(at, f, &made) })
			if err != nil {
				t.Fatalf("violation in %+v, with fault %d at %v: %v\n%v", script, f, at, err, h)
			}
			return made
		}
		steps := try(nthCall{}, none)
		if all := fmt.Sprint(steps); !strings.Contains(all, "bucket put") || !strings.Contains(all, "catalog write") {
			t.Fatalf("%+v took only these steps: %s", script, all)
		}
		for _, at := range steps {
			for f := loseRequest; f < faultKinds; f++ {
				if made := try(at, f); !slices.Contains(made, at) {
					t.Fatalf("%+v never came to %v, only to %v", script, at, made)
				}
			}
		}
		t.Logf("%+v: %d steps", script, len(steps))
	}
}

type partScript struct {
	gateway  int // that takes the part
	replaces bool
	then     partVerb
	way      way
}

func (s partScript) run(at nthCall, f fault, made *[]nthCall) (*uploadHistory, error) {
	h := newUploadHistory(newWorld(1, eager.in(s.way)), 1)
	defer h.close()
	if s.replaces {
		h.request(0, partRequest{sendPart, 0, 1, 1})
	}
	var mu sync.Mutex
	h.inject(func(p *process, call string, _ *rand.Rand) fault {
		mu.Lock()
		defer mu.Unlock()
		this := nthCall{p.name, call, 1}
		for slices.Contains(*made, this) {
			this.nth++
		}
		*made = append(*made, this)
		if this != at {
			return none
		}
		return f
	})
	h.request(s.gateway, partRequest{sendPart, 0, 1, 2})
	h.request(2, partRequest{s.then, 0, 1, 2})
	return h, h.finishUploads()
}

// TestARebuildMeetsAPartWithoutItsBytes needs three faults at once, which random runs seldom have.
func TestARebuildMeetsAPartWithoutItsBytes(t *testing.T) {
	for _, way := range []way{direct, witnessed} {
		replay.Run(t, func(t *testing.T) {
			h := newUploadHistory(newWorld(1, eager.in(way)), 1)
			defer h.close()
			h.request(0, partRequest{sendPart, 0, 1, 1})
			writer := h.gateway(1)
			h.inject(func(p *process, call string, _ *rand.Rand) fault {
				if p == writer && call == "bucket put " {
					<-writer.ctx.Done() // its segment never leaves
				}
				return none
			})
			h.later(500*time.Millisecond, func() { // the intent has been logged
				writer.crash()
				h.replaceCatalog()
			})
			h.request(1, partRequest{sendPart, 0, 1, 2})
			if err := h.finishUploads(); err != nil {
				t.Errorf("violation in way %v: %v\n%v", way, err, h)
			}
		})
	}
}

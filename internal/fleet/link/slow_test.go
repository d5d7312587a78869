package link

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/fleet/wire"
)

const ms = time.Millisecond

// stretch is a time during which a call and an invocation end every 5 ms.
type stretch struct {
	length time.Duration
	// Every invocation is delayed by 5 to 50 ms. All but quickShare of them take platform longer.
	platform   time.Duration
	quickShare float64
	// own is the wait in the gateway's queues. A call meets it once, and an invocation three times.
	own time.Duration
	// paused means that nothing ends until the stretch does, and then all at once.
	paused    bool
	stalled   bool // the gateway was, during each invocation
	noCalls   bool
	functions int // 100 if it is 0
}

// changesOfVerdict plays the stretches on a fake clock, and returns when the verdict changed.
func changesOfVerdict(t *testing.T, stretches []stretch) (changes []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		h, draw, began := &Hub{}, rand.New(rand.NewPCG(1, 0)), time.Now()
		for _, s := range stretches {
			if s.functions == 0 {
				s.functions = 100
			}
			if s.paused {
				time.Sleep(s.length)
			}
			for range s.length / (5 * ms) {
				if !s.paused {
					time.Sleep(5 * ms)
				}
				if !s.noCalls {
					h.delays.answered(s.own + time.Duration(1+draw.IntN(400))*ms/10)
				}
				delay := 3*s.own + time.Duration(5+draw.IntN(46))*ms
				if draw.Float64() >= s.quickShare {
					delay += s.platform
				}
				h.delays.delivered(wire.Slot(draw.IntN(s.functions)), delay, s.stalled)
				if h.PlatformIsSlow() != (len(changes)%2 == 1) {
					changes = append(changes, time.Since(began))
				}
				if reported := h.Trouble().Slow.Functions > 0; reported != h.PlatformIsSlow() {
					t.Fatalf("at %v the verdict and the report differ", time.Since(began))
				}
			}
		}
	})
	return changes
}

func TestWhenThePlatformCountsAsSlow(t *testing.T) {
	const s = time.Second
	calm, slow := stretch{length: 10 * s}, stretch{length: 10 * s, platform: 800 * ms}
	for name, c := range map[string]struct {
		stretches []stretch
		want      []time.Duration // each to within 300 ms
	}{
		"it is noticed, and so is its end":    {[]stretch{calm, slow, calm}, []time.Duration{11 * s, 20 * s}},
		"also if no instance is ever called":  {[]stretch{{length: 10 * s, platform: 800 * ms, noCalls: true}, {length: s, noCalls: true}}, []time.Duration{s, 10 * s}},
		"also by a busy gateway":              {[]stretch{calm, {length: 10 * s, platform: 800 * ms, own: 100 * ms}}, []time.Duration{11 * s}},
		"a few quick ones do not end it":      {[]stretch{slow, {length: 60 * s, platform: 800 * ms, quickShare: 0.1}}, []time.Duration{s}},
		"a delay at the limit keeps it":       {[]stretch{slow, {length: 60 * s, platform: 105 * ms}}, []time.Duration{s}},
		"but does not begin it":               {[]stretch{calm, {length: 60 * s, platform: 85 * ms}}, nil},
		"an overloaded gateway":               {[]stretch{calm, {length: 60 * s, own: 300 * ms}, calm}, nil},
		"a gateway that was paused":           {[]stretch{calm, {length: 5 * s, platform: 5 * s, paused: true}, calm}, nil},
		"a gateway that runs in short spells": {[]stretch{calm, {length: 60 * s, platform: 450 * ms, stalled: true}, calm}, nil},
		"a stall does not end it":             {[]stretch{slow, {length: s, platform: 800 * ms, stalled: true}, slow}, []time.Duration{s}},
		"a short hiccup":                      {[]stretch{calm, {length: 900 * ms, platform: 800 * ms}, calm}, nil},
		"two slow functions":                  {[]stretch{calm, {length: 10 * s, platform: 800 * ms, functions: 2}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			got := changesOfVerdict(t, c.stretches)
			if !slices.EqualFunc(got, c.want, func(a, b time.Duration) bool { return (a - b).Abs() <= 300*ms }) {
				t.Errorf("the verdict changed at %v, want %v", got, c.want)
			}
		})
	}
}

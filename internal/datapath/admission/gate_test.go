package admission

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/fair"
)

const (
	mb            = 1_000_000
	stripeSize    = 10 * mb
	defaultMemory = 350 * mb
)

// world is two gates in front of a bucket that shares its bandwidth equally among
// the uploads under way. As with a real one, an upload cannot be taken back.
type world struct {
	gates   []*Gate
	segment int64 // if set, a stripe goes up in segments of that size, all at once, as in the tier
	givesUp bool  // a write fails once its client has waited for maxStall
	stopped atomic.Bool
	writers sync.WaitGroup

	mu       sync.Mutex
	rate     float64
	uploads  int
	finished map[string]float64 // bytes of whole objects, by client
	refused  int
	// A gate's memory bounds what its large clients hold. Those with an eighth of it at most may overdraw it by an eighth.
	mostHeld, mostHeldByLarge int64
}

func newWorld(memory int64) *world {
	return &world{gates: []*Gate{NewGate(memory), NewGate(memory)}, rate: 1e12, finished: map[string]float64{}}
}

func (w *world) with(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (w *world) noteHeld(g *Gate) {
	g.mu.Lock()
	held, byLarge := g.queue.room.used, int64(0)
	for _, bytes := range g.queue.room.clients {
		if bytes > g.queue.memory/8 {
			byLarge += bytes
		}
	}
	g.mu.Unlock()
	w.with(func() {
		w.mostHeld = max(w.mostHeld, held)
		w.mostHeldByLarge = max(w.mostHeldByLarge, byLarge)
	})
}

func (w *world) upload(size int64) {
	if w.segment > 0 && size > w.segment {
		var rest sync.WaitGroup
		rest.Go(func() { w.upload(size - w.segment) })
		w.upload(w.segment)
		rest.Wait()
		return
	}
	const step, fastest = 20 * time.Millisecond, 250 * mb
	w.with(func() { w.uploads++ })
	for left := float64(size); left > 0; time.Sleep(step) {
		w.with(func() { left -= min(fastest, w.rate/float64(w.uploads)) * step.Seconds() })
	}
	w.with(func() { w.uploads-- })
	time.Sleep(30*time.Millisecond + rand.N(50*time.Millisecond))
}

// load is clients that each write one object after another.
type load struct {
	writers int
	parts   int   // sent all at once
	size    int64 // of each
	speed   int64 // of a sender, in bytes a second
}

func (l load) String() string {
	return fmt.Sprintf("%dx%dx%dMB@%dMBps", l.writers, l.parts, l.size/mb, l.speed/mb)
}

// write does as the tier does.
func (w *world) write(g *Gate, client, job string, l load) (err error) {
	writer := g.NewWriter(fair.User{Name: client}, job, l.size)
	var uploads sync.WaitGroup
	var givenUp atomic.Bool
	defer func() {
		uploads.Wait()
		if givenUp.Load() {
			err = ErrFull
		}
	}()
	defer writer.Close()
	for left := l.size; left > 0; left -= stripeSize {
		size := min(left, stripeSize)
		pass, err := writer.Enter(context.Background(), size)
		if err != nil {
			return err
		}
		w.noteHeld(g)
		time.Sleep(time.Duration(size*int64(time.Second)/l.speed) + rand.N(5*time.Millisecond))
		if err := pass.AwaitTurn(context.Background()); err != nil {
			pass.Leave()
			return err
		}
		stallLeft := writer.StallLeft()
		uploads.Go(func() {
			taken := w.uploadWithin(stallLeft, size)
			givenUp.CompareAndSwap(false, !taken)
			pass.Uploaded(taken)
			pass.Leave()
		})
	}
	return nil
}

// uploadWithin reports whether an upload ended before its write was given up.
func (w *world) uploadWithin(limit time.Duration, size int64) bool {
	if !w.givesUp {
		w.upload(size)
		return true
	}
	ended := make(chan struct{})
	w.writers.Go(func() {
		w.upload(size)
		close(ended)
	})
	select {
	case <-ended:
		return true
	case <-time.After(limit):
		return false
	}
}

func (w *world) start(client string, l load) {
	for i := range l.writers {
		w.writers.Go(func() {
			for n := 0; !w.stopped.Load(); n++ {
				errs := make([]error, l.parts)
				var parts sync.WaitGroup
				for part := range errs {
					parts.Go(func() { errs[part] = w.write(w.gates[i%len(w.gates)], client, fmt.Sprint(client, i, "/", n), l) })
				}
				parts.Wait()
				w.with(func() {
					if errors.Join(errs...) != nil {
						w.refused++
					} else {
						w.finished[client] += float64(l.size) * float64(l.parts)
					}
				})
				time.Sleep(60 * time.Millisecond) // the commit
			}
		})
	}
}

// throttle sets the bucket's bandwidth for a while, and returns the share of it
// that became each client's objects.
func (w *world) throttle(rate float64, length time.Duration) map[string]float64 {
	shares := map[string]float64{}
	w.with(func() { w.rate, w.finished = rate, map[string]float64{} })
	time.Sleep(length)
	w.with(func() {
		for client, bytes := range w.finished {
			shares[client] = bytes / rate / length.Seconds()
		}
		w.rate = 1e12
	})
	return shares
}

func (w *world) stop(t *testing.T) {
	w.stopped.Store(true)
	w.writers.Wait()
	time.Sleep(2 * jobMemory)
	for _, g := range w.gates {
		g.update(func(q *queue) {
			if q.room.used != 0 || q.turns.used != 0 || len(g.jobs)+len(q.running) != 0 || q.limit(time.Now()) != min(q.memory, calmHeadroom) {
				t.Errorf("not back to normal: %+v", *q)
			}
			if w.mostHeldByLarge > q.memory || w.mostHeld > q.memory+q.memory/8 {
				t.Errorf("%d bytes were held, and %d by large clients", w.mostHeld, w.mostHeldByLarge)
			}
		})
	}
}

func TestASuddenlySlowBucketsBandwidthBecomesWholeObjects(t *testing.T) {
	for _, l := range []load{
		{8, 1, 10 * mb, 400 * mb}, {100, 1, 10 * mb, 50 * mb}, {40, 1, 30 * mb, 400 * mb}, {40, 1, 30 * mb, 50 * mb},
		{8, 1, 100 * mb, 400 * mb}, {100, 1, 100 * mb, 400 * mb}, {100, 1, 100 * mb, 30 * mb}, {20, 10, 8 * mb, 50 * mb},
	} {
		for _, c := range []struct {
			rate   float64
			memory int64
			lead   time.Duration // for which the bucket is healthy first
		}{
			{20 * mb, defaultMemory, 0}, {20 * mb, defaultMemory, 2 * time.Second}, {20 * mb, 50 * mb, 0}, {20 * mb, 50 * mb, 2 * time.Second},
			{200 * mb, defaultMemory, 0}, {200 * mb, defaultMemory, 2 * time.Second}, {200 * mb, 50 * mb, 0}, {200 * mb, 50 * mb, 2 * time.Second},
		} {
			t.Run(fmt.Sprintf("%v/bucket=%v/memory=%v/lead=%v", l, c.rate/mb, c.memory/mb, c.lead), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					w := newWorld(c.memory)
					w.start("client", l)
					time.Sleep(c.lead)
					share := w.throttle(c.rate, time.Minute)["client"]
					if t.Logf("%.2f", share); share < 0.7 {
						t.Error("too little of the bandwidth became objects")
					}
					w.stop(t)
				})
			})
		}
	}
}

func TestAGreedyClientLeavesAModestOneItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(defaultMemory)
		w.start("greedy", load{200, 1, 100 * mb, 400 * mb})
		w.start("modest", load{16, 1, 10 * mb, 400 * mb})
		shares := w.throttle(100*mb, time.Minute)
		greedy, modest := shares["greedy"], shares["modest"]
		t.Logf("greedy %.2f, modest %.2f", greedy, modest)
		if w.stop(t); modest < 0.4 || modest < greedy*2/3 || greedy < 0.4 || greedy+modest < 0.85 || w.refused == 0 {
			t.Errorf("shares %v, %d refused", shares, w.refused)
		}
	})
}

func TestAFloodOfSmallWritesLeavesAnotherClientItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(defaultMemory)
		w.segment = 4 * mb // or the bucket itself would favour the small
		w.start("small", load{400, 1, 4 * mb, 400 * mb})
		w.start("large", load{16, 1, 30 * mb, 400 * mb})
		shares := w.throttle(100*mb, time.Minute)
		t.Log(shares)
		if w.stop(t); shares["large"] < 0.25 || shares["small"]+shares["large"] < 0.85 {
			t.Errorf("shares %v", shares)
		}
	})
}

func TestAHealthyBucketRefusesNobody(t *testing.T) {
	for _, l := range []load{{400, 1, 10 * mb, 20 * mb}, {100, 1, 100 * mb, 400 * mb}, {16, 1, 2000 * mb, 400 * mb}, {40, 10, 8 * mb, 100 * mb}} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(defaultMemory)
			w.start("client", l)
			t.Logf("%v: %.0f MB/s", l, w.throttle(1e12, 20*time.Second)["client"]*1e6)
			if w.stop(t); w.refused > 0 {
				t.Errorf("%v: %d refused", l, w.refused)
			}
		})
	}
}

// An SDK waits a second for "100 Continue". A refusal that comes later costs a body.
func TestMostRefusalsComeBeforeTheBodyIsSent(t *testing.T) {
	for _, rate := range []float64{50 * mb, 100 * mb, 200 * mb} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(defaultMemory)
			w.with(func() { w.rate = rate })
			var early, late atomic.Int64
			for i := range 6000 { // 2 GB/s for 30 s
				time.Sleep(5 * time.Millisecond)
				w.writers.Go(func() {
					start := time.Now()
					if err := w.write(w.gates[i%2], "client", fmt.Sprint(i), load{1, 1, 10 * mb, 400 * mb}); err == nil {
						return
					}
					if time.Since(start) < time.Second {
						early.Add(1)
					} else {
						late.Add(1)
					}
				})
			}
			w.stop(t)
			if t.Logf("at %v MB/s: %d early, %d late", rate/mb, early.Load(), late.Load()); late.Load() > early.Load()/6 {
				t.Error("too many came late")
			}
		})
	}
}

// The gateway's cores, not the bucket, hold it to 600 MB/s. That looks the same, but uploads are quick.
func TestARushOfLargeObjectsKeepsNoneWaitingForTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(defaultMemory)
		w.with(func() { w.rate = 600 * mb })
		var longest time.Duration
		for i := range 48 {
			writer := w.gates[0].NewWriter(fair.User{Name: "client"}, fmt.Sprint(i), 10*stripeSize)
			w.writers.Go(func() {
				defer writer.Close()
				progress := time.Now()
				for range 10 {
					pass, err := writer.Enter(t.Context(), stripeSize)
					if err != nil {
						t.Error(err)
						return
					}
					w.with(func() { longest = max(longest, time.Since(progress)) })
					time.Sleep(25 * time.Millisecond)
					progress = time.Now()
					if err := pass.AwaitTurn(t.Context()); err != nil {
						t.Error(err)
						return
					}
					w.writers.Go(func() {
						w.upload(stripeSize)
						pass.Uploaded(true)
						pass.Leave()
					})
				}
			})
		}
		w.stop(t)
		if t.Log(longest); longest >= 3*time.Second {
			t.Errorf("a sender was kept waiting for %v", longest)
		}
	})
}

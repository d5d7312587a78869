package admission

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/fair"
)

// stall starts a stripe whose sender stops until resume is closed, as the tier would.
func (w *world) stall(t *testing.T, writer *Writer, size int64, resume <-chan struct{}) {
	defer writer.Close()
	pass, err := writer.Enter(t.Context(), size)
	if err != nil {
		t.Errorf("a sender was refused before it could stall: %v", err)
		return
	}
	defer pass.Leave()
	select {
	case <-pass.Evicted().Done():
		pass.Vacate()
		<-resume
	case <-resume:
	}
	if err := pass.AwaitTurn(t.Context()); err != nil {
		t.Errorf("a sender was refused after it went on: %v", err)
		return
	}
	w.noteHeld(w.gates[0])
	w.upload(size)
	pass.Uploaded(true)
}

func TestSendersThatStopKeepNobodyWaiting(t *testing.T) {
	for _, crowd := range []struct {
		senders, size int64
		besideHung    bool // one upload hangs throughout
	}{
		{35, stripeSize, false}, {70, stripeSize, false}, {70, stripeSize, true},
		{1000, 2 * mb, false}, {1000, stripeSize, false}, {1000, stripeSize, true}, {300, 4 * stripeSize, false},
	} {
		t.Run(fmt.Sprint(crowd), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(defaultMemory)
				gate, resume := w.gates[0], make(chan struct{})
				expectQuickWrite := func(when string) {
					synctest.Wait()
					began := time.Now()
					err := w.write(gate, "client", when, load{1, 1, 30 * mb, 400 * mb})
					if took := time.Since(began); err != nil || took > 1500*time.Millisecond {
						t.Errorf("a write %s took %v: %v", when, took, err)
					}
				}

				// One sender has begun, and so reserves turns, before it stops.
				begun := gate.NewWriter(fair.User{Name: "client"}, "begun", 1000*mb)
				first, _ := begun.Enter(t.Context(), stripeSize)
				if err := first.AwaitTurn(t.Context()); err != nil {
					t.Fatal(err)
				}
				endFirst := sync.OnceFunc(func() {
					first.Uploaded(true)
					first.Leave()
				})
				if !crowd.besideHung {
					endFirst()
				}
				var stalled sync.WaitGroup
				stalled.Go(func() { w.stall(t, begun, stripeSize, resume) })
				for i := range crowd.senders {
					writer := gate.NewWriter(fair.User{Name: "client"}, fmt.Sprint(i), crowd.size)
					stalled.Go(func() { w.stall(t, writer, crowd.size, resume) })
				}

				expectQuickWrite("just behind the crowd")
				time.Sleep(10 * time.Second)
				expectQuickWrite("while the crowd stalls")
				close(resume)
				expectQuickWrite("when all of the crowd finish at once")
				stalled.Wait()
				endFirst()
				w.stop(t)
				if q := gate.queue; q.overdueBytes != 0 || len(q.evictable) != 0 {
					t.Errorf("not back to normal: %+v", *q)
				}
			})
		})
	}
}

func TestSendersThatStopInTheirSecondStripeKeepNobodyWaiting(t *testing.T) {
	const senders, size = 600, 6 * mb
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(defaultMemory)
		w.with(func() { w.rate = 600 * mb })
		gate, resume := w.gates[0], make(chan struct{})
		var crowd sync.WaitGroup
		for i := range senders {
			writer := gate.NewWriter(fair.User{Name: "client"}, fmt.Sprint(i), 2*size)
			crowd.Go(func() {
				first, err := writer.Enter(t.Context(), size)
				if err != nil || first.AwaitTurn(t.Context()) != nil {
					t.Error("a first stripe was refused")
					return
				}
				crowd.Go(func() {
					w.upload(size)
					first.Uploaded(true)
					first.Leave()
				})
				w.stall(t, writer, size, resume)
			})
		}
		synctest.Wait()
		for _, healthy := range []int64{10 * mb, 30 * mb} {
			began := time.Now()
			err := w.write(gate, "client", fmt.Sprint("healthy", healthy), load{1, 1, healthy, 400 * mb})
			if took := time.Since(began); err != nil || took > 2*time.Second {
				t.Errorf("a write of %d bytes took %v: %v", healthy, took, err)
			}
		}
		if gate.Stats().Waiting == 0 {
			t.Error("the crowd was gone too soon to be in the way")
		}
		time.Sleep(10 * time.Second)
		close(resume)
		crowd.Wait()
		w.stop(t)
	})
}

func TestNoSenderIsEvictedForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(2 * stripeSize)
		writer := gate.NewWriter(fair.User{Name: "client"}, "slow", stripeSize)
		pass, _ := writer.Enter(t.Context(), stripeSize)
		time.Sleep(time.Minute)
		if pass.Evicted().Err() != nil {
			t.Error("a slow sender was evicted though nobody waited")
		}

		// Now the memory is held by a stripe that has arrived, which is no reason for the disk.
		if err := pass.AwaitTurn(t.Context()); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := gate.NewWriter(fair.User{Name: "client"}, "next", 2*stripeSize).Enter(ctx, 2*stripeSize)
		if err == nil || pass.Evicted().Err() != nil {
			t.Errorf("a stripe was evicted with no slow sender about: %v", err)
		}
	})
}

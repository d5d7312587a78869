package admission

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"

	"mayfly/internal/base/fair"
)

func TestPromptWritersDoNotStarveASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(3 * stripeSize)
		w.gates = w.gates[:1]
		w.start("client", load{16, 1, stripeSize, 400 * mb})
		time.Sleep(time.Second)
		resume := make(chan struct{})
		time.AfterFunc(3*time.Second, func() { close(resume) })
		began := time.Now()
		w.stall(t, w.gates[0].NewWriter(fair.User{Name: "client"}, "slow", stripeSize), stripeSize, resume)
		if took := time.Since(began); took > 6*time.Second {
			t.Errorf("the slow write took %v", took)
		}
		w.stop(t)
	})
}

// abandon starts stripes whose senders stop, until ctx ends.
func (w *world) abandon(ctx context.Context, count int) {
	for i := range count {
		writer := w.gates[0].NewWriter(fair.User{Name: "client"}, fmt.Sprint(time.Now(), i), stripeSize)
		w.writers.Go(func() {
			defer writer.Close()
			pass, err := writer.Enter(ctx, stripeSize)
			if err != nil {
				return
			}
			defer pass.Leave()
			select {
			case <-pass.Evicted().Done():
				pass.Vacate()
			case <-ctx.Done():
			}
			<-ctx.Done()
		})
	}
	synctest.Wait()
}

func (w *world) expectPromptWrite(t *testing.T, size int64) {
	began := time.Now()
	err := w.write(w.gates[0], "client", fmt.Sprint("prompt", began), load{1, 1, size, 400 * mb})
	if took := time.Since(began); err != nil || took > 2*time.Second {
		t.Errorf("a write of %d bytes took %v: %v", size, took, err)
	}
}

func TestSendersThatStopKeepNobodyWaitingWithoutADisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(defaultMemory)
		w.gates[0].DiskHasRoom = func() bool { return false }
		ctx, hangUp := context.WithCancel(t.Context())
		w.abandon(ctx, 1000)
		for _, size := range []int64{8 * mb, 8 * mb, 25 * mb} {
			w.expectPromptWrite(t, size)
		}
		hangUp()
		w.stop(t)
	})
}

func TestSendersThatStopKeepNobodyWaitingWhoCameAmongThemWithoutADisk(t *testing.T) {
	var late error
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(defaultMemory)
		w.gates[0].DiskHasRoom = func() bool { return false }
		ctx, hangUp := context.WithCancel(t.Context())
		w.abandon(ctx, 500)
		time.AfterFunc(time.Millisecond, func() { w.abandon(ctx, 500) })
		began := time.Now()
		if err := w.write(w.gates[0], "client", "prompt", load{1, 1, 8 * mb, 400 * mb}); err != nil {
			t.Error(err)
		}
		if took := time.Since(began); took > 3*time.Second {
			late = fmt.Errorf("the write took %v", took)
		}
		hangUp()
		w.stop(t)
	})
	knownissue.Expect(t, "bugs/write-amid-stalled-uploads-without-a-disk.md", late)
}

func TestOneUploadThatHangsDoesNotLetStalledSendersHoldUpOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(defaultMemory)
		writer := w.gates[0].NewWriter(fair.User{Name: "client"}, "hangs", mb)
		hung, _ := writer.Enter(t.Context(), mb)
		if err := hung.AwaitTurn(t.Context()); err != nil {
			t.Fatal(err)
		}
		writer.Close()
		time.Sleep(2 * horizon)
		ctx, hangUp := context.WithCancel(t.Context())
		for range 3 {
			w.abandon(ctx, 20)
			time.Sleep(100 * time.Millisecond)
			w.expectPromptWrite(t, 8*mb)
		}
		hangUp()
		hung.Uploaded(false)
		hung.Leave()
		w.stop(t)
	})
}

// The flood's first uploads take 10 s, and nobody gets a turn until they have ended.
func TestAModestWriterIsNotRefusedForTheWaitThatAFloodHasCaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(defaultMemory)
		w.gates = w.gates[:1]
		w.rate = 10 * mb
		w.start("flood", load{60, 1, stripeSize, 400 * mb})
		time.Sleep(3 * time.Second)
		time.AfterFunc(2*time.Second, func() {
			waits := fair.Waits{}
			if w.gates[0].AddWaits(waits); waits["modest"] > 0 || waits["flood"] == 0 {
				t.Errorf("users are blamed for these waits: %v", waits)
			}
		})
		for i := range 5 {
			if err := w.write(w.gates[0], "modest", fmt.Sprint(i), load{1, 1, stripeSize, 400 * mb}); err != nil {
				t.Errorf("write %d: %v", i, err)
			}
		}
		if w.stop(t); w.refused == 0 {
			t.Error("the flood was never refused")
		}
	})
}

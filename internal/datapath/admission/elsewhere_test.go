package admission

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/fair"
)

// passStripe takes a write's next stripe through the gate, to a bucket that takes so long over it.
func passStripe(t *testing.T, w *Writer, size int64, upload time.Duration) {
	t.Helper()
	pass, err := w.Enter(t.Context(), size)
	if err != nil {
		t.Fatal(err)
	}
	defer pass.Leave()
	if err := pass.AwaitTurn(t.Context()); err != nil {
		t.Fatal(err)
	}
	time.Sleep(upload)
	pass.Uploaded(true)
}

func forEver(ctx context.Context) { <-ctx.Done() }

func TestAWaitForTheLinkCountsAsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, start := NewGate(defaultMemory).NewWriter(fair.User{Name: "client"}, "job", 3*stripeSize), time.Now()
		defer w.Close()
		err := w.WaitElsewhere(t.Context(), func(context.Context) { time.Sleep(10 * time.Second) })
		if left := w.StallLeft(); err != nil || left != maxStall-10*time.Second {
			t.Errorf("after 10 s it has %v left: %v", left, err)
		}
		err = w.WaitElsewhere(t.Context(), forEver)
		if took := time.Since(start); !errors.Is(err, ErrFull) || took > maxStallInLine {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestAWriteThatWaitsForTheLinkHoldsUpNoSmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(defaultMemory)
		long := g.NewWriter(fair.User{Name: "client"}, "long", 100*stripeSize)
		defer long.Close()
		passStripe(t, long, stripeSize, 1500*time.Millisecond) // so the bucket seems strained
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go long.WaitElsewhere(ctx, forEver)

		small, start := g.NewWriter(fair.User{Name: "client"}, "small", 1000), time.Now()
		defer small.Close()
		passStripe(t, small, 1000, 0)
		if took := time.Since(start); took > time.Second {
			t.Errorf("it waited %v for its turn", took)
		}
	})
}

package turns

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// With runtime.Gosched in place of Yield, thousands of steps would go first.
func TestAReadyConnectionIsServedBeforeBulkWorkGoesOn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const workers, calls = 4, 20
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()

	var (
		background Background
		steps      atomic.Int64
		callAt     atomic.Int64 // the step that writes to the pipe
		done       atomic.Bool
		running    sync.WaitGroup
	)
	defer running.Wait()
	defer done.Store(true)
	callAt.Store(100)
	for range workers {
		running.Go(func() {
			for !done.Load() {
				background.Yield()
				step, at := steps.Add(1), callAt.Load()
				if at > 0 && step >= at && callAt.CompareAndSwap(at, 0) {
					steps.Store(0)
					writer.Write([]byte{0})
				}
			}
		})
	}
	for range calls {
		if _, err := reader.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		overtook := steps.Load()
		if overtook > 3*workers {
			t.Fatalf("%d steps went first", overtook)
		}
		callAt.Store(overtook + 100)
	}
}

func TestBulkWorkMovesThoughNoCoreIsEverIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var done atomic.Bool
	var spinners sync.WaitGroup
	defer spinners.Wait()
	defer done.Store(true)
	for range 2 {
		spinners.Go(func() {
			for !done.Load() {
				runtime.Gosched()
			}
		})
	}
	var background Background
	for range 5 {
		if !coresFull() {
			t.Fatal("the cores were not seen to be full")
		}
		background.Yield()
	}
}

package cluster

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// stopwatch is a node that knows whether it is paused.
type stopwatch struct {
	mu     sync.Mutex
	pauses int
}

func (w *stopwatch) pause() (resume func()) {
	w.add(1)
	return func() { w.add(-1) }
}

func (w *stopwatch) add(change int) (pauses int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pauses += change
	return w.pauses
}

// expect fails unless the node runs for so many milliseconds of the next second.
func (w *stopwatch) expect(t *testing.T, want int) {
	t.Helper()
	ran := 0
	for range 1000 {
		synctest.Wait()
		if w.add(0) == 0 {
			ran++
		}
		time.Sleep(time.Millisecond)
	}
	if ran != want {
		t.Errorf("it ran for %d ms of a second, want %d", ran, want)
	}
}

func TestTheSmallestShareAppliesUntilItIsUndone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s slowdown
		w := &stopwatch{}
		undoMild := s.add(w, 0.5)
		w.expect(t, 500)
		undoHarsh, undoTwin := s.add(w, 0.1), s.add(w, 0.1)
		w.expect(t, 100)
		undoHarsh()
		w.expect(t, 100)
		undoTwin()
		w.expect(t, 500)
		undoMild()
		w.expect(t, 1000)
	})
}

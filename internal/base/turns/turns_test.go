package turns

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdOfLikeJobsSharesItsTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line, entered := &Line{Width: 2}, make(chan int64, 8)
		for _, size := range []int64{1, 2, 1200, 1201, 1202, 1203, 0, 5000} {
			go func() {
				line.Enter(size)
				entered <- size
			}()
			synctest.Wait()
		}
		var order []int64
		for running := line.Width; len(order) < cap(entered); running = 1 {
			if len(entered) != running {
				t.Fatalf("after %v, %d turns began where there was room for %d", order, len(entered), running)
			}
			for range running {
				order = append(order, <-entered)
			}
			line.Leave()
			synctest.Wait()
		}
		if want := []int64{1, 2, 1200, 0, 5000, 1201, 1202, 1203}; !slices.Equal(order, want) {
			t.Errorf("the order was %v, want %v", order, want)
		}
		line.Leave()
		if line.running != 0 {
			t.Errorf("%d turns were lost", line.running)
		}
	})
}

func TestALineFollowsItsWidth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &Line{Width: 2}
		var running atomic.Int64
		finish := make(chan struct{})
		for range 5 {
			go line.Do(Serving, leastBulk, func() {
				running.Add(1)
				<-finish
				running.Add(-1)
			})
		}
		expect := func(when string, want int64) {
			synctest.Wait()
			if got := running.Load(); got != want {
				t.Errorf("%s, %d steps ran, not %d", when, got, want)
			}
		}
		expect("at first", 2)
		line.setWidth(3)
		expect("once it was wider", 3)
		line.setWidth(1)
		finish <- struct{}{}
		expect("once it was narrower and a step had ended", 2)
		close(finish)
		expect("at the end", 0)
	})
}

func TestWritesDoNotWaitBehindACrowdOfReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &Line{Width: 1}
		line.Enter(0)
		var order []Work
		for _, kind := range append(slices.Repeat([]Work{Serving}, 100), Coding, Requesting) {
			go line.Do(kind, leastBulk, func() { order = append(order, kind) })
			synctest.Wait()
		}
		line.Leave()
		synctest.Wait()
		if want := []Work{Serving, Coding, Requesting}; !slices.Equal(order[:3], want) {
			t.Errorf("the first were %v, want %v", order[:3], want)
		}
	})
}

func TestTheWaitBesideBulkWorkIsBounded(t *testing.T) {
	const crowd, cores, step = 1000, 4, time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		line := &Line{Width: cores}
		wait := func(kind Work, bytes int) (waited time.Duration) {
			began := time.Now()
			line.Do(kind, bytes, func() { waited = time.Since(began) })
			return waited
		}
		if waited := wait(Serving, leastBulk); waited > 0 {
			t.Errorf("on calm cores a step waited %v", waited)
		}
		var readers sync.WaitGroup
		defer readers.Wait()
		for range crowd {
			readers.Go(func() {
				for range 5 {
					line.Do(Serving, leastBulk, func() { time.Sleep(step) })
				}
			})
		}
		synctest.Wait()
		if waited := wait(Serving, leastBulk-1); waited > 0 {
			t.Errorf("a small call waited %v", waited)
		}
		if waited := wait(Coding, leastBulk); waited == 0 || waited > step {
			t.Errorf("a write's step waited %v", waited)
		}
		if waited := wait(Serving, leastBulk); waited > crowd/cores*step {
			t.Errorf("one more reader waited %v, which is over a round of the crowd", waited)
		}
	})
}

func TestWorkThatIsNotDueLetsLaterStepsPassUntilItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line, went := &Line{Width: 1}, make(chan string, 4)
		line.Enter(0)
		for name, slack := range map[string]time.Duration{"due": time.Second, "not due": time.Hour} {
			go func() {
				line.Yield(t.Context(), time.Now().Add(slack))
				went <- name
			}()
		}
		time.Sleep(time.Minute)
		for range 2 {
			go line.Do(Serving, leastBulk, func() { went <- "step" })
		}
		synctest.Wait()
		line.Leave()
		if order, want := []string{<-went, <-went, <-went, <-went}, []string{"due", "step", "step", "not due"}; !slices.Equal(order, want) {
			t.Errorf("the order was %q, want %q", order, want)
		}
	})
}

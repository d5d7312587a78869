package pace

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// On this link a turn of 1,000 bytes takes a millisecond.
func newLink() *Link { return New(1e6, 0) }

func TestTheEarliestDueGoesFirstAtTheLinksRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := newLink(), time.Now()
		l.Count(1000)
		passed := make([]time.Duration, 4)
		var senders sync.WaitGroup
		for i, slack := range []time.Duration{time.Second, time.Second, 0, time.Millisecond} {
			senders.Go(func() {
				l.Wait(t.Context(), start.Add(slack), 1000)
				passed[i] = time.Since(start) / time.Millisecond
			})
			synctest.Wait()
		}
		senders.Wait()
		if want := []time.Duration{3, 4, 1, 2}; !slices.Equal(passed, want) {
			t.Errorf("they passed after %d ms, not %d", passed, want)
		}
	})
}

func TestUrgentSendersCannotStarveOneThatIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := newLink(), time.Now()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for range 5 {
			go func() {
				for ctx.Err() == nil {
					l.Wait(ctx, time.Now(), 1000)
				}
			}()
		}
		synctest.Wait()
		l.Wait(ctx, start.Add(100*time.Millisecond), 1000)
		if took := time.Since(start); took < 100*time.Millisecond || took > 110*time.Millisecond {
			t.Errorf("a sender that was due after 100 ms passed after %v", took)
		}
	})
}

func TestIdlingEarnsOneBurstAndAWaitThatIsGivenUpCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(1e6, 5*time.Millisecond)
		time.Sleep(time.Hour)
		start := time.Now()
		for range 6 {
			l.Wait(t.Context(), start, 1000)
		}
		if took := time.Since(start); took > 0 {
			t.Errorf("a burst took %v", took)
		}
		ended, end := context.WithCancel(t.Context())
		end()
		l.Wait(ended, start, 1e9)
		l.Wait(t.Context(), start, 1000)
		if took := time.Since(start); took != time.Millisecond {
			t.Errorf("the turn after the burst came after %v", took)
		}
	})
}

func TestBytesThatTakeNoTurnsCannotStarveThoseThatDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink()
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		var flood sync.WaitGroup
		defer flood.Wait()
		defer stop()
		flood.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				l.Count(1050) // a real link carries a little more than it is paced to
			}
		})
		time.Sleep(30 * time.Second)
		start := time.Now()
		for range 1000 {
			l.Wait(ctx, time.Now(), 1000)
		}
		if took := time.Since(start); took > 5*time.Second {
			t.Errorf("a second's worth of turns took %v", took)
		}
	})
}

// A write that waited for a whole backlog of reads would be taken for a sign of a slow bucket.
func TestABacklogThatIsLongOverdueLetsANewcomerPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := newLink(), time.Now()
		var backlog sync.WaitGroup
		defer backlog.Wait()
		for range 10 {
			backlog.Go(func() {
				for range 1000 {
					l.Wait(t.Context(), start, 1000)
				}
			})
		}
		time.Sleep(time.Second)
		came := time.Now()
		l.Wait(t.Context(), came, 1000)
		if took := time.Since(came); took > time.Second {
			t.Errorf("it passed after %v", took)
		}
	})
}

// transfer takes so many turns of a millisecond, all due as it begins, and returns how long that took.
func transfer(t *testing.T, wait func(context.Context, time.Time, int64), turns int) time.Duration {
	began := time.Now()
	for range turns {
		wait(t.Context(), began, 1000)
	}
	return time.Since(began)
}

func TestASmallDownloadWaitsOnlyOnceForLargeOnesThatAreLongOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink()
		for range 400 {
			go transfer(t, l.Wait, 30)
		}
		time.Sleep(2 * time.Second)
		if took := transfer(t, l.WaitPromptly, 10); took > time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestSmallDownloadsThatAreLongOverdueLeaveLargeOnesTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink()
		go transfer(t, l.WaitPromptly, 100_000)
		for range 9 {
			go transfer(t, l.Wait, 100)
		}
		if took := transfer(t, l.Wait, 100); took > 10*time.Second {
			t.Errorf("a second's worth of turns took %v", took)
		}
	})
}

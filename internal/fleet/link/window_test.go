package link

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

const (
	testColumn = 256 << 10
	testStripe = 8 << 20
	slowBody   = 10 * time.Millisecond
)

// trickleFor reports so many slow bodies, one after another.
func trickleFor(bodies int, note func(bytes int, took time.Duration)) {
	for range bodies {
		time.Sleep(slowBody)
		note(testColumn, slowBody)
	}
}

func (w *Window) noteGet(bytes int, took time.Duration) { w.NoteInstance(bytes, took, false) }
func (w *Window) notePut(bytes int, took time.Duration) { w.NoteInstance(bytes, took, true) }

// fetchesThatFit begins up to 100 fetches with that slack, and ends them again.
func fetchesThatFit(w *Window, slack time.Duration) (fit int) {
	for ; fit < 100; fit++ {
		ctx, leave := w.EnterToFetch(context.Background(), testStripe, time.Now().Add(slack))
		defer leave()
		if ctx.Err() != nil {
			break
		}
	}
	return fit
}

func TestOnlyAQueueOnTheWayFromInstancesCutsTheWindow(t *testing.T) {
	for name, c := range map[string]struct {
		events func(*Window)
		cut    bool
	}{
		"a run of slow answers": {func(w *Window) { trickleFor(trickleRun+1, w.noteGet) }, true},
		"a run that a quick answer breaks": {func(w *Window) {
			trickleFor(trickleRun, w.noteGet)
			w.noteGet(testColumn, 3500*time.Microsecond) // an instance's usual speed
			trickleFor(trickleRun, w.noteGet)
		}, false},
		"one pause of this process": {func(w *Window) {
			for range 10 * trickleRun {
				w.noteGet(testColumn, time.Second)
			}
		}, false},
		"slow puts": {func(w *Window) { trickleFor(3*trickleRun, w.notePut) }, false},
		"a queue that the bucket's answers meet too": {func(w *Window) {
			trickleFor(trickleRun+1, w.noteGet)
			trickleFor(trickleRun+1, w.NoteBucket)
			trickleFor(trickleRun+1, w.noteGet)
		}, false},
		"a queue long ago, with slow puts since": {func(w *Window) {
			trickleFor(trickleRun+1, w.noteGet)
			trickleFor(int(windowLife/slowBody), w.notePut)
		}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var w Window
			c.events(&w)
			if fit := fetchesThatFit(&w, time.Second); (fit < 100) != c.cut {
				t.Errorf("after %s, %d fetches fit", name, fit)
			}
		})
	}
}

func TestACutSendsTheLatestFetchesToTheBucketAndLeavesRoomForSmallDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w Window
		slacks := []time.Duration{6 * time.Second, time.Second, 0, 5 * time.Second, 2 * time.Second, 0, 4 * time.Second, 3 * time.Second}
		var fetches []context.Context
		for _, slack := range slacks {
			ctx, leave := w.EnterToFetch(t.Context(), testStripe, time.Now().Add(slack))
			defer leave()
			fetches = append(fetches, ctx)
		}
		trickleFor(trickleRun+1, w.noteGet)
		for i, ctx := range fetches {
			if left := context.Cause(ctx) == ErrNoRoom; left != (slacks[i] > 2*time.Second) {
				t.Errorf("the fetch with a slack of %v ended with %v", slacks[i], context.Cause(ctx))
			}
		}
		if large, small := fetchesThatFit(&w, time.Second), fetchesThatFit(&w, 0); large != 0 || small != promptRoom/testStripe {
			t.Errorf("%d more fetches of large downloads fit, and %d of small ones", large, small)
		}
	})
}

func TestAWindowGrowsWhileItIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w Window
		trickleFor(trickleRun+1, w.noteGet)
		for range 10 * windowGrowth {
			_, leave := w.EnterToFetch(t.Context(), testStripe, time.Now())
			leave()
		}
		before := fetchesThatFit(&w, time.Second)
		for range 2 * windowGrowth {
			fetchesThatFit(&w, time.Second)
		}
		if after := fetchesThatFit(&w, time.Second); before != leastWindow/testStripe || after <= before {
			t.Errorf("%d fetches fit after lone ones, and %d after many that filled the window", before, after)
		}
	})
}

func TestPutsWaitForRoomInOrderAndMayGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w Window
		trickleFor(trickleRun+1, w.noteGet)
		leave := w.EnterToPut(t.Context(), leastWindow+testStripe)
		impatient, giveUp := context.WithCancel(t.Context())
		entered := make(chan int, 3)
		leaves := make([]func(), 3)
		for i, ctx := range []context.Context{impatient, t.Context(), t.Context()} {
			go func() {
				leaves[i] = w.EnterToPut(ctx, leastWindow+testStripe)
				entered <- i
			}()
			synctest.Wait()
		}
		for want, makeRoom := range []func(){giveUp, leave, func() { leaves[1]() }} {
			if synctest.Wait(); len(entered) > 0 {
				t.Fatalf("put %d found room in a full window", <-entered)
			}
			makeRoom()
			if got := <-entered; got != want {
				t.Fatalf("put %d came before put %d", got, want)
			}
			leaves[0]()
		}
		leaves[2]()
		if w.underWay != 0 || len(w.waiting) > 0 {
			t.Errorf("%d bytes and %d puts are left", w.underWay, len(w.waiting))
		}
	})
}

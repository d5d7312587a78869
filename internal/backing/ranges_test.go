package backing_test

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
)

func TestRangesWaitForTheirTurnButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake, answer := backingtest.New(), make(chan struct{})
		fake.SetHook(func(backingtest.Call) (none backingtest.Fault) { <-answer; return none })
		bucket, width := backing.WithRangesInTurn(fake), 32*runtime.GOMAXPROCS(0)
		var reads sync.WaitGroup
		read := func(ctx context.Context, want error) {
			reads.Go(func() {
				if _, err := bucket.GetRange(ctx, "absent", 0, 1); !errors.Is(err, want) {
					t.Errorf("got %v, want %v", err, want)
				}
			})
		}
		expectCalls := func(want int, when string) {
			synctest.Wait()
			if fake.Calls() != want {
				t.Errorf("%s, the bucket had %d calls, want %d", when, fake.Calls(), want)
			}
		}
		for range width + 5 {
			read(t.Context(), backing.ErrNotFound)
		}
		expectCalls(width, "at first")
		unwanted, cancel := context.WithCancel(t.Context())
		read(unwanted, context.Canceled)
		synctest.Wait()
		cancel()
		time.Sleep(3 * time.Second)
		expectCalls(width+5, "while it hung")
		close(answer)
		reads.Wait()

		answer = make(chan struct{})
		for range width + 5 {
			read(t.Context(), backing.ErrNotFound)
		}
		expectCalls(2*width+5, "in the next crowd")
		close(answer)
		reads.Wait()
	})
}

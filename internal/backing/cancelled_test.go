package backing_test

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
)

func TestARangeThatIsCancelledInLineIsNeverSentAndKeepsNoPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := backingtest.New()
		bucket, width := backing.WithTurns(fake), 32*runtime.GOMAXPROCS(0)
		for crowd := range 2 {
			answer := make(chan struct{})
			fake.SetHook(func(backingtest.Call) (none backingtest.Fault) { <-answer; return none })
			var reads sync.WaitGroup
			read := func(ctx context.Context, want error) {
				reads.Go(func() {
					if _, err := bucket.GetRange(ctx, "absent", 0, 1); !errors.Is(err, want) {
						t.Errorf("got %v, want %v", err, want)
					}
				})
				synctest.Wait()
			}
			for range width + 5 {
				read(t.Context(), backing.ErrNotFound)
			}
			unwanted, cancel := context.WithCancel(t.Context())
			read(unwanted, context.Canceled)
			cancel()
			synctest.Wait()
			if sent := fake.Calls(); sent != width {
				t.Errorf("crowd %d: %d requests were sent at once, want %d", crowd, sent, width)
			}
			close(answer)
			reads.Wait()
			if sent := fake.Calls(); sent != width+5 {
				t.Errorf("crowd %d: %d requests were sent in all, want %d", crowd, sent, width+5)
			}
		}
	})
}

package tier

import (
	"context"
	"testing"
	"testing/synctest"

	"mayfly/internal/stripe"
)

func TestAnObjectHasOneWidthOfTheLaneAndAllHaveTwo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLane(100)
		ctx, cancel := context.WithCancel(t.Context())
		entered := make(chan func(), 16)
		ask := func(content byte, size int64, bulk bool, enters int) {
			t.Helper()
			go func() {
				if leave, err := l.enter(ctx, stripe.ContentID{content}, size, bulk); err != nil {
					leave()
				} else {
					entered <- leave
				}
			}()
			if synctest.Wait(); len(entered) != enters {
				t.Fatalf("%d have entered, not %d", len(entered), enters)
			}
		}
		ask(1, 50, true, 1)
		ask(1, 50, true, 2)
		ask(1, 50, true, 2) // its object has the whole width
		ask(2, 90, true, 3) // which does not hold up another
		ask(3, 50, true, 3) // but the total does
		ask(4, 10, true, 3) // and nobody overtakes for being small
		ask(5, 500, false, 4)
		for range 7 {
			(<-entered)()
		}
		cancel()
		if l.bulk != 0 || l.short != 0 || len(l.byContent) != 0 {
			t.Fatalf("left in the lane: %+v", l)
		}
	})
}

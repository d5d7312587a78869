package tier

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheLaneWidensForASecondReadAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &lane{width: 100}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 30 {
			go l.enter(ctx, 10, true, time.Time{})
		}
		for _, step := range []struct {
			what            string
			streams, length int64
			want            int64
		}{
			{"one range", 1, 200, 100},
			{"the other nine", 9, 200, 100},
			{"half of a second read", 5, 200, 150},
			{"two more reads", 2, 2000, 200},
		} {
			for range step.streams {
				l.open(step.length, 2000)
			}
			if synctest.Wait(); l.bulk != step.want {
				t.Fatalf("after %s, %d bytes are in the lane, not %d", step.what, l.bulk, step.want)
			}
		}
	})
}

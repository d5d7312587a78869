package member

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/member/handover"
)

func TestABucketAtItsRateLimitIsNoTroubleOfAMembersOwn(t *testing.T) {
	for refusals, isTrouble := range map[int]bool{5: false, 1000: true} {
		synctest.Test(t, func(t *testing.T) {
			bucket := backingtest.New()
			bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
				if c.N <= refusals {
					return backingtest.Throttle
				}
				return backingtest.None
			})
			l := &incarnation{member: &Member{cfg: Config{Bucket: handover.NewWatch(bucket, slog.New(slog.DiscardHandler))}}}
			if err := l.lookAtBucket(t.Context(), nil); (err != nil) != isTrouble {
				t.Errorf("with %d refusals, the look ended with %v", refusals, err)
			}
		})
	}
}

func TestAMemberWhoseWritesAreAllThrottledSaysSo(t *testing.T) {
	for every, isTrouble := range map[int]bool{3: false, 1000: true} {
		synctest.Test(t, func(t *testing.T) {
			bucket := backingtest.New()
			var creates atomic.Int64
			bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
				if c.Op == "create" && creates.Add(1)%int64(every) != 0 {
					return backingtest.Throttle
				}
				return backingtest.None
			})
			watch := handover.NewWatch(bucket, slog.New(slog.DiscardHandler))
			_ = watch.Create(t.Context(), "log/1")
			time.Sleep(time.Second)
			l := &incarnation{member: &Member{cfg: Config{Bucket: watch}}}
			if err := l.lookAtBucket(t.Context(), nil); (err != nil) != isTrouble {
				t.Errorf("with one write in %d stored, the look ended with %v", every, err)
			}
		})
	}
}

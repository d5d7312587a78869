package member

import (
	"log/slog"
	"testing"
	"testing/synctest"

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

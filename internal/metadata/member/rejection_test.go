package member

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/member/handover"
)

type rejecting struct {
	backing.Bucket
	times int
}

func (r *rejecting) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	if r.times--; r.times >= 0 {
		return backing.Page{}, backing.ErrRejected
	}
	return r.Bucket.List(ctx, prefix, after)
}

func TestAStartingMemberExitsOnlyIfTheBucketKeepsRejectingIt(t *testing.T) {
	for times, wantExit := range map[int]bool{1: false, 100: true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
			defer stop()
			exited := false
			bucket := handover.NewWatch(&rejecting{backingtest.New(), times}, slog.New(slog.DiscardHandler))
			m := &Member{cfg: Config{Bucket: bucket}, fail: func(error) { exited = true }}
			if m.learnStore(ctx); exited != wantExit {
				t.Errorf("after %d rejections, it has exited: %v", times, exited)
			}
		})
	}
}

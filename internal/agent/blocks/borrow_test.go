package blocks

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestDownloadsLeaveUploadsTheirShareOfTheTable(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		table := newTable(t, 16*mib)
		reader := table.Open(Download{Object: "o", To: 16 * mib})
		defer reader.Close()
		if claim := reader.Claim(0, 16*mib, false, quick(new(atomic.Int64))); claim != nil {
			defer claim.Release()
		}
		if table.Borrow(mib) == nil {
			failure = errors.New("the only upload has no room for its body")
		}
	})
	if failure != nil {
		t.Error(failure)
	}
}

func TestAnUploadTakesFramesFromSlowDownloadsButNoneThatIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTable(t, 16*mib)
		var downloads sync.WaitGroup
		for i := range byte(8) {
			downloads.Go(func() {
				reader := table.Open(Download{Object: string(i), To: 2 * mib})
				defer reader.Close()
				claim := reader.Claim(0, 2*mib, false, func(ctx context.Context, from, to int64) Source {
					pause := time.Duration(i%2) * 200 * time.Millisecond // so every other one is still filling
					return &source{ctx: ctx, object: i, next: from, to: to, failAt: to, pause: pause, fetchedBytes: new(atomic.Int64)}
				})
				defer claim.Release()
				held := i == 0 && claim.Hold(t.Context()) == nil
				var offset int64
				err := claim.Copy(t.Context(), func(p []byte) error {
					time.Sleep(time.Second)
					marks(i, offset, p, func(place *byte, mark byte) {
						if *place != mark {
							t.Fatalf("download %d got a wrong byte", i)
						}
					})
					offset += int64(len(p))
					return nil
				})
				if err != nil && (held || !errors.Is(err, ErrDropped)) {
					t.Errorf("download %d ended with %v", i, err)
				}
			})
		}
		time.Sleep(500 * time.Millisecond)
		borrowed := table.Borrow(8 * mib)
		if borrowed == nil || table.Borrow(1) != nil {
			t.Error("uploads did not get just half of the table")
		}
		for _, frame := range borrowed {
			clear(frame)
		}
		downloads.Wait()
		table.Return(borrowed)
		time.Sleep(Life)
		table.expectEmpty(t)
	})
}

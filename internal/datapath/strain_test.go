package datapath_test

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/sleep"
	"mayfly/internal/base/turns"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/stripe"
)

// loadLink has a user keep so long a line at the gateway's link, until the returned function is called.
// With offering, that user's agents also offer to read from the bucket.
func (r *rig) loadLink(user string, line time.Duration, offering bool) (stop func()) {
	r.Shared.Inbound, r.Shared.Outbound = limits.NewLinks(1e9)
	r.Shared.Cores = &turns.Line{}
	go r.Shedder.WatchLoad(r.Context())
	ctx, stop := context.WithCancel(fair.WithUser(r.Context(), fair.User{Name: user}))
	for range line / time.Millisecond {
		go func() {
			for ctx.Err() == nil {
				r.Shared.Outbound.Wait(ctx, time.Now().Add(time.Second), 1e6)
			}
		}()
	}
	if offering {
		sleep.Every(ctx, 100*time.Millisecond, func() bool { r.Shedder.Spills(user, false); return true })
	}
	return stop
}

// isPlaced writes a part, and reports whether it goes to instances. If it does not, recovery must have been told.
func (r *rig) isPlaced(d *placements, user string, part int) bool {
	r.Helper()
	const size = 100_000
	placements := func() int64 {
		d.mu.Lock()
		defer d.mu.Unlock()
		return int64(len(d.times))
	}
	placed, left := placements(), d.unplaced.Load()
	blob := stripe.NewPart(stripe.NewContentID(), part, size, r.Writer.PartShape(part, size))
	r.must(r.Writer.Write(fair.WithUser(r.Context(), fair.User{Name: user}), blob, writing.Options{}, bytes.NewReader(make([]byte, size))))
	time.Sleep(2 * time.Second)
	placed, left = placements()-placed, d.unplaced.Load()-left
	if placed+left != 1 || r.Stats().YoungBytes > 0 {
		r.Errorf("part %d was placed %d times, and left to recovery %d times: %+v", part, placed, left, r.Stats())
	}
	return placed > 0
}

func TestInALastingOverloadOnlyThatUsersLargeFilesGiveWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &placements{}
		r := newFakeClockRig(t, d, 1<<30)
		stop := r.loadLink("ada", 100*time.Millisecond, true)
		time.Sleep(2 * time.Second)
		if r.isPlaced(d, "ada", 9) || !r.Shedder.Spills("ada", true) || !r.Placer.IsStrained() {
			t.Error("a large file still takes the full link")
		}
		if !r.isPlaced(d, "ada", 8) || r.Shedder.Spills("ada", false) {
			t.Error("a small file has given way")
		}
		if !r.isPlaced(d, "bob", 9) || r.Shedder.Spills("bob", true) {
			t.Error("a quiet user's file has given way")
		}
		stop()
		time.Sleep(5 * time.Second)
		if !r.isPlaced(d, "ada", 9) || r.Shedder.Spills("ada", true) || r.Placer.IsStrained() {
			t.Error("a large file still gives way after the overload")
		}
	})
}

func TestAFullLinkKeepsNothingOutOfInstancesIfNoReadCouldSpill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &placements{}
		r := newFakeClockRig(t, d, 1<<30)
		defer r.loadLink("ada", 100*time.Millisecond, false)()
		time.Sleep(2 * time.Second)
		if !r.isPlaced(d, "ada", 9) {
			t.Error("the part was left to recovery")
		}
	})
}

func TestSmallFilesGiveWayTooWhileWritesAreBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &placements{}
		r := newFakeClockRig(t, d, 1<<30)
		defer r.loadLink("ada", 700*time.Millisecond, true)()
		time.Sleep(2 * time.Second)
		if r.isPlaced(d, "ada", 1) || !r.Shedder.Spills("ada", false) {
			t.Error("a small file still takes the link that writes wait for")
		}
	})
}

package link_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"mayfly/internal/fleet/link"
)

// These tests are of what AWS documents about Lambda: copies that cannot be removed,
// flows that vanish, and a limit on each function's calls.

func TestTheOriginalServesBesideDuplicatesThatNeverExit(t *testing.T) {
	r := newRig(t)
	if r.hub.Duplicated(r.inst) {
		t.Fatal("a single copy is reported as duplicated")
	}
	for range 3 {
		r.platform.Duplicate(7)
	}
	copies := r.platform.Copies(7)
	for ran := int64(0); ran < 60; {
		r.must(r.read(r.hub, r.inst))
		ran = r.hub.Stats().Invocations - r.hub.Stats().Busy
	}
	if n := r.hub.Stats().Fenced; n != 3 {
		t.Errorf("%d wrong copies were counted", n)
	}
	if !slices.Equal(r.platform.Copies(7), copies) {
		t.Error("a copy exited")
	}
	for _, duplicate := range copies[1:] {
		if duplicate.Dials.Load() > 0 {
			t.Error("a duplicate dialled a gateway")
		}
	}
	if !r.hub.Duplicated(r.inst) {
		t.Error("the duplicates went unreported")
	}
}

func TestAnInstanceThatDiedWithoutClosingItsSocketIsGone(t *testing.T) {
	r := newRig(t)
	r.platform.Copies(7)[0].Forget(r.address)
	r.platform.Kill(7)
	r.want(r.hub.Drop(t.Context(), r.inst, nil), link.ErrGone)
	if r.hub.Duplicated(r.inst) {
		t.Error("its successor is reported as a duplicate")
	}
	if n := r.hub.Stats().Fenced; n != 0 {
		t.Errorf("its successor was counted as %d wrong copies", n)
	}
}

// readImpatiently reads as a gateway does, which turns to the bucket after 100 ms. It
// fails the test unless a read succeeds within the 20 s that the store promises.
func (r *rig) readImpatiently() {
	r.Helper()
	for start := time.Now(); time.Since(start) < 20*time.Second; time.Sleep(50 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(r.Context(), 100*time.Millisecond)
		session, err := r.hub.Wake(ctx, r.inst)
		cancel()
		if err == nil {
			session.Close()
			r.must(r.read(r.hub, r.inst))
			return
		}
	}
	r.Fatal("the instance never answered again")
}

func TestAVanishedSocketIsReplacedThoughEveryReaderLeavesEarly(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.platform.Copies(7)[0].Forget(r.address)
	r.readImpatiently()
}

func TestAVanishedSocketIsReplacedWhileAnotherGatewayKeepsTheInstanceAwake(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	other, _ := r.platform.NewHub()
	session, err := other.Wake(t.Context(), r.inst)
	r.must(err)
	defer session.Close()
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			getFrom(session, r.chunk)
		}
	}()
	r.platform.Copies(7)[0].Forget(r.address)
	r.readImpatiently()
	stop()
	<-stopped
}

func TestAFunctionThatWasCalledTooRecentlyIsWaitedFor(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.platform.LimitCalls()
	for r.hub.Stats().Limited < 5 {
		r.must(r.read(r.hub, r.inst))
		r.must(r.hub.Drop(t.Context(), r.inst, nil))
	}
	r.adopt(r.hub, 2)
}

func TestAnInstanceThatIsWantedMoreOftenThanItMayBeCalledStaysAwake(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.platform.LimitCalls()
	// Without staying awake each read takes an invocation of its own, and 100 ms.
	for reads := int64(1); ; reads++ {
		r.must(r.read(r.hub, r.inst))
		stats := r.hub.Stats()
		ran := stats.Invocations - stats.Limited - stats.Busy
		if reads >= 3*ran && stats.Limited > 0 {
			return
		}
		if ran > 100 {
			t.Fatalf("%d reads took %d invocations", reads, ran)
		}
		time.Sleep(2 * time.Millisecond)
	}
}

package gc

import (
	"slices"
	"testing"
	"time"

	"mayfly/internal/backing"
)

func (r *rig) hold() (release func()) {
	r.t.Helper()
	r.settle()
	head, err := r.Catalog.Head(r.t.Context())
	r.must(err)
	release, err = Hold(r.t.Context(), r.Backing, head.Position)
	r.must(err)
	return release
}

func TestAHoldSparesOnlyWhatIsReleasedAfterIt(t *testing.T) {
	r := newRig(t)
	r.put("before", nil)
	r.put("after", nil)
	r.delete("before")
	release := r.hold()
	r.delete("after")
	r.collect()
	r.sweep()
	r.expectSegments(1)
	shownWhileHeld := r.collector.AwaitsBackup()
	release()
	r.collect()
	r.expectSegments(0)
	if !shownWhileHeld || r.collector.AwaitsBackup() {
		t.Errorf("the hold was shown: %v; and still is: %v", shownWhileHeld, r.collector.AwaitsBackup())
	}
}

func TestAHoldThatIsNotRenewedRunsOut(t *testing.T) {
	r := newRig(t)
	r.put("k", nil)
	const key = holdPrefix + "0-ABANDONED"
	r.must(r.Backing.Put(t.Context(), key, backing.AnyEncryption))
	r.delete("k")
	r.collector.cfg.TimeScale = 1
	r.collect()
	r.expectSegments(1)

	releases, err := r.Catalog.Released(t.Context(), 0, 10)
	r.must(err)
	free, err := r.collector.withoutHeld(t.Context(), releases, time.Now().Add(holdLife+time.Second))
	if err != nil || len(free) != 1 || slices.Contains(r.Backing.Keys(), key) {
		t.Errorf("%d releases are free (%v), and the bucket has %q", len(free), err, r.Backing.Keys())
	}
}

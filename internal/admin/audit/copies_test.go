package audit

import (
	"testing"
	"testing/synctest"
	"time"
)

// A scan takes 10 s. Just after the first, the store's 1,000 bytes are copied 19 times.
func TestNewCopiesInALargeCatalogLeaveTheBillOfADayRight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stored, named, seconds = 1000, 20_000, 24 * 3600
		last := CopyScan{Ended: time.Now(), Took: 10 * time.Second, Bytes: stored}
		for !last.Outdated(named) {
			time.Sleep(time.Second)
		}
		billedInFull := time.Since(last.Ended) + last.Took
		if excess := billedInFull.Seconds() * (named - stored) / (seconds * stored); excess > 0.05 {
			t.Errorf("the bill is %.0f %% too high", 100*excess)
		}
		if last.Outdated(stored + 5) {
			t.Error("a small change causes a scan as soon")
		}
	})
}

func TestNoCopyIsBilledBeforeAScanHasSeenIt(t *testing.T) {
	last := CopyScan{Room: map[string]int64{"old": 1000}}
	for _, s := range []Stored{{Bucket: "old", Bytes: 20_000, Spared: 19_000}, {Bucket: "new", Bytes: 1000, Spared: 1000}, {Bucket: "old", Bytes: 400}} {
		if got := last.SparedOf(s.Bucket, s.Bytes); got != s.Spared {
			t.Errorf("%+v: %d are spared", s, got)
		}
	}
}

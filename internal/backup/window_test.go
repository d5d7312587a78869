package backup

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/stripe"
)

// mostAtOnce returns how many segments a repeated backup reads at once, if one takes delay(n) while n are under way.
func mostAtOnce(t *testing.T, delay func(underWay int64) time.Duration) (most int64) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t), backingtest.New()
		for i := range 400 {
			s.put(fmt.Sprint(i))
		}
		s.backUp(to)
		time.Sleep(time.Second)
		var underWay, peak atomic.Int64
		to.SetHook(func(c backingtest.Call) backingtest.Fault {
			if _, isSegment := stripe.ParseSegmentKey(c.Key); isSegment {
				n := underWay.Add(1)
				defer underWay.Add(-1)
				for old := peak.Load(); n > old && !peak.CompareAndSwap(old, n); old = peak.Load() {
				}
				time.Sleep(delay(n))
			}
			return backingtest.None
		})
		cfg := s.config(to)
		cfg.Recheck = All
		_, err := Run(t.Context(), cfg)
		must(t, err)
		most = peak.Load()
	})
	return most
}

func TestABackupKeepsFewConnectionsToABucketWhoseBandwidthIsFull(t *testing.T) {
	if most := mostAtOnce(t, func(n int64) time.Duration { return time.Duration(n) * time.Second / 15 }); most < 10 || most > 35 {
		t.Errorf("%d segments are read at once, where 15 take a second", most)
	}
}

func TestABackupWidensAtABucketThatIsOnlyFarAway(t *testing.T) {
	if most := mostAtOnce(t, func(int64) time.Duration { return 3 * time.Second }); most < 64 {
		t.Errorf("only %d segments are read at once", most)
	}
}

func TestABackupWidensAtABucketWhoseTimesAreUneven(t *testing.T) {
	var calls atomic.Int64
	uneven := func(int64) time.Duration { return time.Duration(1+calls.Add(1)*3%5) * time.Second / 2 }
	if most := mostAtOnce(t, uneven); most < 64 {
		t.Errorf("only %d segments are read at once", most)
	}
}
